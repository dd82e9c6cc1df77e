package feed

import (
	"time"

	"github.com/serinth-live/serinth/internal/venueclock"
)

const (
	// deliveryTime is allowed for announcing an onset, and for rendering and delivering its frame.
	// That takes about 3 ms; the rest covers a stall. A cue has at least 37 ms until its hand-off.
	deliveryTime = 20 * time.Millisecond
	// lateDeliveryTime is added for a revision that has missed its start frame anyway. The cause is
	// usually a fault or an overload, during which every step is slower.
	lateDeliveryTime = 10 * time.Millisecond
	// deliveryTime covers baseSubscriberCount subscribers. Each further one adds subscriberTime, which is
	// twice what encoding and writing its frame takes.
	baseSubscriberCount = 40
	subscriberTime      = 500 * time.Microsecond
)

// getFanOutTime returns the further time that a hub with subscriberCount subscribers needs to send each one frame.
func getFanOutTime(subscriberCount int) time.Duration {
	return time.Duration(max(0, subscriberCount-baseSubscriberCount)) * subscriberTime
}

// onset is the first frame that a hub sends, given its newest revision. It matters for a cue that
// commits too late for its start frame.
type onset struct {
	Epoch, Revision, Frame uint32
}

// scheduledProgram is a program and its onset. For earlier frames, gateways keep what they have.
type scheduledProgram struct {
	*Program
	onset onset
	// fanOutTime lengthens the time allowed for delivery, and the pauses while gateways' buffers refill.
	fanOutTime time.Duration
}

// onsetTracker chooses the onset of a hub's program. It performs no I/O and reads no clock.
type onsetTracker struct {
	current scheduledProgram
	// announced is the earliest onset of the newest revision that another hub has announced.
	announced onset
	// subscriberCount is the number of gateways that the hub feeds.
	subscriberCount int
}

// setProgram allows twice replyTime on top of deliveryTime, so that a hub with a slow link chooses a
// later onset than the others do, and adopts theirs.
func (t *onsetTracker) setProgram(program *Program, now venueclock.Reading, replyTime time.Duration) {
	previous := t.current
	if t.current = (scheduledProgram{Program: program, fanOutTime: getFanOutTime(t.subscriberCount)}); program == nil || !now.IsSynchronized {
		return
	}
	deliveredAt := now.Time.Add(deliveryTime + t.current.fanOutTime + 2*replyTime)
	frame := GetHandoffFrame(deliveredAt) + 1
	switch {
	case previous.Program == nil:
	case previous.Picture.GetRevision(frame-1) != program.Picture.GetRevision(frame-1):
		frame = GetHandoffFrame(deliveredAt.Add(lateDeliveryTime)) + 1
	default: // The change is in time for all frames that it affects.
		frame = previous.onset.Frame
	}
	t.current.onset = onset{now.Epoch, program.getNewestRevision(), frame}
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
