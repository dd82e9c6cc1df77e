package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// closedConnection records statuses and fails every write.
type closedConnection struct {
	http.ResponseWriter
	statuses []int
}

func (c *closedConnection) WriteHeader(status int)    { c.statuses = append(c.statuses, status) }
func (c *closedConnection) Write([]byte) (int, error) { return 0, net.ErrClosed }

func TestResponseToDisconnectedClientHasOneStatus(t *testing.T) {
	s := newTestServer(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for path, expected := range map[string]int{"/v1/cues": http.StatusUnauthorized, "/v1/unknown": http.StatusNotFound, "/healthz": http.StatusOK} {
		connection := &closedConnection{ResponseWriter: httptest.NewRecorder()}
		s.ServeHTTP(connection, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		if !slices.Equal(connection.statuses, []int{expected}) {
			t.Errorf("%s wrote the statuses %v, expected only %d", path, connection.statuses, expected)
		}
	}
}
