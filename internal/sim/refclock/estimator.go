package refclock

import (
	"math"
	"time"

	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	// maxDrift bounds the rate difference between two machines' monotonic clocks.
	maxDrift = 100e-6
	// updateInterval is the time between two published references.
	updateInterval = time.Second
	// slewLead lets every process receive a reference before it differs from the previous one.
	slewLead = updateInterval / 4
	// maxSlew is the largest change of one update. It exceeds the drift, so the offset can keep up.
	maxSlew = 150 * time.Microsecond
)

// estimator holds the interval that contained the offset at the monotonic time updatedAt.
type estimator struct {
	low, high, updatedAt int64
	sampleCount          int
}

func (e *estimator) getInterval(now int64) (low, high int64) {
	growth := int64(math.Ceil(float64(now-e.updatedAt) * maxDrift))
	return e.low - growth, e.high + growth
}

// addSample records that the coordinator's clock read remote between the local times sent and received.
func (e *estimator) addSample(sent, remote, received int64) {
	sample := estimator{low: remote - received, high: remote - sent, updatedAt: sent}
	low, high := sample.getInterval(received)
	// Disjoint intervals mean that a clock broke the drift bound, and then only the new one can be right.
	if oldLow, oldHigh := e.getInterval(received); e.sampleCount > 0 && oldLow <= high && low <= oldHigh {
		low, high = max(low, oldLow), min(high, oldHigh)
	}
	*e = estimator{low, high, received, e.sampleCount + 1}
}

// getFirstReference returns a reference that steps to the estimate.
func (e *estimator) getFirstReference(now int64) world.Reference {
	return e.getNextReference(world.Reference{ToOffset: e.low + (e.high-e.low)/2}, now)
}

// getNextReference returns a reference that continues previous, whose slew must have ended, towards
// the estimate. Its error bound holds for two update intervals.
func (e *estimator) getNextReference(previous world.Reference, now int64) world.Reference {
	low, high := e.getInterval(now + int64(2*updateInterval))
	from := previous.ToOffset
	to := from + min(max(low+(high-low)/2-from, -int64(maxSlew)), int64(maxSlew))
	return world.Reference{
		SlewStart: now + int64(slewLead), SlewEnd: now + int64(updateInterval),
		FromOffset: from, ToOffset: to,
		Error: time.Duration(max(high-min(from, to), max(from, to)-low)),
	}
}
