package forward

import (
	"context"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

// Views supplies the cluster's membership and event. A [control.Follower] implements it.
type Views interface {
	GetView() *control.View
	Changed() <-chan struct{}
}

// Options configures a [Forwarder]. The zero value is valid.
type Options struct {
	Observer Observer
	// GetVenueTime aligns the flushes of each group of gateways, so that they share a commit.
	// Correctness does not depend on its values.
	GetVenueTime func() radio.VenueTime
	// FlushInterval defaults to 50 ms for three aggregators, rising to 200 ms for twelve.
	FlushInterval time.Duration
	// IsFlushSimultaneous puts all gateways in one group. At a festival that saves a fifth of the aggregators' CPU time. It is off because
	// the bursts delay Raft and lengthen the lag; turn it on to measure that on other hardware. See journal/election-storms.md.
	IsFlushSimultaneous bool
}

// Forwarder delivers the reports that a gateway hears to the aggregators. It is safe for concurrent use.
type Forwarder struct {
	env      *platform.Environment
	endpoint *transport.Endpoint
	views    Views
	options  Options
	// startedAt is the origin of the router's time. Timeouts use the runtime's clock, as timers do.
	startedAt time.Time

	mutex       sync.Mutex
	router      *router
	connections map[*link]*connection
}

// New returns a forwarder for the gateway of env. It queues copies from now on, and sends them while Run runs.
func New(env *platform.Environment, endpoint *transport.Endpoint, views Views, options Options) *Forwarder {
	if options.GetVenueTime == nil {
		options.GetVenueTime = func() radio.VenueTime { return radio.VenueTime(env.Clock.Now()) }
	}
	f := &Forwarder{
		env: env, endpoint: endpoint, views: views, options: options, startedAt: time.Now(),
		router: newRouter(env.Config.Cluster.ShardCount, options.Observer), connections: map[*link]*connection{},
	}
	env.Metrics.MustRegister(statusCollector{f})
	return f
}

func (f *Forwarder) getElapsed() time.Duration { return time.Since(f.startedAt) }

// Add queues the packets that the radio heard. It borrows them and never blocks on the network.
func (f *Forwarder) Add(packets [][]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.router.addPackets(f.getElapsed(), packets)
}

// GetStatus returns the counts of this run.
func (f *Forwarder) GetStatus() Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.router.getStatus(f.getElapsed())
}

// Flush sends what is queued without waiting for the flush interval, and asks for the verdicts at once.
func (f *Forwarder) Flush() { f.flush(true) }

// flush also closes stalled connections.
func (f *Forwarder) flush(isUrgent bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.getElapsed()
	f.router.flush(now)
	for link, connection := range f.connections {
		if link.isStalled(now) {
			connection.close(errStalled)
		}
		for index := range link.outbox {
			link.outbox[index].IsUrgent = link.outbox[index].IsUrgent || isUrgent
		}
	}
	f.wakeWriters()
}

// wakeWriters requires the mutex.
func (f *Forwarder) wakeWriters() {
	for link, connection := range f.connections {
		if len(link.outbox) > 0 {
			connection.hasOutbox.Notify()
		}
	}
}

// Run connects to the aggregators and forwards copies until ctx ends, and then returns nil.
func (f *Forwarder) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { f.runFlushes(ctx) })
	workers.Go(func() { f.runLossCounters(ctx) })
	streams := async.NewWorkerSet(f.maintainConnection)
	defer streams.Close()
	for {
		changed := f.views.Changed()
		streams.SetKeys(ctx, f.views.GetView().Aggregators)
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// maintainConnection reaches aggregator, directly or through a relay, until ctx ends.
func (f *Forwarder) maintainConnection(ctx context.Context, aggregator config.Member) {
	var relay sync.WaitGroup
	defer relay.Wait()
	relay.Go(func() { f.maintainRelay(ctx, aggregator.Name) })
	f.endpoint.Maintain(ctx, aggregator, ingest.Service, func(ctx context.Context, conn *transport.Conn) error {
		return f.runConnection(ctx, conn, aggregator.Name)
	})
}
