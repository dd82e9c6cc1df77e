// Package web embeds the operator's console (index.html) and the read-only leaderboard (screen.html).
//
// They are plain JavaScript modules with JSDoc types, need no build step, and use only the public API.
// static/lib has what the pages share, and static/views has one module for each panel of the console.
// `npm run check` lints them and checks their types; the browser tests are in the e2e directory.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows connections to any origin, because a page moves to another hub when its own fails.
const contentSecurityPolicy = "default-src 'self'; connect-src http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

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
