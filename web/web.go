// Package web embeds the browser pages. They are plain JavaScript modules with JSDoc types, need no
// build step, and load nothing from another origin. `tsc --project web` checks the types.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// NewHandler serves the pages. They hold no data, so they need no token.
func NewHandler() http.Handler {
	root, err := fs.Sub(files, "static")
	if err != nil {
		panic(err) // The path is a constant.
	}
	fileServer := http.FileServerFS(root)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(w, r)
	})
}
