package aggregator

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

const waitTimeout = time.Minute

// fixture runs real aggregators in this process, without a hub.
type fixture struct {
	*transporttest.Cluster
	t      *testing.T
	stops  map[int]func()
	client *totals.Client
}

func newFixture(t *testing.T, aggregatorCount int) *fixture {
	f := &fixture{Cluster: transporttest.NewCluster(t, 1, aggregatorCount), t: t, stops: map[int]func(){}}
	for index := range aggregatorCount {
		f.startAggregator(index)
	}
	env := f.NewEnvironment(f.Hubs[0].Name)
	endpoint, _ := transporttest.StartEndpoint(t, env)
	f.client = totals.NewClient(endpoint, control.NewFollower(env, endpoint).GetView)
	f.waitUntil("the shards have bindings", func() bool { return f.client.SetBindings(t.Context(), totals.Bindings{Version: 1}) == nil })
	return f
}

// startWorker runs run until the returned function is called or the test ends.
func (f *fixture) startWorker(run func(context.Context) error) func() {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := run(ctx); err != nil {
			f.t.Error(err)
		}
	})
	stop := func() { cancel(); worker.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) startAggregator(index int) {
	env := f.NewEnvironment(config.NewName(config.RoleAggregator, index))
	f.stops[index] = f.startWorker(func(ctx context.Context) error { return Run(ctx, env) })
}

func (f *fixture) startGateway(index int) *forward.Forwarder {
	return f.startGatewayIn(f.NewEnvironment(config.NewName(config.RoleGateway, index)))
}

func (f *fixture) startGatewayIn(env *platform.Environment) *forward.Forwarder {
	forwarder := f.newGateway(env, 10*time.Millisecond)
	f.startWorker(forwarder.Run)
	return forwarder
}

func (f *fixture) newGateway(env *platform.Environment, flushInterval time.Duration) *forward.Forwarder {
	endpoint, _ := transporttest.StartEndpoint(f.t, env)
	return forward.New(env, endpoint, control.NewFollower(env, endpoint), forward.Options{FlushInterval: flushInterval})
}

// encodeRound returns one report from each of bands 1 to bandCount. Band n has shaken n times in each round.
func (f *fixture) encodeRound(bandCount, round uint32) (packets [][]byte) {
	for bandID := uint32(1); bandID <= bandCount; bandID++ {
		key := radio.DeriveBandKey(radio.Key(f.Authority.Secrets().BandMasterKey), bandID)
		packets = append(packets, radio.AppendReport(nil, key, &radio.Report{
			BandID: bandID, Event: dedup.FirstEvent, BootCount: 1, Sequence: round, Shakes: round * bandID, IsWorn: true, BatteryPercent: 90,
		}))
	}
	return packets
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	asynctest.WaitUntil(f.t, waitTimeout, description, condition)
}

func (f *fixture) waitUntilDrained(gateways ...*forward.Forwarder) {
	f.t.Helper()
	for _, gateway := range gateways {
		f.waitUntil("the gateway's queue is empty", func() bool { return gateway.GetStatus().Queued == 0 })
	}
}

// readTotals retries only an unavailable read.
func (f *fixture) readTotals() (sums totals.Totals) {
	f.t.Helper()
	f.waitUntil("totals are available", func() bool {
		var err error
		sums, err = f.client.ReadTotals(f.t.Context(), 0)
		return err == nil
	})
	return sums
}
