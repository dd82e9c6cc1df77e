package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

// Limits of [Options].
const (
	MaxBandCount = 10_000_000
	MaxDuration  = time.Hour
	MaxRate      = 50_000_000
)

const (
	// overheadTimeout bounds start-up, draining and verification together.
	overheadTimeout = 2 * time.Minute
	// retryInterval is the flush interval at saturation, where each batch is flushed as it is added.
	retryInterval = time.Second
	pollInterval  = 20 * time.Millisecond
)

// Options configures [RunIngest].
type Options struct {
	BandCount int
	Duration  time.Duration
	// Rate is the offered number of copies a second. Zero saturates the aggregators.
	Rate int
	// FlushInterval is that of the gateways at a fixed Rate. Zero selects their default.
	FlushInterval time.Duration
	// Directory receives the aggregators' directories.
	Directory string
	// GetCommand returns the command line of the aggregator with the given index and directory.
	GetCommand func(index int, directory string) []string
}

// Validate reports the first option that is out of range.
func (o Options) Validate() error {
	switch {
	case o.BandCount < 1 || o.BandCount > MaxBandCount:
		return fmt.Errorf("band count is %d, expected 1 to %d", o.BandCount, MaxBandCount)
	case o.Duration < 100*time.Millisecond || o.Duration > MaxDuration:
		return fmt.Errorf("duration is %v, expected 100ms to %v", o.Duration, MaxDuration)
	case o.Rate < 0 || o.Rate > MaxRate:
		return fmt.Errorf("rate is %d, expected 0 to %d", o.Rate, MaxRate)
	case o.FlushInterval != 0 && (o.FlushInterval < time.Millisecond || o.FlushInterval > time.Second):
		return fmt.Errorf("flush interval is %v, expected 1ms to 1s", o.FlushInterval)
	}
	return nil
}

// Result is the measurement of one run. Copies are those that were acknowledged.
type Result struct {
	CopiesPerSecond    int64 `json:"copies_per_second"`
	CopiesPerCPUSecond int64 `json:"copies_per_cpu_second"`
	// Exact means that every copy was acknowledged, and that every band, section and total equals the generator's ledger.
	Exact          bool    `json:"exact"`
	Reports        uint64  `json:"reports"`
	Mismatches     int     `json:"mismatches"`
	Unacknowledged uint64  `json:"unacknowledged_copies"`
	Resent         uint64  `json:"resent_copies"`
	ServerCores    float64 `json:"server_cores"`
	// MaxRSSMiB is the peak of the largest aggregator.
	MaxRSSMiB uint64 `json:"max_rss_mib"`
	// Latencies run from a copy's generation to its acknowledgement, so they include its wait at the gateway.
	LatencyP50Ms float64 `json:"latency_p50_ms"`
	LatencyP99Ms float64 `json:"latency_p99_ms"`
}

// RunIngest starts three aggregators, loads them from 40 gateways, verifies their totals and stops them.
func RunIngest(ctx context.Context, options Options) (Result, error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, options.Duration+overheadTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	run := &ingestRun{options: options}
	defer func() {
		cancel(nil)
		run.forwarders.Wait()
		run.cluster.wait()
	}()
	if err := run.cluster.start(ctx, cancel, options); err != nil {
		return Result{}, err
	}
	if err := run.connect(ctx); err != nil {
		return Result{}, err
	}
	return run.measure(ctx)
}

type ingestRun struct {
	options    Options
	cluster    cluster
	crowd      *crowd
	client     *totals.Client
	gateways   []*gateway
	forwarders sync.WaitGroup
}

// connect returns once the bands are bound and every gateway has a route to every shard.
func (r *ingestRun) connect(ctx context.Context) error {
	r.crowd = newCrowd(r.options.BandCount, radio.Key(r.cluster.authority.Secrets().BandMasterKey))
	hub, endpoint, err := r.cluster.createClient(r.cluster.Hubs[0].Name)
	if err != nil {
		return err
	}
	views := control.NewFollower(hub, endpoint) // Never run, so its view stays that of the configuration.
	r.client = totals.NewClient(endpoint, views.GetView)
	if err := r.client.SetBindings(ctx, r.crowd.getBindings()); err != nil {
		return fmt.Errorf("bind bands: %w", err)
	}
	origin, flushInterval := time.Now(), r.options.FlushInterval
	if r.options.Rate == 0 {
		flushInterval = retryInterval
	}
	for index := range gatewayCount {
		env, endpoint, err := r.cluster.createClient(config.NewName(config.RoleGateway, index))
		if err != nil {
			return err
		}
		gateway := &gateway{origin: origin, becameIdle: make(chan struct{}, 1)}
		gateway.forwarder = forward.New(env, endpoint, views, forward.Options{Observer: gateway, FlushInterval: flushInterval})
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

func (r *ingestRun) measure(ctx context.Context) (Result, error) {
	before, err := r.cluster.readUsage()
	if err != nil {
		return Result{}, err
	}
	start := time.Now()
	if r.options.Rate == 0 {
		err = sendAtFullRate(ctx, r.crowd, r.gateways, r.options.Duration)
	} else {
		err = offerRate(ctx, r.crowd, r.gateways, r.options.Duration, r.options.Rate)
	}
	elapsed := time.Since(start)
	after, usageErr := r.cluster.readUsage()
	if err := cmp.Or(context.Cause(ctx), err, usageErr); err != nil {
		return Result{}, err
	}

	result := Result{Reports: r.crowd.reports, MaxRSSMiB: after.maxResidentSize >> 20}
	var acknowledged uint64
	var latencies latencyHistogram
	for _, gateway := range r.gateways {
		status := gateway.forwarder.GetStatus()
		acknowledged += status.Acknowledged
		result.Resent += status.Resent
		for bucket, count := range &gateway.latencies {
			latencies[bucket] += count
		}
	}
	// The kernel accounts in ticks, so a very light run can show no CPU time.
	cpuTime := max(after.cpuTime-before.cpuTime, 10*time.Millisecond)
	result.CopiesPerSecond = int64(float64(acknowledged) / elapsed.Seconds())
	result.CopiesPerCPUSecond = int64(float64(acknowledged) / cpuTime.Seconds())
	result.ServerCores = float64(cpuTime*1000/elapsed) / 1000
	result.LatencyP50Ms = float64(latencies.getQuantile(0.5)) / float64(time.Millisecond)
	result.LatencyP99Ms = float64(latencies.getQuantile(0.99)) / float64(time.Millisecond)
	result.Unacknowledged = r.crowd.reports*copiesPerReport - acknowledged
	result.Mismatches, err = r.verifyTotals(ctx)
	result.Exact = err == nil && result.Mismatches == 0 && result.Unacknowledged == 0
	return result, err
}

func (r *ingestRun) verifyTotals(ctx context.Context) (mismatchCount int, err error) {
	sums, err := r.client.ReadTotals(ctx, 0)
	if err != nil {
		return 0, err
	}
	var bands []totals.Band
	err = r.client.ExportBands(ctx, 0, nil, func(part []totals.Band) error {
		bands = append(bands, part...)
		return nil
	})
	return r.crowd.countMismatches(sums, bands), err
}
