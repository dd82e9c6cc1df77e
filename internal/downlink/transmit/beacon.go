package transmit

import (
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// findBeaconTime returns the start of the gateway's beacon in the frame that is being handed off, if
// that frame has one of its turns. The beacon starts a quarter into its slot, which is over twice as
// long as it, so that small clock differences do not make it overlap a tile.
func (b *buffer) findBeaconTime(now venueclock.Reading) (radio.LocalTime, bool) {
	frame, grid := feed.GetHandoffFrame(now.Time), b.schedule.Grid
	slot, hasTurn := grid.FindBeaconSlot(frame, b.schedule.Turns)
	if !hasTurn {
		return 0, false
	}
	at := now.ToLocal(getWindowStart(frame).Add(grid.GetSlotOffset(slot) + grid.GetSlotOffset(1)/4))
	return at, at.Sub(now.Local) >= minRadioLead
}

// setBoundaries lists the revision of the frame that is being handed off and each later rise.
func (b *buffer) setBoundaries(beacon *radio.Beacon, now venueclock.Reading) {
	revision := uint32(0)
	beacon.BoundaryCount = 0
	for number := feed.GetHandoffFrame(now.Time); beacon.BoundaryCount < radio.MaxBoundaries; number++ {
		frame := b.getFrame(number)
		if frame == nil {
			return
		}
		if frame.Revision > revision {
			revision = frame.Revision
			beacon.Boundaries[beacon.BoundaryCount] = radio.RevisionBoundary{Frame: number, Revision: revision}
			beacon.BoundaryCount++
		}
	}
}
