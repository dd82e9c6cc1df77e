package feed

import (
	"math"
	"time"

	"github.com/serinth-live/serinth/internal/venueclock"
)

const (
	// deliveryTime is allowed for the other hubs to learn of a revision, render its first frame and
	// deliver it. A frame that reached only some gateways before its hand-off would tear the picture.
	deliveryTime = 12 * time.Millisecond
	// lateDeliveryTime applies to a revision that has missed its start frame anyway. The cause is
	// usually a fault, during which hubs are further apart and some gateways have only one feed.
	lateDeliveryTime = 50 * time.Millisecond
)

// onset is the first frame that a hub sends, given its newest revision.
//
// It matters for a cue that commits too late for its start frame. Hubs apply the cue a few
// milliseconds apart, so on their own they would sometimes choose different frames. Instead each
// announces its choice to the others, and all use the earliest.
type onset struct {
	Epoch, Revision, Frame uint32
}

// scheduledProgram is a program and its onset. For earlier frames, gateways keep what they have.
type scheduledProgram struct {
	*Program
	onset onset
}

// onsetTracker chooses the onset of a hub's program. It performs no I/O and reads no clock.
type onsetTracker struct {
	current scheduledProgram
	// announced is the earliest onset of the newest revision that another hub has announced.
	announced onset
}

func (t *onsetTracker) setProgram(program *Program, now venueclock.Reading) {
	previous := t.current
	if t.current = (scheduledProgram{Program: program}); program == nil || !now.IsSynchronized {
		return
	}
	frame := GetHandoffFrame(now.Time.Add(deliveryTime)) + 1
	switch {
	case previous.Program == nil:
	case previous.Picture.GetRevision(frame-1) != program.Picture.GetRevision(frame-1):
		frame = GetHandoffFrame(now.Time.Add(lateDeliveryTime)) + 1
	default: // The change is in time, and the previous program's first frames may still be on their way.
		frame = max(previous.onset.Frame, frame-1)
	}
	t.current.onset = onset{now.Epoch, program.Picture.GetRevision(math.MaxUint32), frame}
	t.current.onset.takeEarlier(t.announced)
}

// addAnnouncement reports whether announced moved the current onset.
func (t *onsetTracker) addAnnouncement(announced onset) bool {
	if announced.Epoch > t.announced.Epoch || announced.Epoch == t.announced.Epoch && announced.Revision > t.announced.Revision {
		t.announced = announced
	}
	t.announced.takeEarlier(announced)
	return t.current.onset.takeEarlier(announced)
}

// takeEarlier adopts other, and returns true, if that is an earlier onset of the same revision.
func (o *onset) takeEarlier(other onset) bool {
	isEarlier := other.Epoch == o.Epoch && other.Revision == o.Revision && other.Frame < o.Frame
	if isEarlier {
		*o = other
	}
	return isEarlier
}
