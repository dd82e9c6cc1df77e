package api

import (
	"context"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// closedConnection records statuses and fails every write.
type closedConnection struct {
	http.ResponseWriter
	statuses []int
}

func (c *closedConnection) WriteHeader(status int)    { c.statuses = append(c.statuses, status) }
func (c *closedConnection) Write([]byte) (int, error) { return 0, syscall.EPIPE }

// A write can fail before or after net/http cancels the request's context.
func TestResponseToDisconnectedClientHasOneStatusAndNoPanic(t *testing.T) {
	s := newTestServer(t)
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{canceledCtx, t.Context()} {
		for _, test := range []struct {
			path, token    string
			expectedStatus int
		}{
			{"/v1/timeline", s.operatorToken, http.StatusOK},
			{"/v1/venue", s.operatorToken, http.StatusConflict},
			{"/v1/cues", "", http.StatusUnauthorized},
			{"/v1/unknown", "", http.StatusNotFound},
			{"/healthz", "", http.StatusOK},
		} {
			connection, request := &closedConnection{ResponseWriter: httptest.NewRecorder()}, httptest.NewRequestWithContext(ctx, http.MethodGet, test.path, nil)
			request.Header.Set("Authorization", "Bearer "+test.token)
			s.ServeHTTP(connection, request)
			if !slices.Equal(connection.statuses, []int{test.expectedStatus}) {
				t.Errorf("%s with context error %v wrote the statuses %v, expected only %d", test.path, ctx.Err(), connection.statuses, test.expectedStatus)
			}
		}
	}
}

// channelWriter sends each write as one element.
type channelWriter chan string

func (w channelWriter) Write(data []byte) (int, error) {
	w <- string(data)
	return len(data), nil
}

func TestHandlerPanicAndEncodingErrorAreLogged(t *testing.T) {
	for expectedText, getValue := range map[string]func() float64{
		"broken invariant":       func() float64 { panic("broken invariant") },
		"unsupported value: NaN": math.NaN,
	} {
		s, logRecords := newTestServer(t), make(channelWriter, 1)
		Register(s.Server, Operation{Route: "GET /v1/faulty", ID: "getFaulty"}, func(context.Context, *struct{}) (*Response[float64], error) {
			return NewResponse(getValue()), nil
		})
		server := httptest.NewUnstartedServer(nil)
		server.Config = s.newHTTPServer(t.Context())
		server.Config.ErrorLog = slog.NewLogLogger(slog.NewTextHandler(logRecords, nil), slog.LevelWarn)
		server.Start()
		t.Cleanup(server.Close)
		s.url = server.URL
		// The server logs a panic before it closes the connection.
		if _, err := s.openConnection(t, formatRequest("GET /v1/faulty", s.operatorToken, 0)).Read(make([]byte, 1)); err == nil || len(logRecords) == 0 {
			t.Fatalf("%s: read gave error %v with %d log records, expected a closed connection and one record", expectedText, err, len(logRecords))
		}
		if record := <-logRecords; !strings.Contains(record, "panic serving") || !strings.Contains(record, expectedText) {
			t.Errorf("log record is %.300q, expected a panic with %q", record, expectedText)
		}
	}
}
