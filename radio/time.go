package radio

import (
	"math"
	"time"
)

// FrameRate is the number of frames in one second of venue time.
const FrameRate = 30

// FrameInterval is the time between two frames, rounded down to a nanosecond.
const FrameInterval = time.Second / FrameRate

// The timing budget. A band proves that it is within MaxBandError of the time
// scale that its beacons described. Changes of clock master that it has not
// heard of can move that scale by HandoverBudget. The remaining 2 ms of
// PlayTolerance cover LED latency and clock steps too small for a probe to
// detect.
const (
	// PlayTolerance is the largest allowed distance between the instant at
	// which a band shows a frame and that frame's play time.
	PlayTolerance = 20 * time.Millisecond
	// HandoverBudget is the most that changes of clock master can move venue
	// time during the lifetime of one clock sample.
	HandoverBudget = 5 * time.Millisecond
	// MaxBandError is the largest distance from a play time that a band's
	// clock interval may reach when it plays the frame.
	MaxBandError = PlayTolerance - HandoverBudget - 2*time.Millisecond
)

// VenueTime is a reading of the shared venue clock, in nanoseconds since the
// play time of frame 0.
type VenueTime int64

// Add returns t+d.
func (t VenueTime) Add(d time.Duration) VenueTime { return t + VenueTime(d) }

// Sub returns t-u.
func (t VenueTime) Sub(u VenueTime) time.Duration { return time.Duration(t - u) }

// LocalTime is a reading of one device's own monotonic clock, in nanoseconds
// since an arbitrary origin. Readings of two devices are not comparable.
type LocalTime int64

// Add returns t+d.
func (t LocalTime) Add(d time.Duration) LocalTime { return t + LocalTime(d) }

// Sub returns t-u.
func (t LocalTime) Sub(u LocalTime) time.Duration { return time.Duration(t - u) }

// GetPlayTime returns the venue time at which frame is to be shown.
func GetPlayTime(frame uint32) VenueTime {
	return VenueTime(uint64(frame) * uint64(time.Second) / FrameRate)
}

// GetFrameAt returns the last frame whose play time is at or before t. The
// result saturates at 0 and math.MaxUint32.
func GetFrameAt(t VenueTime) uint32 {
	t = min(max(t, 0), GetPlayTime(math.MaxUint32))
	// Adding FrameRate-1 compensates for the rounding in GetPlayTime.
	return uint32((uint64(t)*FrameRate + FrameRate - 1) / uint64(time.Second))
}
