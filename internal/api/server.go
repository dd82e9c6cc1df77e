package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/seating"
)

const (
	maxHeaderSize      = 64 << 10
	headerTimeout      = 5 * time.Second
	idleTimeout        = 2 * time.Minute
	securitySchemeName = "token"
)

// Server is one hub's API.
type Server struct {
	env     *platform.Environment
	machine *control.Machine
	seating *seating.Service
	mux     *http.ServeMux
	api     huma.API
	// pages answers the requests that match no operation.
	pages        http.Handler
	lastSurvey   atomic.Pointer[survey]
	rises        riseDetector
	pools        [classCount][callerCount]chan struct{}
	connections  connectionSets
	stallTimeout time.Duration
	responses    *prometheus.CounterVec
	// sectionAlertsFrom is the earliest start, on env.Clock, of a survey that may raise section_dark.
	sectionAlertsFrom atomic.Int64
	// scrapedMetrics are gathered only for /metrics, unlike the node's own, which also go to the other hubs.
	scrapedMetrics *prometheus.Registry
	refusals       *prometheus.CounterVec
}

// NewServer returns a server with the operations that need only the control machine.
func NewServer(env *platform.Environment, machine *control.Machine, seating *seating.Service) *Server {
	metrics := promauto.With(env.Metrics)
	s := &Server{
		env:            env,
		machine:        machine,
		seating:        seating,
		stallTimeout:   stallTimeout,
		scrapedMetrics: prometheus.NewRegistry(),
		rises:          riseDetector{samples: map[string]counterSample{}},
		mux:            http.NewServeMux(),
		responses: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "serinth_api_responses_total",
			Help: "Responses to admitted API requests.",
		}, []string{"operation", "status"}),
		refusals: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "serinth_api_refused_total",
			Help: "API requests that were refused before their body was read, and connections that were closed at the limit.",
		}, []string{"reason"}),
	}
	for _, reason := range []string{"token", "role"} { // Alerts on an increase need the counter to start at 0.
		s.refusals.WithLabelValues(reason)
	}
	for class, limits := range classLimits {
		for sender, count := range limits.maxRequestCounts {
			s.pools[class][sender] = make(chan struct{}, count)
		}
	}
	s.connections = newConnectionSets(maxConnectionCount, func() { s.refusals.WithLabelValues("connection_limit").Inc() })
	humaConfig := huma.DefaultConfig("Serinth", "1")
	// The defaults would add a $schema field to every body and serve documents without a token.
	humaConfig.CreateHooks, humaConfig.OpenAPIPath, humaConfig.DocsPath, humaConfig.SchemasPath = nil, "", "", ""
	jsonFormat := huma.Format{Marshal: encodeJSON, Unmarshal: decodeStrictJSON}
	humaConfig.Formats = map[string]huma.Format{"application/json": jsonFormat, "json": jsonFormat}
	humaConfig.RejectUnknownQueryParameters = true
	humaConfig.Components.SecuritySchemes = map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}}
	s.api = humago.New(s.mux, humaConfig)
	s.addMonitoringOperations()
	s.addVenueOperations()
	s.addModeOperations()
	s.addEvacuationOperations()
	return s
}

// SetPages serves handler, without a token, for GET requests outside /v1/ that match no operation.
func (s *Server) SetPages(handler http.Handler) { s.pages = handler }

// ServeHTTP implements [http.Handler].
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.ContentLength != 0 { // Before it sends a refusal, net/http reads the body, with no deadline of its own.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(s.stallTimeout)) // A closed connection fails at the next read.
	}
	if allowCrossOrigin(w, r) {
		return
	}
	if _, pattern := s.mux.Handler(r); pattern == "" {
		s.serveUnmatched(w, r)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	s.mux.ServeHTTP(w, r)
}

// Serve listens on the configured address until ctx ends. It uses TLS unless the API is confined to loopback.
func (s *Server) Serve(ctx context.Context) error {
	node := s.env.Config
	tlsConfig, err := s.selectTLSConfig()
	if err != nil {
		return err
	}
	listener, err := s.env.Network.Listen(node.APIListenAddress)
	if err != nil {
		return fmt.Errorf("listen for the API: %w", err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := s.newHTTPServer(ctx)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}

func (s *Server) newHTTPServer(ctx context.Context) *http.Server {
	return &http.Server{
		Handler:           s,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       s.connections.addConnection,
		ConnState:         s.connections.observeState,
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(s.env.Logger.Handler(), slog.LevelWarn),
	}
}

// selectTLSConfig returns nil if both the listening and the advertised address are on loopback.
func (s *Server) selectTLSConfig() (*tls.Config, error) {
	node := s.env.Config
	self, isMember := control.NewInitialMembership(node.Cluster).GetMember(node.Name)
	if config.IsLoopback(node.APIListenAddress) && (!isMember || config.IsLoopback(self.APIAddress)) {
		return nil, nil
	}
	certificate, _, err := node.TLS.Parse()
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}, nil
}
