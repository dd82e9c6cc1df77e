package bench

import (
	"cmp"
	"context"
	"time"
)

// Result is the measurement of one run. Copies are those that were acknowledged.
type Result struct {
	CopiesPerSecond    int64 `json:"copies_per_second"`
	CopiesPerCPUSecond int64 `json:"copies_per_cpu_second"`
	Verification
	ServerCores float64 `json:"server_cores"`
	// MaxRSSMiB is the peak of the largest aggregator.
	MaxRSSMiB uint64 `json:"max_rss_mib"`
	// Latencies run from a copy's generation to its acknowledgement, so they include its wait at the gateway.
	LatencyP50Ms float64 `json:"latency_p50_ms"`
	LatencyP99Ms float64 `json:"latency_p99_ms"`
}

// RunIngest measures the aggregators' throughput and CPU time, and verifies their totals.
func RunIngest(ctx context.Context, options Options) (Result, error) {
	return runBenchmark(ctx, options, (*run).measureIngest)
}

func (r *run) measureIngest(ctx context.Context) (Result, error) {
	before, err := r.cluster.readUsage()
	if err != nil {
		return Result{}, err
	}
	start := time.Now()
	if r.options.Rate == 0 {
		err = sendAtFullRate(ctx, r.crowd, r.gateways, r.options.Duration)
	} else {
		_, err = offerRate(ctx, r.crowd, r.gateways, r.options.Duration, r.options.Rate)
	}
	elapsed := time.Since(start)
	after, usageErr := r.cluster.readUsage()
	if err := cmp.Or(context.Cause(ctx), err, usageErr); err != nil {
		return Result{}, err
	}

	result := Result{MaxRSSMiB: after.maxResidentSize >> 20}
	result.Verification, err = r.verifyTotals(ctx)
	acknowledged := result.Reports*copiesPerReport - result.Unacknowledged
	var latencies latencyHistogram
	for _, gateway := range r.gateways {
		for bucket, count := range &gateway.latencies {
			latencies[bucket] += count
		}
	}
	// The kernel accounts in ticks, so a very light run can show no CPU time.
	cpuTime := max(after.cpuTime-before.cpuTime, 10*time.Millisecond)
	result.CopiesPerSecond = int64(float64(acknowledged) / elapsed.Seconds())
	result.CopiesPerCPUSecond = int64(float64(acknowledged) / cpuTime.Seconds())
	result.ServerCores = float64(cpuTime*1000/elapsed) / 1000
	result.LatencyP50Ms = latencies.getQuantileMs(0.5)
	result.LatencyP99Ms = latencies.getQuantileMs(0.99)
	return result, err
}
