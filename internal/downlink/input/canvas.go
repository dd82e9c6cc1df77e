package input

import (
	"time"

	"github.com/serinth-live/serinth/radio"
)

// firstSyncTimeout is how long a new source's pixels wait for its first synchronisation mark.
// Until that mark, nothing shows whether the source sends any.
const firstSyncTimeout = 50 * time.Millisecond

// canvas is the pixels of one input.
type canvas struct {
	pixels []byte
	// isChanged is set by writers and cleared by the sampler.
	isChanged bool
	// receivedAt is when pixels last arrived, or 0. Without more, the source is lost at lostAt.
	receivedAt, lostAt radio.VenueTime
	// startedAt is when the present source's first pixels arrived.
	startedAt radio.VenueTime
	// Until completeAt some pixels may be missing, because an idle source repeats them only rarely.
	completeAt radio.VenueTime
	// isSynchronized says that the source marks its frames. Datagrams were lost before gapEnd, so such a
	// source's pixels may be of several frames until missingSyncCount more marks have arrived.
	isSynchronized   bool
	gapEnd           radio.VenueTime
	missingSyncCount int
}

// recordArrival notes pixels from a source that repeats all of them within timeout.
func (c *canvas) recordArrival(now radio.VenueTime, timeout time.Duration) {
	if now > c.lostAt {
		c.startedAt, c.completeAt, c.isSynchronized = now, now.Add(timeout), false
	}
	c.receivedAt, c.lostAt = now, now.Add(timeout)
}

func (c *canvas) write(offset int, data []byte) {
	copy(c.pixels[offset:], data)
	c.isChanged = true
}

// recordSync notes the end of a source frame.
func (c *canvas) recordSync(now radio.VenueTime) {
	if c.isSynchronized = true; now > c.gapEnd && c.missingSyncCount > 0 {
		c.missingSyncCount--
	}
}

// recordGap notes that datagrams may have been discarded before now. The first whole frame after that lies between two marks.
func (c *canvas) recordGap(now radio.VenueTime, timeout time.Duration) {
	if c.gapEnd, c.completeAt = now, now.Add(timeout); c.isSynchronized {
		c.missingSyncCount = 2
	}
}

// isStarting reports whether a new source's first frame may still be arriving.
func (c *canvas) isStarting(now radio.VenueTime) bool {
	return !c.isSynchronized && now.Sub(c.startedAt) < firstSyncTimeout
}

// isTorn reports whether the pixels may mix frames of a synchronised source.
func (c *canvas) isTorn(now radio.VenueTime) bool {
	return c.missingSyncCount > 0 && now < c.completeAt
}
