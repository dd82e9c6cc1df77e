package render

import (
	"math"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

// axis indexes a seat's coordinates. Each runs from 0 to 65535 over the venue.
type axis int

const (
	axisEast          axis = iota // From the westernmost seat.
	axisSouth                     // From the northernmost seat.
	axisAngle                     // Clockwise from north, about the centre.
	axisInward                    // From the seat farthest from the centre to the nearest.
	axisStageDistance             // From the seat nearest to the stage to the farthest.
	axisCount
)

const (
	coordinateBits = 16
	fullTurn       = 1 << coordinateBits
)

type seatGeometry struct {
	coordinates [axisCount]uint16
	section     uint16
}

// geometry is a venue reduced to what effects need.
type geometry struct {
	venue          *venue.Venue
	seats          []seatGeometry
	sectionIndexes map[string]int
	top, unrolled  projection
	hasEmptyCenter bool
}

// projection lays a rectangular picture on the seats.
type projection struct {
	horizontal, vertical axis  // To the right, and downward.
	width, height        int64 // In millimetres, at least 1.
}

// interval accumulates the range of a set of values.
type interval struct{ minimum, maximum int64 }

func (r *interval) extend(value int64) {
	r.minimum, r.maximum = min(r.minimum, value), max(r.maximum, value)
}

func (r interval) getLength() int64 { return r.maximum - r.minimum + 1 }

func (r interval) normalize(value int64) uint16 {
	return uint16((value - r.minimum) << coordinateBits / r.getLength())
}

func newGeometry(v *venue.Venue) *geometry {
	bounds, stage := v.GetBounds(), v.GetStage()
	center := bounds.GetCenter()
	east := interval{int64(bounds.MinX), int64(bounds.MaxX)}
	south := interval{-int64(bounds.MaxY), -int64(bounds.MinY)}
	radius, stageDistance := interval{math.MaxInt64, 0}, interval{math.MaxInt64, 0}
	for i := range v.Seats {
		radius.extend(getDistance(&v.Seats[i], center))
		stageDistance.extend(getDistance(&v.Seats[i], stage))
	}
	g := &geometry{
		venue:          v,
		seats:          make([]seatGeometry, len(v.Seats)),
		sectionIndexes: make(map[string]int, len(v.Sections)),
		top:            projection{axisEast, axisSouth, east.getLength(), south.getLength()},
		// The circumference at the middle radius, with 22/7 for pi.
		unrolled:       projection{axisAngle, axisInward, 1 + (radius.minimum+radius.maximum)*22/7, radius.getLength()},
		hasEmptyCenter: 8*radius.minimum > radius.maximum,
	}
	for i, name := range v.Sections {
		g.sectionIndexes[name] = i
	}
	for i := range v.Seats {
		seat := &v.Seats[i]
		g.seats[i] = seatGeometry{section: uint16(seat.Section), coordinates: [axisCount]uint16{
			axisEast:          east.normalize(int64(seat.X)),
			axisSouth:         south.normalize(-int64(seat.Y)),
			axisAngle:         getBearing(int64(seat.X-center.X), int64(seat.Y-center.Y)),
			axisInward:        ^radius.normalize(getDistance(seat, center)),
			axisStageDistance: stageDistance.normalize(getDistance(seat, stage)),
		}}
	}
	return g
}

// getDistance is reproducible, because IEEE 754 specifies the conversion and the square root exactly.
func getDistance(seat *venue.Seat, point venue.Point) int64 {
	dx, dy := int64(seat.X-point.X), int64(seat.Y-point.Y)
	return int64(math.Sqrt(float64(dx*dx + dy*dy)))
}

// getBearing returns the angle of an offset clockwise from north, in 1/65536 turn. math.Atan2 is not
// reproducible across processors, so this uses atan(t) = t*pi/4 + t*(1-t)*(0.2447 + 0.0663*t) on the
// first octant, which is within 0.1 degree.
func getBearing(east, north int64) uint16 {
	absoluteEast, absoluteNorth := max(east, -east), max(north, -north)
	const one = 1 << coordinateBits
	t := min(absoluteEast, absoluteNorth) * one / max(absoluteEast, absoluteNorth, 1)
	angle := (t*(fullTurn/8) + t*(one-t)/one*(2552+692*t/one)) / one
	if absoluteEast > absoluteNorth {
		angle = fullTurn/4 - angle
	}
	if north < 0 {
		angle = fullTurn/2 - angle
	}
	if east < 0 {
		angle = fullTurn - angle
	}
	return uint16(angle)
}

// getProjection resolves a mapping parameter.
func (g *geometry) getProjection(mapping show.Mapping) projection {
	if mapping == show.MappingUnrolled || mapping == "" && g.hasEmptyCenter {
		return g.unrolled
	}
	return g.top
}

// getMotion resolves a direction parameter to an axis, and whether the motion is toward its lower values.
func (g *geometry) getMotion(direction show.Direction) (along axis, isReversed bool) {
	switch direction {
	case show.DirectionClockwise, show.DirectionCounterclockwise:
		return axisAngle, direction == show.DirectionCounterclockwise
	case show.DirectionOutward, show.DirectionInward:
		return axisStageDistance, direction == show.DirectionInward
	case show.DirectionEast, show.DirectionWest:
		return axisEast, direction == show.DirectionWest
	case show.DirectionSouth, show.DirectionNorth:
		return axisSouth, direction == show.DirectionNorth
	}
	return g.getProjection("").horizontal, false
}

// buildMask returns nil for no names. It ignores a name that a later venue import removed.
func (g *geometry) buildMask(sections []string) []bool {
	if len(sections) == 0 {
		return nil
	}
	mask := make([]bool, len(g.sectionIndexes))
	for _, name := range sections {
		if index, exists := g.sectionIndexes[name]; exists {
			mask[index] = true
		}
	}
	return mask
}

// appendSections appends the sections of seats, without consecutive repetitions.
func (g *geometry) appendSections(sections []uint16, seats []int32) []uint16 {
	for i, seat := range seats {
		if section := g.seats[seat].section; i == 0 || section != sections[len(sections)-1] {
			sections = append(sections, section)
		}
	}
	return sections
}
