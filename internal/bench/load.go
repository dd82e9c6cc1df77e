package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/async"
)

const (
	// batchSize is the mean number of copies that a gateway has in flight at saturation.
	batchSize = 2000
	// queuedBatchCount is how many more batches wait at each gateway.
	queuedBatchCount = 2
	// maxReportsPerBand shrinks a round for a tiny crowd, so that the reports in flight fit each band's sequence window.
	maxReportsPerBand = 2
	// arrivalInterval is how often copies arrive at the gateways at a fixed rate.
	arrivalInterval = 5 * time.Millisecond
	// gatewaysPerRegion is the least number of gateways for which one goroutine generates reports.
	gatewaysPerRegion = 40
)

// sendAtFullRate offers as much as the aggregators acknowledge, for duration.
func sendAtFullRate(ctx context.Context, crowd *crowd, gateways []*gateway, duration time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan []byte, len(gateways))
	for index, gateway := range gateways {
		queues[index] = make(chan []byte, queuedBatchCount)
		group.Go(func() error { return gateway.sendBatches(ctx, queues[index]) })
	}
	reportCount := min(batchSize*len(gateways)/copiesPerReport, maxReportsPerBand*len(crowd.bands))
	// A round's buffers are free again once the queued rounds, the one in flight and the one being generated have passed.
	rounds := slices.Collect(slices.Chunk(make([][]byte, (queuedBatchCount+2)*len(gateways)), len(gateways)))
	for round, start := 0, time.Now(); time.Since(start) < duration && ctx.Err() == nil; round++ {
		copies := rounds[round%len(rounds)]
		for index := range copies {
			copies[index] = copies[index][:0]
		}
		crowd.generateReports(reportCount, getTimestamp(gateways[0].origin), copies)
		for index, queue := range queues {
			select {
			case queue <- copies[index]:
			case <-ctx.Done():
			}
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	return group.Wait()
}

// offerRate offers copiesPerSecond for duration, and leaves the batching to the forwarders, as in a show.
// It returns the longest time by which a generator was behind that schedule.
func offerRate(ctx context.Context, crowd *crowd, gateways []*gateway, duration time.Duration, copiesPerSecond int) (maxDelay time.Duration, err error) {
	regionCount := max(1, min(len(gateways)/gatewaysPerRegion, len(crowd.bands)))
	delays := make([]time.Duration, regionCount)
	var generators errgroup.Group
	for index := range regionCount {
		generators.Go(func() (err error) {
			delays[index], err = offerRegionRate(ctx, crowd.getRegion(index, regionCount), getPart(gateways, index, regionCount), duration, float64(copiesPerSecond)/float64(regionCount))
			return err
		})
	}
	err = generators.Wait()
	return slices.Max(delays), err
}

// offerRegionRate keeps its step size when it is late. Larger arrivals would make it later still.
func offerRegionRate(ctx context.Context, crowd *crowd, gateways []*gateway, duration time.Duration, copiesPerSecond float64) (maxDelay time.Duration, err error) {
	copies, start, reportCount := make([][]byte, len(gateways)), time.Now(), 0
	for offset := arrivalInterval; offset <= duration; offset += arrivalInterval {
		if err := async.Sleep(ctx, offset-time.Since(start)); err != nil {
			return 0, err
		}
		maxDelay = max(maxDelay, time.Since(start)-offset)
		dueCount := int(offset.Seconds() * copiesPerSecond / copiesPerReport)
		crowd.generateReports(dueCount-reportCount, getTimestamp(gateways[0].origin), copies)
		reportCount = dueCount
		for index, gateway := range gateways {
			gateway.addCopies(copies[index])
			copies[index] = copies[index][:0]
		}
	}
	for _, gateway := range gateways {
		gateway.forwarder.Flush()
	}
	for _, gateway := range gateways {
		if err := gateway.waitUntilIdle(ctx); err != nil {
			return 0, err
		}
	}
	return maxDelay, nil
}
