package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/venueclock"
)

const (
	// idleInterval is the longest time between two messages, and streamTimeout the silence or
	// blocked write after which a stream is closed. A new connection recovers sooner than TCP's backoff.
	idleInterval  = 500 * time.Millisecond
	streamTimeout = 2 * time.Second
	// clockPollInterval is how often a hub without a synchronised clock or a program checks again.
	clockPollInterval = 50 * time.Millisecond
)

// Clock reads the venue clock.
type Clock interface {
	Read() venueclock.Reading
}

// Server is a hub's end of the feeds.
type Server struct {
	clock     Clock
	network   platform.Network
	agreement *agreement
	addresses atomic.Pointer[AddressBook]

	subscribers                                  prometheus.Gauge
	frames, bytes, expiredFrames, datagramErrors prometheus.Counter
}

// NewServer serves feeds on endpoint. It sends no frames until [Server.SetProgram] is called.
func NewServer(env *platform.Environment, endpoint *transport.Endpoint, clock Clock, getHubs func() []config.Member) *Server {
	metrics := promauto.With(env.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: "serinth_feed_" + name, Help: help})
	}
	s := &Server{
		clock:          clock,
		network:        env.Network,
		agreement:      newAgreement(endpoint, clock, getHubs),
		subscribers:    metrics.NewGauge(prometheus.GaugeOpts{Name: "serinth_feed_subscribers", Help: "Gateways that this hub feeds."}),
		frames:         newCounter("sent_frames_total", "Frame messages sent to gateways."),
		bytes:          newCounter("sent_bytes_total", "Size of the frame messages sent to gateways."),
		expiredFrames:  newCounter("expired_frames_total", "Frames that expired before they could be sent to a subscriber."),
		datagramErrors: newCounter("datagram_errors_total", "Datagrams that the operating system refused to send."),
	}
	roles := []config.Role{config.RoleGateway}
	endpoint.HandleStream(serviceName, roles, func(ctx context.Context, conn *transport.Conn) error { return s.serveSubscriber(ctx, conn, conn) })
	endpoint.HandleStream(datagramServiceName, roles, s.serveDatagramSubscriber)
	return s
}

// SetProgram replaces the program; nil stops the frames. With a new revision it first waits for the
// other hubs: for one round trip, or up to 250 ms during a fault. Calls must not be concurrent.
func (s *Server) SetProgram(ctx context.Context, program *Program) {
	s.agreement.setProgram(ctx, program)
}

// SetAddresses replaces the address assignments that are broadcast with the frames not yet sent.
func (s *Server) SetAddresses(book *AddressBook) { s.addresses.Store(book) }

// serveSubscriber writes messages to writer, which is conn or passes some of them to it, and flushes conn.
func (s *Server) serveSubscriber(ctx context.Context, conn *transport.Conn, writer messageWriter) error {
	s.subscribers.Inc()
	defer s.subscribers.Dec()
	s.agreement.addSubscribers(1)
	defer s.agreement.addSubscribers(-1)
	subscriber := &sender{gateway: conn.Peer().Index()}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var flushedAt time.Time
	for {
		program, changed := s.agreement.program.Watch()
		startedAt, result := time.Now(), sendResult{delay: clockPollInterval}
		if reading := s.clock.Read(); reading.IsSynchronized && program.Program != nil {
			subscriber.addresses = s.addresses.Load()
			result = subscriber.writeFrames(writer, program, reading.Epoch, reading.Time)
		}
		timer.Reset(result.delay - time.Since(startedAt))
		if result.frameCount > 0 || startedAt.Sub(flushedAt) >= idleInterval {
			flushedAt = startedAt
			if err := s.flushMessages(conn, result); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-result.sceneChanged:
		case <-timer.C:
		}
	}
}

func (s *Server) flushMessages(conn *transport.Conn, result sendResult) error {
	if result.frameCount == 0 {
		conn.Write(kindIdle)
	}
	s.frames.Add(float64(result.frameCount))
	s.bytes.Add(float64(result.byteCount))
	s.expiredFrames.Add(float64(result.expiredCount))
	if err := conn.SetWriteDeadline(time.Now().Add(streamTimeout)); err != nil {
		return err
	}
	return conn.Flush()
}
