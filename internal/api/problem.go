package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/serinth-live/serinth/internal/control"
)

// convertError gives err an HTTP status. Anything but a final rejection is 503, which clients retry on another hub.
func convertError(err error) huma.StatusError {
	if statusError, hasStatus := errors.AsType[huma.StatusError](err); hasStatus {
		return statusError
	}
	rejection, isRejection := errors.AsType[*control.RejectionError](err)
	switch {
	case !isRejection:
		return huma.Error503ServiceUnavailable(err.Error())
	case rejection.IsConflict:
		return huma.Error409Conflict(rejection.Message)
	case rejection.IsNotFound:
		return huma.Error404NotFound(rejection.Message)
	default:
		return huma.Error422UnprocessableEntity(rejection.Message)
	}
}

// writeError sends err as problem details. Nothing may have been written before.
func (s *Server) writeError(ctx huma.Context, err error) {
	statusError := convertError(err)
	_ = huma.WriteErr(s.api, ctx, statusError.GetStatus(), statusError.Error()) // Problem details always encode, and encodeJSON discards write errors.
}

// serveUnmatched answers a request that matches no operation, with a page or with problem details.
func (s *Server) serveUnmatched(w http.ResponseWriter, r *http.Request) {
	ctx := humago.NewContext(&huma.Operation{}, r, w)
	setWriteTimeout(ctx, stallTimeout)
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "" {
			allowedMethods = append(allowedMethods, method)
		}
	}
	switch allowed := strings.Join(allowedMethods, ", "); {
	case allowed != "":
		w.Header().Set("Allow", allowed)
		s.refuseRequest(ctx, &refusal{"route", http.StatusMethodNotAllowed, fmt.Sprintf("%s allows only %s", r.URL.Path, allowed)})
	case s.pages != nil && (r.Method == http.MethodGet || r.Method == http.MethodHead) && !strings.HasPrefix(r.URL.Path, "/v1/"):
		s.pages.ServeHTTP(w, r)
	default:
		s.refuseRequest(ctx, &refusal{"route", http.StatusNotFound, fmt.Sprintf("no operation has the path %s; see /openapi.json", r.URL.Path)})
	}
}
