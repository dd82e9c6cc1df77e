package venue

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// Shape names a built-in layout.
type Shape string

// The built-in layouts, all centred on (0, 0).
const (
	ShapeBowl      Shape = "bowl"      // A ring of seats from 0.4 to 1.0 of the radius.
	ShapeHorseshoe Shape = "horseshoe" // Three quarters of the bowl, open to the north.
	ShapeField     Shape = "field"     // A square whose side is the diameter.
	// ShapeIrregular is a lopsided area whose busiest gateway is nearest to 30 times as many seats as its idlest.
	ShapeIrregular Shape = "irregular"
)

const (
	innerRadiusShare   = 0.4
	gatewayRadiusShare = 0.7
	seatsPerSection    = 500
)

// Layout is the input of Generate.
type Layout struct {
	Shape        Shape
	DiameterM    float64
	SeatCount    int
	GatewayCount int
	Seed         uint64 // Selects the band serials.
}

// ArenaLayout is the default venue.
var ArenaLayout = Layout{Shape: ShapeBowl, DiameterM: 300, SeatCount: 62_000, GatewayCount: 40, Seed: 1}

// Validate checks that every field is in range. Errors name the keys of a scenario file.
func (l Layout) Validate() error {
	const maxDiameterM = MaxCoordinate / MillimetersPerMeter
	switch {
	case !slices.Contains([]Shape{ShapeBowl, ShapeHorseshoe, ShapeField, ShapeIrregular}, l.Shape):
		return fmt.Errorf("layout is %q, expected bowl, horseshoe, field or irregular", l.Shape)
	case !(l.DiameterM >= 1 && l.DiameterM <= maxDiameterM):
		return fmt.Errorf("diameter_m is %v, expected 1 to %d", l.DiameterM, maxDiameterM)
	case l.SeatCount < 1 || l.SeatCount > MaxSeatCount:
		return fmt.Errorf("band_count is %d, expected 1 to %d", l.SeatCount, MaxSeatCount)
	case l.GatewayCount < 1 || l.GatewayCount > MaxGatewayCount:
		return fmt.Errorf("gateway_count is %d, expected 1 to %d", l.GatewayCount, MaxGatewayCount)
	}
	return nil
}

// Generate builds a venue with sections of about 500 seats, each seat with a unique pseudo-random
// band serial. The regular layouts name sections by tier and position: 101, 102, ... 201.
func Generate(layout Layout) (*Venue, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	v := &Venue{Seats: make([]Seat, 0, layout.SeatCount)}
	if layout.Shape == ShapeIrregular {
		addIrregularLayout(v, layout)
	} else {
		surface := newSurface(layout)
		addSeats(v, surface, layout.SeatCount)
		addGateways(v, surface, layout)
	}
	for i := range v.Seats {
		v.Seats[i].BandID = generateSerial(layout.Seed, i)
	}
	return v, nil
}

// surface maps the unit square onto a layout. Depth 0 is the first row and depth 1 the last; a row
// runs from lateral position 0 to 1. The middle of the bowl's depth is gatewayRadiusShare.
type surface struct {
	depthM       float64
	getRowLength func(depth float64) float64
	getPosition  func(depth, lateral float64) (xM, yM float64)
}

func newSurface(layout Layout) surface {
	diameter := layout.DiameterM
	if layout.Shape == ShapeField {
		return surface{
			depthM:       diameter,
			getRowLength: func(float64) float64 { return diameter },
			getPosition: func(depth, lateral float64) (float64, float64) {
				return (lateral - 0.5) * diameter, (0.5 - depth) * diameter
			},
		}
	}
	startAngle, arc := 0.0, 2*math.Pi
	if layout.Shape == ShapeHorseshoe {
		startAngle, arc = 0.75*math.Pi, 1.5*math.Pi
	}
	depthM := 2 * (gatewayRadiusShare - innerRadiusShare) * diameter / 2
	getRadius := func(depth float64) float64 { return innerRadiusShare*diameter/2 + depth*depthM }
	return surface{
		depthM:       depthM,
		getRowLength: func(depth float64) float64 { return arc * getRadius(depth) },
		getPosition: func(depth, lateral float64) (float64, float64) {
			sine, cosine := math.Sincos(startAngle + lateral*arc)
			return getRadius(depth) * cosine, getRadius(depth) * sine
		},
	}
}

func roundToCount(value float64) int { return max(1, int(math.Round(value))) }

// getCellCenter returns the centre of cell index when the unit interval has count cells.
func getCellCenter(index, count int) float64 { return (float64(index) + 0.5) / float64(count) }

// divideIntoRows distributes itemCount items over rowCount rows in proportion to the rows' lengths.
func (s surface) divideIntoRows(itemCount, rowCount int) []int {
	totalLength := s.getRowLength(0.5) * float64(rowCount) // Length is linear in depth.
	counts := make([]int, rowCount)
	length, assignedCount := 0.0, 0
	for row := range counts {
		length += s.getRowLength(getCellCenter(row, rowCount))
		counts[row] = int(math.Round(float64(itemCount)*length/totalLength)) - assignedCount
		assignedCount += counts[row]
	}
	return counts
}

// listNumberLabels returns "1" to count, for seats to share.
func listNumberLabels(count int) []string {
	labels := make([]string, count)
	for i := range labels {
		labels[i] = strconv.Itoa(i + 1)
	}
	return labels
}

func addSeats(v *Venue, s surface, seatCount int) {
	spacing := math.Sqrt(s.depthM * s.getRowLength(0.5) / float64(seatCount))
	rowSizes := s.divideIntoRows(seatCount, roundToCount(s.depthM/spacing))
	rowCount := len(rowSizes)
	tierCount := roundToCount(float64(rowCount) / math.Sqrt(seatsPerSection))
	labels := listNumberLabels(max(rowCount, slices.Max(rowSizes)))
	// A tier has about one section for each 22 seats of a row, so this many digits suffice.
	digitCount := max(2, len(strconv.Itoa(slices.Max(rowSizes)/15)))
	for tier := range tierCount {
		firstRow, endRow := tier*rowCount/tierCount, (tier+1)*rowCount/tierCount
		tierSize := 0
		for _, size := range rowSizes[firstRow:endRow] {
			tierSize += size
		}
		blockCount := roundToCount(float64(tierSize) / seatsPerSection)
		for block := range blockCount {
			for row := firstRow; row < endRow; row++ {
				size := rowSizes[row]
				first, end := block*size/blockCount, (block+1)*size/blockCount
				for i := first; i < end; i++ {
					x, y := s.getPosition(getCellCenter(row, rowCount), getCellCenter(i, size))
					v.Seats = append(v.Seats, Seat{
						Section: int32(len(v.Sections)), Row: labels[row-firstRow], Seat: labels[i-first],
						X: ToMillimeters(x), Y: ToMillimeters(y),
					})
				}
			}
			v.Sections = append(v.Sections, fmt.Sprintf("%d%0*d", tier+1, digitCount, block+1))
		}
	}
}

func addGateways(v *Venue, s surface, layout Layout) {
	rowCount := 1
	if layout.Shape == ShapeField {
		rowCount = roundToCount(math.Sqrt(float64(layout.GatewayCount)))
	}
	for row, size := range s.divideIntoRows(layout.GatewayCount, rowCount) {
		for i := range size {
			x, y := s.getPosition(getCellCenter(row, rowCount), getCellCenter(i, size))
			v.Gateways = append(v.Gateways, Gateway{ID: strconv.Itoa(len(v.Gateways)), X: ToMillimeters(x), Y: ToMillimeters(y)})
		}
	}
}

// generateSerial returns the band serial of a seat. Each step is a bijection of the 32-bit integers
// that maps only 0 to 0, so serials are unique and never 0.
func generateSerial(seed uint64, seatIndex int) uint32 {
	multiplier := uint32(cmp.Or(seed, 1)*0x9e3779b97f4a7c15>>32) | 1
	serial := uint32(seatIndex+1) * multiplier
	serial = (serial ^ serial>>16) * 0x85ebca6b
	serial = (serial ^ serial>>13) * 0xc2b2ae35
	return serial ^ serial>>16
}
