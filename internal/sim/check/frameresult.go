package check

import "time"

// frameResult is a region's part of the frame figures.
type frameResult struct {
	Sections                             []sectionSeries
	ExpectedUnexcluded, MissedUnexcluded int64
	WrongColors, MaxError                int64
	NewestRevision                       uint32
	// ErrorRanges holds, for each second, the extremes of its frames' 0.1st and 99.9th percentile errors.
	ErrorRanges []*errorRange
	// FirstFrames maps each revision to the first frame in which a band played it.
	FirstFrames map[uint32]uint32
	Superseded  []*supersededPlays
	// StalePlays counts superseded plays beyond maxSupersededCount, which are stale by any reckoning.
	StalePlays int64
	Rollouts   []rollout
}

// sectionSeries counts a section's eligible seat-frames for each second of the show.
type sectionSeries struct {
	Name             string
	Expected, Missed []int64
}

// supersededPlays are the plays of one frame in a revision older than the log's newest. They count as
// misses until [Merge] has seen every region and can tell whether the newer revision was due.
type supersededPlays struct {
	Frame, Revision uint32
	At, Count       int64
	// SectionCounts holds the plays that were eligible, on time and right for their revision.
	SectionCounts map[int32]int64
}

const maxSupersededCount = 2000

func (r *frameResult) addSuperseded(frame, revision uint32, at int64) *supersededPlays {
	if len(r.Superseded) == maxSupersededCount {
		r.StalePlays += r.Superseded[0].Count
		r.Superseded = r.Superseded[1:]
	}
	plays := &supersededPlays{Frame: frame, Revision: revision, At: at, SectionCounts: map[int32]int64{}}
	r.Superseded = append(r.Superseded, plays)
	return plays
}

// rollout follows the bands that have not yet shown a revision or a later one.
type rollout struct {
	Revision uint32
	StartAt  int64
	Steps    []rolloutStep
}

type rolloutStep struct{ At, Waiting, Eligible int64 }

const maxRolloutAge = 10 * second

func (r *rollout) isComplete() bool {
	return len(r.Steps) > 0 && r.Steps[len(r.Steps)-1].Waiting == 0
}

// addStep keeps step only if a tenth of the waiting bands have gone, which bounds the step count and can only overstate the delay.
func (r *rollout) addStep(step rolloutStep) {
	if len(r.Steps) == 0 || step.Waiting < r.Steps[len(r.Steps)-1].Waiting*9/10 || step.Waiting == 0 {
		r.Steps = append(r.Steps, step)
	}
}

// errorRange is an interval of signed play errors, in units of errorBucketWidth.
type errorRange [2]int64

func (r *frameResult) addErrorRange(secondIndex int64, errors *errorRange) {
	r.ErrorRanges[secondIndex] = joinRanges(r.ErrorRanges[secondIndex], errors)
}

func joinRanges(a, b *errorRange) *errorRange {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	return &errorRange{min(a[0], b[0]), max(a[1], b[1])}
}

const (
	errorBucketWidth = int64(50 * time.Microsecond)
	// errorBucketLimit is the last bucket on each side of zero: 50 ms.
	errorBucketLimit = 1000
)

// errorHistogram holds the signed play errors of one frame.
type errorHistogram struct {
	counts [2*errorBucketLimit + 1]int32
	total  int32
}

func (h *errorHistogram) reset() { *h = errorHistogram{} }

func (h *errorHistogram) add(playError int64) {
	h.counts[min(max((playError+errorBucketLimit*errorBucketWidth)/errorBucketWidth, 0), 2*errorBucketLimit)]++
	h.total++
}

// getRange returns the buckets that enclose the 0.1st and 99.9th percentiles, or nil without plays.
func (h *errorHistogram) getRange() *errorRange {
	if h.total == 0 {
		return nil
	}
	low, high := 0, len(h.counts)-1
	for count := h.counts[low]; count <= h.total/1000; count += h.counts[low] {
		low++
	}
	for count := h.counts[high]; count <= h.total/1000; count += h.counts[high] {
		high--
	}
	return &errorRange{int64(low - errorBucketLimit), int64(high + 1 - errorBucketLimit)}
}
