package input

import "time"

const (
	// stalenessMargin is how much older its data must be for an input hub to be passed over. It exceeds the
	// period of a source at 25 frames a second, so hubs that both receive it do not alternate.
	stalenessMargin = 50 * time.Millisecond
	// maxGapFrameCount bounds the frames that are chosen at once after a pause.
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
	if getSampleTime(p.frame).Sub(primary.receivedAt) <= stalenessMargin || standby != nil && standby.frame == p.frame {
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
	isOtherBetter := other.receivedAt.Sub(preferred.receivedAt) > stalenessMargin
	if now := getSampleTime(frame); other.input != preferred.input {
		isOtherBetter = other.lostAt > now && (preferred.lostAt <= now || other.input < preferred.input && other.frame == preferred.frame)
	}
	if isOtherBetter {
		return other
	}
	return preferred
}
