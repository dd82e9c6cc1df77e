package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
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
	// gatewaysPerAdder is the number of gateways whose arrivals one goroutine queues.
	gatewaysPerAdder = 128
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
func offerRate(ctx context.Context, crowd *crowd, gateways []*gateway, duration time.Duration, copiesPerSecond int) error {
	ticker := time.NewTicker(arrivalInterval)
	defer ticker.Stop()
	copies := make([][]byte, len(gateways))
	for start := time.Now(); time.Since(start) < duration; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		dueCount := uint64(time.Since(start).Seconds() * float64(copiesPerSecond) / copiesPerReport)
		crowd.generateReports(int(dueCount-crowd.reports), getTimestamp(gateways[0].origin), copies)
		var adders sync.WaitGroup
		for first := 0; first < len(gateways); first += gatewaysPerAdder {
			adders.Go(func() {
				for index := first; index < min(first+gatewaysPerAdder, len(gateways)); index++ {
					gateways[index].addCopies(copies[index])
					copies[index] = copies[index][:0]
				}
			})
		}
		adders.Wait()
	}
	for _, gateway := range gateways {
		gateway.forwarder.Flush()
	}
	for _, gateway := range gateways {
		if err := gateway.waitUntilIdle(ctx); err != nil {
			return err
		}
	}
	return nil
}
