package venueclock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/radio"
)

const (
	outcomeMalformed  probeOutcome = "malformed"
	outcomeBadMAC     probeOutcome = "bad_mac"
	outcomeAnswered   probeOutcome = "answered"
	outcomeSendFailed probeOutcome = "send_failed"

	// resolveInterval is how often a hub's host name is resolved again.
	resolveInterval = 5 * time.Second
)

// socket sends and receives authenticated probe packets on a node's UDP port.
type socket struct {
	conn     net.PacketConn
	clock    platform.Clock
	key      radio.Key
	outcomes *prometheus.CounterVec

	mutex     sync.Mutex
	addresses map[string]*resolvedAddress
}

type resolvedAddress struct {
	address    net.Addr
	resolvedAt time.Time
}

// openSocket binds the node's port, or any port if the node only dials, and
// registers the clock's metrics.
func openSocket(env *platform.Environment, read func() Reading) (*socket, error) {
	conn, err := env.Network.ListenPacket(cmp.Or(env.Config.ListenAddress, ":0"))
	if err != nil {
		return nil, fmt.Errorf("open clock socket: %w", err)
	}
	metrics := promauto.With(env.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "serinth_clock_error_seconds",
		Help: "Error bound of this node's estimate of venue time; 0 if it has none.",
	}, func() float64 { return read().Error.Seconds() })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "serinth_clock_synchronized",
		Help: "1 if this node's estimate of venue time is accurate enough to schedule frames.",
	}, func() float64 {
		if read().IsSynchronized {
			return 1
		}
		return 0
	})
	outcomes := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "serinth_clock_packets_total",
		Help: "Clock probe packets that this node received or could not send, by outcome.",
	}, []string{"outcome"})
	return &socket{
		conn:      conn,
		clock:     env.Clock,
		key:       radio.Key(env.Config.Secrets.ClockKey),
		outcomes:  outcomes,
		addresses: map[string]*resolvedAddress{},
	}, nil
}

func (s *socket) getLocalTime() radio.LocalTime { return radio.LocalTime(s.clock.Now()) }

func (s *socket) count(outcome probeOutcome) { s.outcomes.WithLabelValues(string(outcome)).Inc() }

// newNonce returns a value that no recorded reply is likely to carry.
func newNonce() uint64 { return rand.Uint64() }

// receive passes each authentic packet to handle until ctx ends or the socket
// fails. It closes the socket.
func (s *socket) receive(ctx context.Context, handle func(probePacket, net.Addr) probeOutcome) error {
	defer s.conn.Close()
	stop := context.AfterFunc(ctx, func() { s.conn.Close() })
	defer stop()
	buffer := make([]byte, probeSize+1) // The extra byte reveals a longer datagram.
	for {
		size, source, err := s.conn.ReadFrom(buffer)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("read clock socket: %w", err)
		}
		switch packet, err := parseProbe(buffer[:size], s.key); {
		case errors.Is(err, radio.ErrBadMAC):
			s.count(outcomeBadMAC)
		case err != nil:
			s.count(outcomeMalformed)
		default:
			s.count(handle(packet, source))
		}
	}
}

// send transmits packet. A failure is only counted: it equals a lost probe.
func (s *socket) send(packet probePacket, destination net.Addr) {
	if _, err := s.conn.WriteTo(appendProbe(make([]byte, 0, probeSize), s.key, packet), destination); err != nil {
		s.count(outcomeSendFailed)
	}
}

// sendRequest probes hostPort at its last known address. Names are resolved in
// the background, so that a slow resolver cannot delay probes to other hubs.
func (s *socket) sendRequest(nonce uint64, hostPort string) {
	s.mutex.Lock()
	entry := cmp.Or(s.addresses[hostPort], &resolvedAddress{})
	s.addresses[hostPort] = entry
	if time.Since(entry.resolvedAt) > resolveInterval {
		entry.resolvedAt = time.Now()
		go s.resolve(hostPort, entry)
	}
	destination := entry.address
	s.mutex.Unlock()
	if destination != nil {
		s.send(probePacket{nonce: nonce}, destination)
	}
}

func (s *socket) resolve(hostPort string, entry *resolvedAddress) {
	address, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		s.count(outcomeSendFailed)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.address = address
}

// repeat calls step, and again after each delay that it returns, until ctx ends.
func repeat(ctx context.Context, step func(context.Context) time.Duration) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			timer.Reset(step(ctx))
		}
	}
}
