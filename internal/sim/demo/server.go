package demo

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/serinth-live/serinth/internal/sim/crowd"
	"github.com/serinth-live/serinth/internal/sim/supervisor"
	"github.com/serinth-live/serinth/web"
)

// Serve serves the demo of machine on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, machine *supervisor.Machine) error {
	w := machine.World
	buttons := &failureButtons{machine: machine, failures: listFailures(w.Scenario), ends: map[string]int64{}}
	simulation := http.NewServeMux()
	simulation.HandleFunc("GET /simulation/faults", buttons.serveList)
	simulation.HandleFunc("POST /simulation/faults/{name}", buttons.serveTrigger)
	simulation.HandleFunc("GET /simulation/picture", func(response http.ResponseWriter, request *http.Request) {
		picture, err := crowd.ReadPicture(request.Context(), w)
		if err != nil {
			writeProblem(response, http.StatusServiceUnavailable, err.Error())
			return
		}
		response.Header().Set("Content-Type", "application/octet-stream")
		response.Header().Set("Cache-Control", "no-store")
		_, _ = response.Write(picture) // A browser that has gone needs no error.
	})

	proxy := newHubProxy(w)
	mux := http.NewServeMux()
	mux.Handle("/", web.NewHandler())
	mux.Handle("/simulation/", requireToken(w.APIToken, simulation))
	for _, pattern := range []string{"/v1/", "/metrics", "/openapi.json", "/healthz", "/readyz"} {
		mux.Handle(pattern, proxy)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func requireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		given, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if !isBearer || subtle.ConstantTimeCompare([]byte(given), []byte(token)) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			writeProblem(response, http.StatusUnauthorized, "the operator's token is required")
			return
		}
		next.ServeHTTP(response, request)
	})
}

func writeProblem(response http.ResponseWriter, status int, detail string) {
	response.Header().Set("Content-Type", "application/problem+json")
	writeJSON(response, status, map[string]any{"status": status, "title": http.StatusText(status), "detail": detail})
}

func writeJSON(response http.ResponseWriter, status int, value any) {
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(value) // A browser that has gone needs no error.
}
