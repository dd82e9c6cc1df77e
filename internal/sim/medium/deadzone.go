package medium

import (
	"math"
	"math/rand/v2"

	"github.com/serinth-live/serinth/internal/venue"
)

// DeadZone is a vertical cylinder in which every link, in both directions, has an additional loss.
type DeadZone struct {
	// X, Y and Radius are in metres.
	X, Y, Radius float64
	// Loss is the probability of losing a packet that the link would otherwise deliver.
	Loss   float64
	Active Interval
}

// Contains reports whether seat is inside z.
func (z DeadZone) Contains(seat *venue.Seat) bool {
	return math.Hypot(venue.ToMeters(seat.X)-z.X, venue.ToMeters(seat.Y)-z.Y) <= z.Radius
}

type cellDeadZone struct {
	active Interval
	inside Mask
	// threshold is the loss probability in units of 2⁻³².
	threshold uint64
}

// AddDeadZone applies zone to later calls whose times lie in its interval.
func (m *Medium) AddDeadZone(zone DeadZone) {
	for index := range m.cells {
		c := &m.cells[index]
		local := cellDeadZone{active: zone.Active, threshold: uint64(zone.Loss * (1 << 32))}
		for offset, seat := range c.seats {
			if zone.Contains(&m.venue.Seats[seat]) {
				local.inside.Add(offset)
			}
		}
		if !local.inside.IsEmpty() {
			c.deadZones = append(c.deadZones, local)
		}
	}
}

// filter returns the receivers of a packet at time at that z does not block.
func (z *cellDeadZone) filter(random *rand.PCG, at int64, receivers Mask) Mask {
	if !z.active.Contains(at) {
		return receivers
	}
	for offset := range receivers.Intersect(z.inside).All() {
		if random.Uint64()>>32 < z.threshold {
			receivers.Remove(offset)
		}
	}
	return receivers
}

// isBlocked reports whether a dead zone blocks one copy of a report from the band at offset.
func (c *cell) isBlocked(random *rand.PCG, offset int, at int64) bool {
	var sender Mask
	sender.Add(offset)
	for index := range c.deadZones {
		sender = c.deadZones[index].filter(random, at, sender)
	}
	return sender.IsEmpty()
}
