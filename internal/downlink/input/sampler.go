package input

import (
	"slices"
	"time"
)

// lossAnnouncement is how long pictures are still relayed after their source is lost, so that every
// hub learns of a termination.
const lossAnnouncement = time.Second

// flashLimiter reports whether rgb, three bytes for each seat, may be shown at frame.
type flashLimiter func(frame uint32, rgb []byte) bool

// sampler resamples an input hub's canvases onto frame numbers.
type sampler struct {
	// admitted is the last picture that the flash limiter let through.
	admitted *picture
	// snapshots holds an immutable copy of each canvas, and seatColors its mapping to seats.
	snapshots, seatColors [maxInputCount][]byte
}

// samplePicture returns the picture of frame, from the first canvas whose source is not lost, or else the one
// that was lost last. It returns nil if there is nothing new to tell the other hubs.
func (s *sampler) samplePicture(frame uint32, canvases []*canvas, seatMaps []seatMap, admit flashLimiter) *picture {
	now, chosen := getSampleTime(frame), -1
	for index, c := range canvases {
		if len(c.pixels) > 0 && c.receivedAt != 0 && !c.isStarting(now) && (chosen < 0 || canvases[chosen].lostAt <= now && c.lostAt > canvases[chosen].lostAt) {
			chosen = index
		}
	}
	if chosen < 0 || now.Sub(canvases[chosen].lostAt) > lossAnnouncement {
		return nil
	}
	c := canvases[chosen]
	if isNew := c.isChanged && !c.isTorn(now); isNew && !slices.Equal(c.pixels, s.snapshots[chosen]) || s.snapshots[chosen] == nil {
		s.snapshots[chosen] = slices.Clone(c.pixels)
		s.seatColors[chosen] = seatMaps[chosen].mapCanvas(s.snapshots[chosen])
	}
	c.isChanged = c.isChanged && c.isTorn(now)
	p := &picture{frame: frame, input: uint8(chosen), receivedAt: c.receivedAt, lostAt: c.lostAt, isPartial: now < c.completeAt, pixels: s.snapshots[chosen]}
	if admit(frame, s.seatColors[chosen]) {
		s.admitted = p
	} else if s.admitted != nil {
		p.input, p.pixels = s.admitted.input, s.admitted.pixels
	} else {
		return nil
	}
	return p
}
