package aggregator

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/serinth-live/serinth/internal/async"
)

const (
	// gatewaysPerThread keeps an arena on one thread, where a copy costs least. Go's scheduler has no priorities, so with more
	// gateways Raft needs a free thread, and a successor needs the capacity for its added shard. See journal/election-storms.md.
	gatewaysPerThread    = 80
	maxThreadCount       = 4
	threadReviewInterval = 250 * time.Millisecond
)

// addThreads raises GOMAXPROCS as gateways connect, until ctx ends. It never lowers it,
// since gateways that were lost return all at once. The environment variable overrides it.
func addThreads(ctx context.Context, getGatewayCount func() int) {
	for os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < maxThreadCount && async.Sleep(ctx, threadReviewInterval) == nil {
		if threadCount := min(1+getGatewayCount()/gatewaysPerThread, maxThreadCount); threadCount > runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(threadCount)
		}
	}
}
