package check

import (
	"context"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	logPollInterval = 500 * time.Millisecond
	// maxScoreDelay is how long plays are held while no hub supplies their part of the log.
	maxScoreDelay = 20 * second
	// lagHubCount is the number of hubs that one region reads in turn.
	lagHubCount = 3
)

// Run scores frames and measures lag until ctx ends or the run reaches its finish phase.
func (r *Region) Run(ctx context.Context) {
	if r.err != nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		hubIndex := r.index
		repeatEvery(ctx, logPollInterval, func() {
			if !r.scoreFrames(ctx, hubIndex, maxScoreDelay) {
				hubIndex++
			}
		})
	})
	group.Go(func() {
		readCount := 0
		repeatEvery(ctx, lagPollInterval, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for event, bandIDs := range r.lag.listPendingBands() {
				readCount++
				hubIndex := r.index + readCount%lagHubCount
				group.Go(func() { r.readSampledBands(ctx, hubIndex, event, bandIDs) })
			}
		})
	})
	_ = r.world.WaitForPhase(ctx, world.PhaseFinish) // Either way, polling ends.
}

// readSampledBands makes one read for the lag tracker. A failed read shows nothing, so the lag grows.
func (r *Region) readSampledBands(ctx context.Context, hubIndex int, event uint32, bandIDs []uint32) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if bands, err := r.hubs.selectHealthy(hubIndex).GetBands(ctx, event, bandIDs); err == nil {
		readAt := r.world.Now() - r.world.GetState().ShowStart
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lag.addRead(event, bands, readAt)
	}
}

// scoreFrames reads the log from a hub and scores the frames that it covers, and any that have
// waited for maxDelay. It returns false if scoring is behind, which another hub may cure.
func (r *Region) scoreFrames(ctx context.Context, hubIndex int, maxDelay int64) bool {
	r.scoreMutex.Lock()
	defer r.scoreMutex.Unlock()
	state, now := r.world.GetState(), r.world.Now()
	if r.frames.end == 0 && state.ShowStart != world.Never {
		r.frames.setShow(state.ShowStart, state.ShowEnd)
	}
	isCurrent := r.frames.end == 0 || r.log.update(ctx, r.hubs.selectHealthy(hubIndex)) == nil
	advancedTo := r.collectRecords()
	if r.frames.end == 0 {
		return true
	}
	forcedLimit := advancedTo - maxDelay
	limit := max(min(advancedTo, r.log.updatedAt), forcedLimit)
	// The master's simulated clock follows its own machine's reference, which can err the other way.
	referenceError := int64(state.GetPlayErrorMargin())
	for r.frames.scoreNextFrame(r.log.history, r.log, limit, forcedLimit, referenceError) {
		r.log.discardBefore(r.frames.lastFrame.number)
	}
	scoredUntil := r.frames.lastInstant
	if scoredUntil+strayFrameAge > r.frames.end {
		scoredUntil = limit
	}
	r.frames.checkStrayFrames(r.log.history, scoredUntil-strayFrameAge, forcedLimit, referenceError)
	return isCurrent && now-scoredUntil < 2*second
}

// collectRecords moves the recorded plays and ineligibilities to the scorer, and returns the time up to which they are complete.
func (r *Region) collectRecords() int64 {
	r.mutex.Lock()
	chunks, advancedTo := r.plays, r.advancedTo
	r.frames.ineligible = append(r.frames.ineligible, r.ineligible...)
	r.plays, r.ineligible = nil, nil
	r.mutex.Unlock()
	for _, chunk := range chunks {
		r.frames.addPlays(chunk)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.freePlays = append(r.freePlays, chunks...)
	return advancedTo
}
