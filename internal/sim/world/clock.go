package world

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

// monotonicOrigin is the instant at which CLOCK_MONOTONIC was 0. Go reads that clock without
// a system call, but exposes only differences.
var monotonicOrigin = findMonotonicOrigin()

func findMonotonicOrigin() time.Time {
	var origin time.Time
	shortest := time.Duration(math.MaxInt64)
	for range 16 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic("read CLOCK_MONOTONIC: " + err.Error())
		}
		if elapsed := time.Since(before); elapsed < shortest {
			shortest, origin = elapsed, before.Add(elapsed/2-time.Duration(reading.Nano()))
		}
	}
	return origin
}

// ReadMonotonic returns the machine's CLOCK_MONOTONIC in nanoseconds, which all its processes share.
func ReadMonotonic() int64 { return int64(time.Since(monotonicOrigin)) }

// Reference is the offset from a machine's monotonic clock to reference time. It moves linearly
// from FromOffset to ToOffset between two monotonic times, so that reference time never steps.
// The zero value describes the coordinating machine.
type Reference struct {
	SlewStart, SlewEnd   int64
	FromOffset, ToOffset int64
	// Error bounds the difference from the coordinating machine's clock.
	Error time.Duration
}

// GetTime returns the reference time at the given reading of [ReadMonotonic].
func (r *Reference) GetTime(monotonic int64) int64 {
	switch {
	case monotonic >= r.SlewEnd:
		return monotonic + r.ToOffset
	case monotonic <= r.SlewStart:
		return monotonic + r.FromOffset
	}
	progress := float64(monotonic-r.SlewStart) / float64(r.SlewEnd-r.SlewStart)
	return monotonic + r.FromOffset + int64(progress*float64(r.ToOffset-r.FromOffset))
}

// Ranges of the random offsets of a node's clocks.
const (
	maxMonotonicOffset = 1000 * time.Second
	maxWallOffset      = 5 * time.Second
)

// NodeClock is the oscillator of one hub, aggregator or gateway. It keeps running through restarts.
type NodeClock struct {
	world      *World
	name       config.Name
	offset     int64
	wallOffset time.Duration
	drift      float64
}

// NewRandom returns a generator that depends only on the scenario's seed and on label.
func (w *World) NewRandom(label string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(label))
	return rand.New(rand.NewPCG(w.Scenario.Seed, hash.Sum64()))
}

// NewNodeClock returns the simulated clock of a node. It implements platform.Clock.
func (w *World) NewNodeClock(name config.Name) *NodeClock {
	random := w.NewRandom("clock " + string(name))
	return &NodeClock{
		world:      w,
		name:       name,
		offset:     random.Int64N(int64(maxMonotonicOffset)),
		wallOffset: time.Duration(random.Int64N(int64(2*maxWallOffset))) - maxWallOffset,
		drift:      (2*random.Float64() - 1) * w.Scenario.Cluster.ClockDriftPPM * 1e-6,
	}
}

// Now returns the node's monotonic clock.
func (c *NodeClock) Now() time.Duration { return c.GetLocalTime(c.world.Now()) }

// Wall returns the node's wall clock.
func (c *NodeClock) Wall() time.Time {
	return time.Now().Round(0).Add(c.wallOffset + c.sumSteps(c.world.Now()))
}

// GetLocalTime returns what [NodeClock.Now] reads at the given reference time.
func (c *NodeClock) GetLocalTime(at int64) time.Duration {
	return time.Duration(at+c.offset+int64(float64(at)*c.drift)) + c.sumMonotonicSteps(at)
}

// GetReferenceTime inverts [NodeClock.GetLocalTime], with the steps that the clock has made so far.
func (c *NodeClock) GetReferenceTime(local time.Duration) int64 {
	scaled := int64(local-c.sumMonotonicSteps(c.world.Now())) - c.offset
	return scaled - int64(float64(scaled)*c.drift/(1+c.drift))
}

func (c *NodeClock) sumMonotonicSteps(at int64) time.Duration {
	if c.name.Role() != config.RoleGateway {
		return 0
	}
	return c.sumSteps(at)
}

func (c *NodeClock) sumSteps(at int64) time.Duration {
	var sum time.Duration
	faults := c.world.GetState().Faults
	for index := range faults {
		if fault := &faults[index]; fault.Action == scenario.ActionStepClock && fault.Start <= at && fault.HasNode(c.name) {
			sum += fault.Offset
		}
	}
	return sum
}
