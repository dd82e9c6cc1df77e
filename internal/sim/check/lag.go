package check

import (
	"slices"
	"time"

	"github.com/serinth-live/serinth/client"
)

const (
	lagLimit       = 2 * second
	lagBucketWidth = int64(2 * time.Millisecond)
	// lagPollInterval adds up to its own length to each measured lag.
	lagPollInterval   = 25 * time.Millisecond
	lagSampleInterval = int64(4 * time.Millisecond)
	maxLagSampleCount = 4096
	// Regions take turns of lagTurnLength, one of every regionsPerSampler at a time, so that
	// the checker's reads do not grow into a load of their own. Every region has bands in every shard.
	lagTurnLength     = second / 2
	regionsPerSampler = 160
)

// lagSecond describes the sampled reports that were first heard in one second of the show.
type lagSecond struct{ Count, LateCount, Max int64 }

type lagResult struct {
	Seconds map[int64]lagSecond
	// Histogram maps lag, in lagBucketWidth rounded up, to a sample count.
	Histogram map[int64]int64
}

func newLagResult() lagResult {
	return lagResult{Seconds: map[int64]lagSecond{}, Histogram: map[int64]int64{}}
}

func (r lagResult) addSecond(index int64, other lagSecond) {
	sum := r.Seconds[index]
	r.Seconds[index] = lagSecond{sum.Count + other.Count, sum.LateCount + other.LateCount, max(sum.Max, other.Max)}
}

type lagSample struct {
	bandID  uint32
	report  reportID
	heardAt int64
}

// lagTracker follows sampled reports until a read shows them. Its times count from the show's start.
type lagTracker struct {
	result                 lagResult
	turn, turnCount, dueAt int64
	pending                []lagSample
}

func newLagTracker(regionIndex, regionCount int) *lagTracker {
	turnCount := min(max(regionCount, 1), regionsPerSampler)
	return &lagTracker{result: newLagResult(), turn: int64(regionIndex % turnCount), turnCount: int64(turnCount)}
}

// considerSample considers a report that a healthy gateway has just heard for the first time.
func (t *lagTracker) considerSample(sample lagSample) {
	if sample.heardAt >= t.dueAt && sample.heardAt/lagTurnLength%t.turnCount == t.turn && len(t.pending) < maxLagSampleCount {
		t.pending = append(t.pending, sample)
		t.dueAt = sample.heardAt + lagSampleInterval
	}
}

// listPendingBands returns the IDs to read, by event.
func (t *lagTracker) listPendingBands() map[uint32][]uint32 {
	bandIDs := map[uint32][]uint32{}
	for _, sample := range t.pending {
		bandIDs[sample.report.event] = append(bandIDs[sample.report.event], sample.bandID)
	}
	return bandIDs
}

// addRead completes the samples that bands, whose read ended at readAt, show.
func (t *lagTracker) addRead(event uint32, bands []client.Band, readAt int64) {
	newestKeys := make(map[uint32]uint64, len(bands))
	for _, band := range bands {
		newestKeys[band.BandID] = reportID{boot: band.BootCount, sequence: band.Sequence}.getKey()
	}
	t.pending = slices.DeleteFunc(t.pending, func(sample lagSample) bool {
		isShown := sample.report.event == event && newestKeys[sample.bandID] >= sample.report.getKey()
		if isShown {
			t.addLag(sample, readAt)
		}
		return isShown
	})
}

// finish gives each report that no read has shown the lag that it has reached at now.
func (t *lagTracker) finish(now int64) {
	for _, sample := range t.pending {
		t.addLag(sample, max(now, sample.heardAt+lagLimit+1))
	}
	t.pending = nil
}

func (t *lagTracker) addLag(sample lagSample, shownAt int64) {
	entry := lagSecond{Count: 1, Max: shownAt - sample.heardAt}
	if entry.Max > lagLimit {
		entry.LateCount = 1
	}
	t.result.addSecond(sample.heardAt/second, entry)
	t.result.Histogram[(entry.Max+lagBucketWidth-1)/lagBucketWidth]++
}
