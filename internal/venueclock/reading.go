package venueclock

import (
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// MaxDriftPPM bounds the rate difference between the monotonic clocks of
	// any two hubs or gateways: 100 ppm each.
	MaxDriftPPM = 200
	// MaxError is the largest error of a synchronised reading. Holdover reaches
	// it after MaxError / MaxDriftPPM = 50 s at the earliest.
	MaxError = 10 * time.Millisecond
)

// Reading is a node's estimate of venue time at one instant.
type Reading struct {
	// Epoch identifies the time scale. It is 0 if the node has no estimate.
	Epoch uint32
	// Time is the venue time, to within Error, when the node's clock read Local.
	Time  radio.VenueTime
	Error time.Duration
	Local radio.LocalTime
	// IsSynchronized is false if Time must not be used to schedule frames.
	IsSynchronized bool

	// ProbeCount and IsProbing are a gateway's values for radio.Beacon.
	ProbeCount uint16
	IsProbing  bool
	// probeError is the error that the newest confirming probe proves by itself.
	// Unlike Error, it holds even if the local clock stepped before that probe.
	probeError time.Duration
}

// ToLocal returns what the node's clock reads at venue time t.
func (r Reading) ToLocal(t radio.VenueTime) radio.LocalTime { return r.Local.Add(t.Sub(r.Time)) }

// ToVenue returns the venue time at which the node's clock reads local.
func (r Reading) ToVenue(local radio.LocalTime) radio.VenueTime {
	return r.Time.Add(local.Sub(r.Local))
}

// StampBeacon sets the clock fields of a beacon whose transmission starts when
// the node's clock reads at. The reading need not be synchronised: bands then
// ignore the time and use the other fields.
func (r Reading) StampBeacon(beacon *radio.Beacon, at radio.LocalTime) {
	beacon.Epoch = r.Epoch
	beacon.Time = r.ToVenue(at)
	beacon.Error = max(r.Error, r.probeError) + getMaxDrift(at.Sub(r.Local))
	beacon.ProbeCount = r.ProbeCount
	beacon.IsProbing = r.IsProbing
}

// getMaxDrift returns how far two clocks can drift apart during elapsed, which
// is negative after a backward step.
func getMaxDrift(elapsed time.Duration) time.Duration {
	return (elapsed.Abs() + time.Millisecond - 1) / time.Millisecond * MaxDriftPPM
}
