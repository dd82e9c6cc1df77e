package bench

import (
	"context"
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
)

// sendAtFullRate offers as much as the aggregators acknowledge, for duration.
func sendAtFullRate(ctx context.Context, crowd *crowd, gateways []*gateway, duration time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan []byte, len(gateways))
	for index, gateway := range gateways {
		queues[index] = make(chan []byte, queuedBatchCount)
		group.Go(func() error { return gateway.sendBatches(ctx, queues[index]) })
	}
	reportCount := min(batchSize*gatewayCount/copiesPerReport, maxReportsPerBand*len(crowd.bands))
	// A round's buffers are free again once the queued rounds, the one in flight and the one being generated have passed.
	var rounds [queuedBatchCount + 2][gatewayCount][]byte
	for round, start := 0, time.Now(); time.Since(start) < duration && ctx.Err() == nil; round++ {
		copies := &rounds[round%len(rounds)]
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
	var copies [gatewayCount][]byte
	for start := time.Now(); time.Since(start) < duration; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		dueCount := uint64(time.Since(start).Seconds() * float64(copiesPerSecond) / copiesPerReport)
		crowd.generateReports(int(dueCount-crowd.reports), getTimestamp(gateways[0].origin), &copies)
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
			return err
		}
	}
	return nil
}
