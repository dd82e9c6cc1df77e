package api

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// refusal is the answer to a request that is turned away before its body is read.
type refusal struct {
	reason string // Label of serinth_api_refused_total.
	status int
	detail string
}

func newOverloadRefusal(limit int) *refusal {
	return &refusal{"overload", http.StatusTooManyRequests, fmt.Sprintf("this hub already serves its limit of %d concurrent requests of this kind", limit)}
}

func (s *Server) checkAdmission(ctx huma.Context, operation Operation) *refusal {
	if !operation.IsPublic {
		scheme, token, _ := strings.Cut(ctx.Header("Authorization"), " ")
		secrets := s.env.Config.Secrets
		isOperator, isReader := isTokenEqual(token, secrets.OperatorToken), isTokenEqual(token, secrets.ReaderToken)
		if !strings.EqualFold(scheme, "Bearer") || !isOperator && !isReader {
			return &refusal{"token", http.StatusUnauthorized, "the Authorization header must be Bearer and the operator's or the read-only token"}
		}
		if !isOperator && !operation.IsReadOnly {
			return &refusal{"role", http.StatusForbidden, operation.Route + " needs the operator's token"}
		}
	}
	if size, err := strconv.ParseInt(ctx.Header("Content-Length"), 10, 64); err == nil && size > operation.MaxBodySize {
		return &refusal{"body_size", http.StatusRequestEntityTooLarge, fmt.Sprintf("request body has %d bytes, limit %d", size, operation.MaxBodySize)}
	}
	if !operation.IsServedDuringRecovery && !s.machine.IsCaughtUp() {
		return &refusal{"recovering", http.StatusServiceUnavailable, fmt.Sprintf("%s has not caught up with the control log; use another hub", s.env.Config.Name)}
	}
	return nil
}

func isTokenEqual(presented, expected string) bool {
	return expected != "" && subtle.ConstantTimeCompare([]byte(presented), []byte(expected)) == 1
}

func (s *Server) refuseRequest(ctx huma.Context, r *refusal) {
	s.refusals.WithLabelValues(r.reason).Inc()
	switch r.status {
	case http.StatusUnauthorized:
		ctx.SetHeader("WWW-Authenticate", `Bearer realm="serinth"`)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		ctx.SetHeader("Retry-After", "1")
	}
	setWriteTimeout(ctx, writeTimeout)
	s.writeError(ctx, huma.NewError(r.status, r.detail))
}
