package check

import (
	"cmp"
	"slices"

	"github.com/serinth-live/serinth/radio"
)

// clockTerm is the time in which one master defined venue time.
type clockTerm struct {
	epoch uint32
	start radio.VenueTime
	// getVenueTime returns the master's true venue time at a reference time.
	getVenueTime func(reference int64) radio.VenueTime
}

// getInstant returns the reference time at which the term's clock reads venueTime.
// Each step shrinks the error by the master's drift, at most 1e-3.
func (t clockTerm) getInstant(venueTime radio.VenueTime, estimate int64) int64 {
	for range 4 {
		estimate += int64(venueTime - t.getVenueTime(estimate))
	}
	return estimate
}

// clockHistory is the known terms, in order.
type clockHistory []clockTerm

func compareTerms(a, b clockTerm) int {
	return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.start, b.start))
}

func (h *clockHistory) add(term clockTerm) {
	if index, exists := slices.BinarySearchFunc(*h, term, compareTerms); !exists {
		*h = slices.Insert(*h, index, term)
	}
}

// frameID identifies a frame across epochs.
type frameID struct{ epoch, number uint32 }

func (f frameID) getKey() uint64 { return uint64(f.epoch)<<32 | uint64(f.number) }

// getPlayInstant returns the reference time of frame's play-at time, or false if its epoch is unknown.
func (h clockHistory) getPlayInstant(frame frameID, estimate int64) (int64, bool) {
	playTime, selected := radio.GetPlayTime(frame.number), -1
	for index, term := range h {
		if term.epoch == frame.epoch && (selected < 0 || term.start <= playTime) {
			selected = index
		}
	}
	if selected < 0 {
		return 0, false
	}
	return h[selected].getInstant(playTime, estimate), true
}

// getNextFrame returns the first frame due after previous, which was due at instant: its successor,
// unless a later epoch has begun by then. The zero frameID precedes every epoch.
func (h clockHistory) getNextFrame(previous frameID, instant int64) (frameID, bool) {
	for _, term := range slices.Backward(h) {
		if term.epoch == previous.epoch {
			break
		}
		if venueTime := term.getVenueTime(instant); venueTime >= term.start {
			return frameID{term.epoch, radio.GetFrameAt(venueTime) + 1}, true
		}
	}
	return frameID{previous.epoch, previous.number + 1}, previous != frameID{}
}
