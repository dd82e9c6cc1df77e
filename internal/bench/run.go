package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

const (
	// overheadTimeout bounds start-up, draining and verification together.
	overheadTimeout = 2 * time.Minute
	// retryInterval is the flush interval at saturation, where each batch is flushed as it is added.
	retryInterval = time.Second
	pollInterval  = 20 * time.Millisecond
)

// Verification compares what the aggregators counted with the generator's ledger.
type Verification struct {
	// Exact means that every copy was acknowledged, and that every band, section and total equals the ledger.
	Exact          bool   `json:"exact"`
	Reports        uint64 `json:"reports"`
	Mismatches     int    `json:"mismatches"`
	Unacknowledged uint64 `json:"unacknowledged_copies"`
	Resent         uint64 `json:"resent_copies"`
}

// Err describes an inexact result.
func (v Verification) Err() error {
	if v.Exact {
		return nil
	}
	return fmt.Errorf("%d copies were not acknowledged, and %d bands or sums differ from the ledger", v.Unacknowledged, v.Mismatches)
}

// runBenchmark starts the aggregators, connects the gateways, calls measure and stops everything.
func runBenchmark[R any](ctx context.Context, options Options, measure func(*run, context.Context) (R, error)) (result R, err error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, options.Duration+overheadTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	r := &run{options: options}
	defer func() {
		cancel(nil)
		r.forwarders.Wait()
		r.cluster.stop()
	}()
	if err := r.cluster.start(ctx, cancel, options); err != nil {
		return result, err
	}
	if err := r.connect(ctx); err != nil {
		return result, err
	}
	return measure(r, ctx)
}

type run struct {
	options Options
	cluster cluster
	crowd   *crowd
	// hubEndpoint and client are those of the hub that this process plays.
	hubEndpoint *transport.Endpoint
	views       *control.Follower
	client      *totals.Client
	gateways    []*gateway
	forwarders  sync.WaitGroup
}

// connect returns once the bands are bound and every gateway has a route to every shard.
func (r *run) connect(ctx context.Context) error {
	r.crowd = newCrowd(r.options.BandCount, radio.Key(r.cluster.authority.Secrets().BandMasterKey))
	hub, endpoint, err := r.cluster.createClient(r.cluster.Hubs[0].Name)
	if err != nil {
		return err
	}
	r.hubEndpoint, r.views = endpoint, control.NewFollower(hub, endpoint) // Never run, so its view stays that of the configuration.
	r.client = totals.NewClient(endpoint, r.views.GetView)
	if err := r.client.SetBindings(ctx, r.crowd.getBindings()); err != nil {
		return fmt.Errorf("bind bands: %w", err)
	}
	origin, flushInterval := time.Now(), r.options.FlushInterval
	if r.options.Rate == 0 {
		flushInterval = retryInterval
	}
	for index := range r.options.GatewayCount {
		env, endpoint, err := r.cluster.createClient(config.NewName(config.RoleGateway, index))
		if err != nil {
			return err
		}
		gateway := &gateway{origin: origin, becameIdle: make(chan struct{}, 1)}
		gateway.forwarder = forward.New(env, endpoint, r.views, forward.Options{
			Observer: gateway, FlushInterval: flushInterval, IsFlushSimultaneous: r.options.IsFlushSimultaneous,
		})
		r.gateways = append(r.gateways, gateway)
		r.forwarders.Go(func() { _ = gateway.forwarder.Run(ctx) }) // It always returns nil.
	}
	for _, gateway := range r.gateways {
		for gateway.forwarder.GetStatus().UnroutedShards > 0 {
			if err := async.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("wait for shard leaders: %w", err)
			}
		}
	}
	return nil
}

// verifyTotals requires that the gateways are idle.
func (r *run) verifyTotals(ctx context.Context) (Verification, error) {
	reports, _ := r.crowd.sumLedger()
	verification := Verification{Reports: reports, Unacknowledged: reports * copiesPerReport}
	for _, gateway := range r.gateways {
		status := gateway.forwarder.GetStatus()
		verification.Unacknowledged -= status.Acknowledged
		verification.Resent += status.Resent
	}
	sums, err := r.client.ReadTotals(ctx, 0)
	if err != nil {
		return verification, err
	}
	var bands []totals.Band
	err = r.client.ExportBands(ctx, 0, nil, func(part []totals.Band) error {
		bands = append(bands, part...)
		return nil
	})
	verification.Mismatches = r.crowd.countMismatches(sums, bands)
	verification.Exact = err == nil && verification.Mismatches == 0 && verification.Unacknowledged == 0
	return verification, err
}
