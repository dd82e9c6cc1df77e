package input

import "time"

const (
	// stalenessMargin is how much older its data must be for an input hub to be passed over. It exceeds the
	// period of a source at 25 frames a second, so hubs that both receive it do not alternate.
	stalenessMargin = 50 * time.Millisecond
	// maxGapFrameCount bounds the frames that are chosen at once after a pause, and those by which a
	// hub may lag and still count as running.
	maxGapFrameCount = 3
)

// frameSelector chooses each frame's picture from those of the two input hubs.
type frameSelector struct {
	// newest holds the last picture of the primary and of the standby.
	newest [inputHubCount]*picture
	// nextFrame is the first frame without a choice.
	nextFrame uint32
	// publish is called once for each frame, in order. The picture is nil if none has ever arrived.
	publish func(frame uint32, chosen *picture)
}

// add takes a picture from the input hub of the given rank. One that is too late for its frame serves the next.
func (s *frameSelector) add(rank int, p *picture) {
	if s.newest[rank] != nil && s.newest[rank].frame >= p.frame {
		return
	}
	s.chooseThrough(p.frame - 1)
	s.newest[rank] = p
	primary, standby := s.newest[0], s.newest[1]
	if primary == nil || primary.frame != p.frame {
		return
	}
	isGood := !primary.isPartial && getSampleTime(p.frame).Sub(primary.receivedAt) <= stalenessMargin
	if isGood || standby != nil && standby.frame == p.frame {
		s.chooseThrough(p.frame)
	}
}

// chooseThrough stops waiting for the frames up to last.
func (s *frameSelector) chooseThrough(last uint32) {
	for s.nextFrame = max(s.nextFrame, last-min(last, maxGapFrameCount-1)); s.nextFrame <= last; s.nextFrame++ {
		s.publish(s.nextFrame, s.choose(s.nextFrame))
	}
}

// choose prefers the hub that has kept up, then the primary, unless the other has clearly better data.
func (s *frameSelector) choose(frame uint32) *picture {
	preferred, other := s.newest[0], s.newest[1]
	if preferred == nil || other != nil && other.frame > preferred.frame {
		preferred, other = other, preferred
	}
	if other == nil {
		return preferred
	}
	if isBetter(other, preferred, frame) {
		return other
	}
	return preferred
}

func isBetter(other, preferred *picture, frame uint32) bool {
	now := getSampleTime(frame)
	isOtherCurrent := other.lostAt > now && other.frame+maxGapFrameCount > frame
	switch {
	case preferred.isPartial && !other.isPartial && isOtherCurrent:
		return true // A hub that has just returned must not blank the universes that it has not received yet.
	case other.input != preferred.input:
		return isOtherCurrent && (preferred.lostAt <= now || other.input < preferred.input && !other.isPartial)
	case other.isPartial && !preferred.isPartial && preferred.lostAt > now && preferred.frame == frame:
		return false
	}
	return other.receivedAt.Sub(preferred.receivedAt) > stalenessMargin
}
