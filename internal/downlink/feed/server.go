package feed

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/venueclock"
)

const (
	onsetMethod = "feed.onset"
	// announceTimeout limits the calls in flight to a hub that does not answer.
	announceTimeout = time.Second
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
	endpoint *transport.Endpoint
	clock    Clock
	getHubs  func() []config.Member
	program  *control.Value[scheduledProgram]

	mutex  sync.Mutex // Guards onsets and serialises the writers of program.
	onsets onsetTracker

	subscribers                  prometheus.Gauge
	frames, bytes, expiredFrames prometheus.Counter
}

// NewServer serves feeds on endpoint. It sends no frames until [Server.SetProgram] is called.
func NewServer(env *platform.Environment, endpoint *transport.Endpoint, clock Clock, getHubs func() []config.Member) *Server {
	metrics := promauto.With(env.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: "serinth_feed_" + name, Help: help})
	}
	s := &Server{
		endpoint:      endpoint,
		clock:         clock,
		getHubs:       getHubs,
		program:       control.NewValue(scheduledProgram{}),
		subscribers:   metrics.NewGauge(prometheus.GaugeOpts{Name: "serinth_feed_subscribers", Help: "Gateways that this hub feeds."}),
		frames:        newCounter("sent_frames_total", "Frame messages sent to gateways."),
		bytes:         newCounter("sent_bytes_total", "Size of the frame messages sent to gateways."),
		expiredFrames: newCounter("expired_frames_total", "Frames that expired before they could be sent to a subscriber."),
	}
	endpoint.HandleStream(serviceName, []config.Role{config.RoleGateway}, s.serveSubscriber)
	transport.HandleCall(endpoint, onsetMethod, []config.Role{config.RoleHub}, s.handleAnnouncement)
	return s
}

// SetProgram replaces the program; nil stops the frames. It does not block. The calls that tell the
// other hubs end with ctx or after a second.
func (s *Server) SetProgram(ctx context.Context, program *Program) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.Read()
	s.onsets.setProgram(program, now)
	s.program.Set(s.onsets.current)
	for _, hub := range s.getHubs() {
		if hub.Name != s.endpoint.Name() && program != nil && now.IsSynchronized {
			go s.announceOnset(ctx, hub, s.onsets.current.onset)
		}
	}
}

func (s *Server) announceOnset(ctx context.Context, hub config.Member, chosen onset) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	// A retry would come too late to help, and a hub that gets no announcement chooses for itself.
	_, _ = transport.Call[struct{}](ctx, s.endpoint, hub, onsetMethod, chosen)
}

func (s *Server) handleAnnouncement(_ context.Context, _ config.Name, announced onset) (struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.onsets.addAnnouncement(announced) {
		s.program.Set(s.onsets.current)
	}
	return struct{}{}, nil
}

func (s *Server) serveSubscriber(ctx context.Context, conn *transport.Conn) error {
	s.subscribers.Inc()
	defer s.subscribers.Dec()
	subscriber := &sender{gateway: conn.Peer().Index()}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var flushedAt time.Time
	for {
		program, changed := s.program.Watch()
		startedAt, result := time.Now(), sendResult{delay: clockPollInterval}
		if reading := s.clock.Read(); reading.IsSynchronized && program.Program != nil {
			result = subscriber.writeFrames(conn, program, reading.Epoch, reading.Time)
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
