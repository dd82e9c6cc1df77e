package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/membership"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

const (
	// lagSamplesPerSecond gives each of a festival's 24 shards a sample every 24 ms.
	lagSamplesPerSecond = 1000
	// totalsReadInterval is the pause between the reads of each hub, as for a screen that shows the totals.
	totalsReadInterval = 100 * time.Millisecond
)

// FailoverResult is the measurement of one run with kills.
type FailoverResult struct {
	Verification
	// Kills is lower than requested if recoveries outlasted their part of the run.
	Kills int `json:"kills"`
	// Terms is the number of Raft terms that the shards began under load. A kill needs eight: two shards leave and return,
	// and four more leaders start a term when their follower comes back without its log.
	Terms uint64 `json:"terms"`
	// A lag runs from a report's arrival at the gateways to the end of the first read of its band that shows it.
	LagP50Ms int64 `json:"lag_p50_ms"`
	LagP99Ms int64 `json:"lag_p99_ms"`
	LagMaxMs int64 `json:"lag_max_ms"`
	// TotalsReadMaxMs is the longest that a hub went without a successful read of the totals, beyond its pause between reads.
	TotalsReadMaxMs int64 `json:"totals_read_max_ms"`
	// GeneratorDelayMaxMs is how far the load fell behind its schedule. Seconds mean that this machine cannot offer the rate.
	GeneratorDelayMaxMs int64 `json:"generator_delay_max_ms"`
}

// RunFailover measures the totals' lag at options.Rate while it kills killCount aggregators in turn, and verifies
// the totals. Each kill has an equal part of the run: it comes after a quarter, and the restart after half.
func RunFailover(ctx context.Context, options Options, killCount int) (FailoverResult, error) {
	return runBenchmark(ctx, options, func(r *run, ctx context.Context) (FailoverResult, error) { return r.measureFailover(ctx, killCount) })
}

func (r *run) measureFailover(ctx context.Context, killCount int) (result FailoverResult, err error) {
	var tracker lagTracker
	sampleInterval := uint32(max(1, r.options.Rate/copiesPerReport/lagSamplesPerSecond))
	r.crowd.observeReport = func(band *ledgerBand) {
		if (band.id+band.reports)%sampleInterval == 0 { // IDs are random.
			tracker.addSample(lagSample{band.id, uint64(band.reports), time.Now()})
		}
	}
	stopReaders := r.startReaders(ctx, &tracker)
	defer stopReaders()
	termsBefore, err := r.sumTerms(ctx)
	if err != nil {
		return result, err
	}
	load, loadCtx := errgroup.WithContext(ctx)
	var generatorDelay time.Duration
	load.Go(func() (err error) {
		generatorDelay, err = offerRate(loadCtx, r.crowd, r.gateways, r.options.Duration, r.options.Rate)
		return err
	})
	load.Go(func() (err error) {
		killCount, err = r.killAggregators(ctx, killCount)
		return err
	})
	if err := load.Wait(); err != nil {
		return result, cmp.Or(context.Cause(ctx), err)
	}
	// Every copy has its outcome now, so one more read shows each sample that was counted.
	bands, err := r.client.ReadBands(ctx, 0, tracker.listPendingBands())
	if err != nil {
		return result, err
	}
	now := time.Now()
	tracker.addRead(bands, now)
	termsAfter, err := r.sumTerms(ctx)
	if err != nil {
		return result, err
	}
	result = FailoverResult{
		Kills: killCount, Terms: termsAfter - termsBefore, LagP50Ms: tracker.getQuantile(0.5, now).Milliseconds(),
		LagP99Ms: tracker.getQuantile(0.99, now).Milliseconds(), LagMaxMs: tracker.getQuantile(1, now).Milliseconds(),
		TotalsReadMaxMs: stopReaders().Milliseconds(), GeneratorDelayMaxMs: generatorDelay.Milliseconds(),
	}
	result.Verification, err = r.verifyTotals(ctx)
	return result, err
}

// startReaders polls the samples, and the totals from one hub for each aggregator, until stop is called.
// stop returns the longest wait for the totals.
func (r *run) startReaders(ctx context.Context, tracker *lagTracker) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	readers.Go(func() { tracker.pollBands(ctx, r.client) })
	maxWaits := make([]time.Duration, r.options.AggregatorCount)
	for index := range maxWaits {
		client := totals.NewClient(r.hubEndpoint, r.views.GetView)
		readers.Go(func() {
			for answeredAt := time.Now(); async.Sleep(ctx, totalsReadInterval) == nil; {
				_, err := client.ReadTotals(ctx, 0)
				if maxWaits[index] = max(maxWaits[index], time.Since(answeredAt)-totalsReadInterval); err == nil {
					answeredAt = time.Now()
				}
			}
		})
	}
	return func() time.Duration {
		cancel()
		readers.Wait()
		return slices.Max(maxWaits)
	}
}

// killAggregators restarts each killed aggregator with an empty disk. It waits for all replicas before
// the next kill, since a shard that loses two of its three disks needs an operator.
func (r *run) killAggregators(ctx context.Context, killCount int) (doneCount int, err error) {
	start := time.Now()
	for ; doneCount < killCount && time.Since(start) < r.options.Duration; doneCount++ {
		period, member := r.options.Duration/time.Duration(killCount), r.cluster.Aggregators[doneCount%r.options.AggregatorCount]
		if err := async.Sleep(ctx, time.Until(start.Add(time.Duration(doneCount)*period+period/4))); err != nil {
			return doneCount, err
		}
		r.cluster.running[member.Name.Index()].kill()
		if err := async.Sleep(ctx, period/4); err != nil {
			return doneCount, err
		}
		if err := r.cluster.startAggregator(ctx, member, false); err != nil {
			return doneCount, err
		}
		if _, err := r.sumTerms(ctx); err != nil {
			return doneCount, err
		}
	}
	return doneCount, nil
}

// sumTerms waits until every replica has recovered, and returns the sum of the shards' terms.
func (r *run) sumTerms(ctx context.Context) (sum uint64, err error) {
	terms := map[consensus.GroupID]uint64{}
	for _, member := range r.cluster.Aggregators {
		for isRecovered := false; !isRecovered; {
			if err := async.Sleep(ctx, pollInterval); err != nil {
				return 0, fmt.Errorf("wait for the replicas of %s: %w", member.Name, err)
			}
			replicas, err := transport.Call[[]consensus.Description](ctx, r.hubEndpoint, member, membership.DescribeMethod, struct{}{})
			isRecovered = err == nil
			for _, replica := range replicas {
				isRecovered = isRecovered && replica.IsRecovered && !replica.IsIncomplete
				terms[replica.Group] = max(terms[replica.Group], replica.Term)
			}
		}
	}
	for _, term := range terms {
		sum += term
	}
	return sum, nil
}
