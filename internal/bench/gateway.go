package bench

import (
	"context"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

const (
	// latencyUnit is the resolution of timestamps and latencies.
	latencyUnit = 100 * time.Microsecond
	maxLatency  = 5 * time.Second
)

// latencyHistogram counts copies by latency. Its last bucket also holds all longer ones.
type latencyHistogram [maxLatency / latencyUnit]uint64

func (h *latencyHistogram) getQuantileMs(quantile float64) float64 {
	var total, seen uint64
	for _, count := range h {
		total += count
	}
	for bucket, count := range h {
		if seen += count; float64(seen) >= quantile*float64(total) {
			return float64(time.Duration(bucket)*latencyUnit) / float64(time.Millisecond)
		}
	}
	return float64(maxLatency.Milliseconds())
}

// gateway is one source of load.
type gateway struct {
	forwarder *forward.Forwarder
	origin    time.Time
	packets   [][]byte
	// becameIdle holds a token if the last queued copy has got its outcome.
	becameIdle async.Signal

	// The forwarder's lock guards these.
	queuedCount int
	latencies   latencyHistogram
}

func getTimestamp(origin time.Time) uint32 { return uint32(time.Since(origin) / latencyUnit) }

// Observe implements [forward.Observer].
func (g *gateway) Observe(outcome forward.Outcome, reports []byte) {
	if outcome == forward.Heard {
		g.queuedCount += len(reports) / radio.ReportSize
		return
	}
	if outcome == forward.Acknowledged {
		now := getTimestamp(g.origin)
		for report := range slices.Chunk(reports, radio.ReportSize) {
			g.latencies[min(int(now-(*radio.RawReport)(report).Frame()), len(g.latencies)-1)]++
		}
	}
	if g.queuedCount -= len(reports) / radio.ReportSize; g.queuedCount == 0 {
		g.becameIdle.Notify()
	}
}

func (g *gateway) addCopies(copies []byte) {
	g.packets = slices.AppendSeq(g.packets[:0], slices.Chunk(copies, radio.ReportSize))
	g.forwarder.Add(g.packets)
}

func (g *gateway) waitUntilIdle(ctx context.Context) error {
	for g.forwarder.GetStatus().Queued > 0 {
		select {
		case <-g.becameIdle:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// sendBatches sends one batch at a time, and the next as soon as every copy has its outcome.
func (g *gateway) sendBatches(ctx context.Context, batches <-chan []byte) error {
	for copies := range batches {
		g.addCopies(copies)
		g.forwarder.Flush()
		if err := g.waitUntilIdle(ctx); err != nil {
			return err
		}
	}
	return nil
}
