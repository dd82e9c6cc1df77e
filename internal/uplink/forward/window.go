package forward

import (
	"time"

	"github.com/serinth-live/serinth/internal/uplink/ingest"
)

// isWindowAdaptive replaces the fixed limit on paced batches with a [window], and paces fresh copies too while their shard's backlog is paced.
// The aggregators then keep their leaders on links that can barely carry the copies, such as 110 Mbit/s at four times the arena's rate.
// It is off because it drains more slowly on faster links, and takes a slow disk or a starved CPU for congestion.
// Build the gateways with the tag adaptivewindow to compare both on such links. See journal/congestion-collapse.md.
var isWindowAdaptive bool

const (
	// minWindowSize is about one flush of one shard in a busy arena.
	minWindowSize = 256
	// windowStep is the growth of a window in each round trip without a queue.
	windowStep    = 128
	maxWindowSize = 8 * ingest.MaxBatchSize
	// maxQueueDelay is the latency, beyond twice the shortest, that shows a queue. It is well below the 140 ms after which a follower forgets its leader.
	maxQueueDelay = 40 * time.Millisecond
	// latencyMemory is how long the shortest latency describes the link and the aggregator's disks.
	latencyMemory = 20 * time.Second
)

// window is a link's congestion window. It limits the credit in use while a backlog is paced,
// and follows the latency of paced batches by additive increase and multiplicative decrease.
type window struct {
	size int
	// minLatency was measured at minLatencyAt.
	minLatency, minLatencyAt time.Duration
	// reducedAt is the time of the last decrease. Batches sent before it cause no other.
	reducedAt time.Duration
}

func (w *window) addLatency(sentAt, now time.Duration, copyCount int) {
	latency := now - sentAt
	if w.minLatencyAt == 0 || latency <= w.minLatency || now-w.minLatencyAt > latencyMemory {
		w.minLatency, w.minLatencyAt = latency, now
	}
	if latency <= 2*w.minLatency+maxQueueDelay {
		w.size = min(w.size+windowStep*copyCount/w.size+1, maxWindowSize)
	} else if sentAt >= w.reducedAt {
		w.size, w.reducedAt = max(w.size*3/4, minWindowSize), now
	}
}
