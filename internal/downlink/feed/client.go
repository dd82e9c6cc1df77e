package feed

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	// healthTimeout is the time without a timely frame after which a hub is faulty: three batches.
	healthTimeout = 300 * time.Millisecond
	// selectionInterval is how often the client reconsiders its hubs. The other feed covers the wait.
	selectionInterval = 250 * time.Millisecond
)

// Sink takes what a [Client] receives. Its methods are called concurrently, once for each hub's copy.
type Sink interface {
	SetSchedule(Schedule)
	// AddFrame borrows the frame's body, and reports whether the frame arrived before its hand-off
	// time and in a revision that is not known to be replaced.
	AddFrame(Frame) (isTimely bool)
}

// Client is a gateway's end of the feeds.
type Client struct {
	network   platform.Network
	transport Transport
	endpoint  *transport.Endpoint
	getHubs   func() []config.Member
	sink      Sink
	region    atomic.Uint32
	malformed prometheus.Counter

	mutex         sync.Mutex
	subscriptions map[config.Member]*subscription
}

type subscription struct {
	cancel        context.CancelFunc
	startedAt     time.Time
	isConnected   atomic.Bool
	timelyFrameAt time.Time // Guarded by the client's mutex.
}

// NewClient returns a client that feeds sink from the hubs that getHubs lists, in the same order on every gateway.
func NewClient(env *platform.Environment, endpoint *transport.Endpoint, getHubs func() []config.Member, sink Sink, feedTransport Transport) *Client {
	c := &Client{
		network: env.Network, transport: feedTransport,
		endpoint: endpoint, getHubs: getHubs, sink: sink, subscriptions: map[config.Member]*subscription{},
	}
	// Until a schedule gives the region, any value that spreads the gateways over the hubs will do.
	c.region.Store(uint32(bits.Reverse16(uint16(endpoint.Name().Index()))))
	metrics := promauto.With(env.Metrics)
	c.malformed = metrics.NewCounter(prometheus.CounterOpts{
		Name: "serinth_feed_malformed_messages_total", Help: "Feed messages and datagrams that were refused.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "serinth_feed_healthy_hubs", Help: "Hubs that deliver frames to this gateway in time."},
		func() float64 { return float64(len(c.GetHealthyHubs())) })
	return c
}

// Run maintains the subscriptions until ctx ends, and then returns nil.
func (c *Client) Run(ctx context.Context) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	ticker := time.NewTicker(selectionInterval)
	defer ticker.Stop()
	for {
		c.updateSubscriptions(ctx, &streams)
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// GetHealthyHubs returns the sorted names of the hubs that deliver frames in time.
func (c *Client) GetHealthyHubs() []config.Name {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := []config.Name{}
	for hub := range c.subscriptions {
		if c.getState(hub) == feedHealthy {
			names = append(names, hub.Name)
		}
	}
	slices.Sort(names)
	return names
}

// getState requires the mutex.
func (c *Client) getState(hub config.Member) feedState {
	switch s := c.subscriptions[hub]; {
	case s != nil && s.isConnected.Load() && time.Since(s.timelyFrameAt) < healthTimeout:
		return feedHealthy
	case s == nil || time.Since(s.startedAt) < healthTimeout:
		return feedStarting
	case s.isConnected.Load():
		return feedLate
	default:
		return feedDisconnected
	}
}

func (c *Client) updateSubscriptions(ctx context.Context, streams *sync.WaitGroup) {
	hubs := c.getHubs()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	selected := selectHubs(hubs, uint16(c.region.Load()), c.getState)
	// A feed that is no longer selected stays until its replacement delivers, which could be dead.
	isSettled := !slices.ContainsFunc(selected, func(hub config.Member) bool { return c.getState(hub) == feedStarting })
	for hub, s := range c.subscriptions {
		if isSettled && !slices.Contains(selected, hub) {
			s.cancel()
			delete(c.subscriptions, hub)
		}
	}
	for _, hub := range selected {
		if c.subscriptions[hub] == nil {
			streamCtx, cancel := context.WithCancel(ctx)
			s := &subscription{cancel: cancel, startedAt: time.Now()}
			c.subscriptions[hub] = s
			streams.Go(func() { c.maintainSubscription(streamCtx, hub, s) })
		}
	}
}

func (c *Client) maintainSubscription(ctx context.Context, hub config.Member, s *subscription) {
	service, receive := serviceName, c.receiveMessages
	if c.transport == TransportDatagrams {
		service, receive = datagramServiceName, c.receiveWithDatagrams
	}
	c.endpoint.Maintain(ctx, hub, service, func(_ context.Context, conn *transport.Conn) error { return receive(conn, s) })
}

func (c *Client) receiveMessages(conn *transport.Conn, s *subscription) error {
	conn.SetMaxMessageSize(maxMessageSize)
	defer s.isConnected.Store(false)
	for {
		if err := conn.SetReadDeadline(time.Now().Add(streamTimeout)); err != nil {
			return err
		}
		kind, payload, err := conn.Receive()
		if err != nil {
			return err
		}
		isTimely, err := c.handleMessage(kind, payload)
		if err != nil {
			c.malformed.Inc()
			return fmt.Errorf("message of kind %d and %d bytes: %w", kind, len(payload), err)
		}
		if s.isConnected.Store(true); isTimely {
			c.recordTimelyFrame(s)
		}
	}
}

func (c *Client) recordTimelyFrame(s *subscription) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.timelyFrameAt = time.Now()
}

func (c *Client) handleMessage(kind byte, payload []byte) (isTimelyFrame bool, err error) {
	switch kind {
	case kindFrame:
		frame, err := parseFrame(payload)
		return err == nil && c.sink.AddFrame(frame), err
	case kindSchedule:
		schedule, err := parseSchedule(payload)
		if err == nil {
			c.region.Store(uint32(schedule.Region))
			c.sink.SetSchedule(schedule)
		}
		return false, err
	case kindIdle:
		return false, nil
	default:
		return false, errMalformed
	}
}
