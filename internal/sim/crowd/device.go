package crowd

import (
	"math/rand/v2"
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/radio"
)

// maxOscillatorOffset bounds the random reading of a band's oscillator at reference time 0.
const maxOscillatorOffset = 24 * time.Hour

// oscillator is a band's clock.
type oscillator struct {
	offset int64
	// drift is the relative rate error.
	drift float64
}

func newOscillator(random *rand.Rand, maxDriftPPM float64) oscillator {
	return oscillator{offset: random.Int64N(int64(maxOscillatorOffset)), drift: (2*random.Float64() - 1) * maxDriftPPM * 1e-6}
}

// read returns the oscillator's reading at reference time at.
func (o oscillator) read(at int64) radio.LocalTime {
	return radio.LocalTime(at + o.offset + int64(float64(at)*o.drift))
}

// getReferenceTime inverts read to within a nanosecond.
func (o oscillator) getReferenceTime(local radio.LocalTime) int64 {
	scaled := int64(local) - o.offset
	return scaled - int64(float64(scaled)*o.drift/(1+o.drift))
}

// device is the part of a simulated band that every packet touches.
type device struct {
	oscillator   oscillator
	nextReportAt radio.LocalTime
	firmware     band.Band
}

// hasDueTimer reports whether a play or a report is due at now.
func (d *device) hasDueTimer(now radio.LocalTime) bool {
	return min(d.nextReportAt, d.firmware.GetWakeTime()) <= now
}
