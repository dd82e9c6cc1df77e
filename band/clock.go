package band

import (
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// candidateCount is the number of gateways whose samples await confirmation.
	candidateCount = 3
	// candidateTimeout frees the slot of a gateway that is no longer heard.
	candidateTimeout = time.Second

	// Two increments of a gateway's probe count prove that one whole probe ran
	// between two of its beacons. A contradicted gateway advances its count by
	// more than maxProbeAdvance.
	minProbeAdvance = 2
	maxProbeAdvance = 255

	// A confirmed sample that is earlier than the holdover interval is either a
	// change of clock master or a delayed replay. The band follows it for at most
	// radio.HandoverBudget at once and 1/rewindRatio of the elapsed time overall.
	rewindRatio = 1000
)

// interval bounds the offset of venue time from the band's oscillator.
type interval struct{ low, high time.Duration }

func (i interval) getMidpoint() time.Duration { return i.low + (i.high-i.low)/2 }

func (i interval) getRadius() time.Duration { return (i.high - i.low + 1) / 2 }

// sample is an interval that was true at one oscillator reading.
type sample struct {
	offset interval
	at     radio.LocalTime
}

// candidate is the sample of a beacon that later probes have not confirmed yet.
type candidate struct {
	sample
	gateway    uint16
	probeCount uint16
	isUsed     bool
}

// clock estimates venue time from one-way beacons.
type clock struct {
	confirmed sample
	driftPPM  uint32
	hasSample bool
	// rewindUsedUntil is when all earlier rewinds will have been amortised.
	rewindUsedUntil radio.LocalTime
	candidates      [candidateCount]candidate
}

// extrapolate widens s by the most that the oscillator can drift until now.
func (c *clock) extrapolate(s sample, now radio.LocalTime) interval {
	drift := (now.Sub(s.at).Abs()/1e6 + 1) * time.Duration(c.driftPPM)
	return interval{s.offset.low - drift, s.offset.high + drift}
}

// getOffset returns the holdover interval, and whether it is narrow enough to
// play by.
func (c *clock) getOffset(now radio.LocalTime) (interval, bool) {
	offset := c.extrapolate(c.confirmed, now)
	return offset, c.hasSample && offset.getRadius() <= radio.MaxBandError
}

// addBeacon reports whether beacon changed the confirmed interval.
func (c *clock) addBeacon(now radio.LocalTime, beacon *radio.Beacon) bool {
	center := beacon.Time.Sub(radio.VenueTime(now))
	offset := interval{center - beacon.Error, center + beacon.Error}
	if holdover, isLocked := c.getOffset(now); isLocked && offset.high < holdover.low-radio.HandoverBudget {
		return false
	}
	slot := c.findSlot(now, beacon.Gateway, offset)
	if slot == nil {
		return false
	}
	if slot.isUsed && slot.gateway == beacon.Gateway {
		first := c.extrapolate(slot.sample, now)
		advance := beacon.ProbeCount - slot.probeCount
		switch {
		case offset.high < first.low:
			return false // A replay of one of this gateway's earlier beacons.
		case offset.low > first.high || advance > maxProbeAdvance:
			// The gateway's clock stepped, so confirmation starts again.
		case advance < minProbeAdvance:
			return false
		default:
			// The probe proves that one of the two beacons was right, so only
			// their hull is certain to contain the true offset.
			slot.isUsed = false
			return c.addConfirmed(now, interval{min(first.low, offset.low), max(first.high, offset.high)})
		}
	}
	*slot = candidate{sample{offset, now}, beacon.Gateway, beacon.ProbeCount, true}
	return false
}

// findSlot expires old candidates and returns the slot of gateway, or else a
// free one, or else one whose time is earlier than offset, so that replays
// cannot occupy every slot. It returns nil if there is none.
func (c *clock) findSlot(now radio.LocalTime, gateway uint16, offset interval) *candidate {
	var available *candidate
	for index := range c.candidates {
		slot := &c.candidates[index]
		if slot.isUsed && now.Sub(slot.at) > candidateTimeout {
			slot.isUsed = false
		}
		switch {
		case !slot.isUsed:
			available = slot
		case slot.gateway == gateway:
			return slot
		case available == nil && slot.offset.high+radio.HandoverBudget < offset.low:
			available = slot
		}
	}
	return available
}

// addConfirmed combines a confirmed interval with the holdover interval. Delay
// can only make a sample earlier than the truth, so the later of two disjoint
// intervals wins.
func (c *clock) addConfirmed(now radio.LocalTime, offset interval) bool {
	holdover, isLocked := c.getOffset(now)
	switch {
	case !isLocked:
		if c.hasLaterCandidate(offset) {
			return false
		}
		c.rewindUsedUntil = now
	case offset.high < holdover.low:
		usedUntil := max(c.rewindUsedUntil, now).Add((holdover.low - offset.high) * rewindRatio)
		if usedUntil.Sub(now) > radio.HandoverBudget*rewindRatio {
			return false
		}
		c.rewindUsedUntil = usedUntil
	case offset.low <= holdover.high:
		offset = interval{max(offset.low, holdover.low), min(offset.high, holdover.high)}
	}
	c.confirmed, c.hasSample = sample{offset, now}, true
	return true
}

// hasLaterCandidate reports whether another beacon suggests that offset came
// from a replay.
func (c *clock) hasLaterCandidate(offset interval) bool {
	for index := range c.candidates {
		if slot := &c.candidates[index]; slot.isUsed && slot.offset.low > offset.high+radio.HandoverBudget {
			return true
		}
	}
	return false
}
