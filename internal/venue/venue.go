package venue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"
)

// Limits of one venue.
const (
	MaxSeatCount    = 2_000_000
	MaxSectionCount = 20_000
	MaxGatewayCount = 4096
	// MaxCoordinate bounds the absolute value of a coordinate in millimetres (100 km), so that the
	// square of any distance fits in an int64.
	MaxCoordinate = 100_000_000
	// MaxLabelSize bounds a section, row, seat or gateway label, in bytes.
	MaxLabelSize = 128
)

// MillimetersPerMeter converts between the metres of files and the millimetres of coordinates.
const MillimetersPerMeter = 1000

// Seat is one pixel of the crowd.
type Seat struct {
	Row, Seat string
	Section   int32  // Index into Venue.Sections.
	X, Y, Z   int32  // Millimetres.
	BandID    uint32 // The band bound at import, or 0 for none.
}

// Gateway is the position of one radio gateway.
type Gateway struct {
	ID      string
	X, Y, Z int32 // Millimetres.
}

// Point is a position seen from above, in millimetres.
type Point struct {
	X, Y int32
}

// Venue is a seat map and its gateways.
type Venue struct {
	Seats    []Seat
	Sections []string
	Gateways []Gateway
	Stage    *Point // The origin of radial effects; nil means the centre of the bounds.
}

// Bounds is a rectangle that includes its edges, in millimetres.
type Bounds struct {
	MinX, MinY, MaxX, MaxY int32
}

var emptyBounds = Bounds{math.MaxInt32, math.MaxInt32, math.MinInt32, math.MinInt32}

func (b Bounds) extend(x, y int32) Bounds {
	return Bounds{min(b.MinX, x), min(b.MinY, y), max(b.MaxX, x), max(b.MaxY, y)}
}

// GetCenter returns the centre of the rectangle.
func (b Bounds) GetCenter() Point {
	return Point{(b.MinX + b.MaxX) / 2, (b.MinY + b.MaxY) / 2}
}

// GetMeters returns [min_x, min_y, max_x, max_y] in metres.
func (b Bounds) GetMeters() [4]float64 {
	return [4]float64{ToMeters(b.MinX), ToMeters(b.MinY), ToMeters(b.MaxX), ToMeters(b.MaxY)}
}

// ToMeters converts a coordinate to metres.
func ToMeters(millimeters int32) float64 {
	return float64(millimeters) / MillimetersPerMeter
}

// ToMillimeters converts metres to the nearest coordinate. The result must fit in an int32.
func ToMillimeters(meters float64) int32 {
	return int32(math.Round(meters * MillimetersPerMeter))
}

// GetBounds returns the smallest rectangle that contains every seat.
func (v *Venue) GetBounds() Bounds {
	if len(v.Seats) == 0 {
		return Bounds{}
	}
	bounds := emptyBounds
	for i := range v.Seats {
		bounds = bounds.extend(v.Seats[i].X, v.Seats[i].Y)
	}
	return bounds
}

// GetStage returns the position of the stage.
func (v *Venue) GetStage() Point {
	if v.Stage != nil {
		return *v.Stage
	}
	return v.GetBounds().GetCenter()
}

// FindGateway returns the gateway with the given ID, or nil.
func (v *Venue) FindGateway(id string) *Gateway {
	if index := slices.IndexFunc(v.Gateways, func(gateway Gateway) bool { return gateway.ID == id }); index >= 0 {
		return &v.Gateways[index]
	}
	return nil
}

// GetDistance returns the straight-line distance from a seat to a gateway, in metres.
func GetDistance(seat *Seat, gateway *Gateway) float64 {
	dx, dy, dz := int64(seat.X-gateway.X), int64(seat.Y-gateway.Y), int64(seat.Z-gateway.Z)
	return math.Sqrt(float64(dx*dx+dy*dy+dz*dz)) / MillimetersPerMeter
}

// Validate checks the limits and the invariants that other packages rely on: section indexes are
// in range, and section names, gateway IDs and band IDs are unique.
func (v *Venue) Validate() error {
	switch {
	case len(v.Seats) == 0 || len(v.Seats) > MaxSeatCount:
		return fmt.Errorf("seat count is %d, expected 1 to %d", len(v.Seats), MaxSeatCount)
	case len(v.Sections) > MaxSectionCount:
		return fmt.Errorf("section count is %d, expected at most %d", len(v.Sections), MaxSectionCount)
	case len(v.Gateways) > MaxGatewayCount:
		return fmt.Errorf("gateway count is %d, expected at most %d", len(v.Gateways), MaxGatewayCount)
	case v.Stage != nil && !areCoordinatesValid(v.Stage.X, v.Stage.Y):
		return fmt.Errorf("stage: %w", errCoordinateRange)
	}
	gatewayIDs := make([]string, len(v.Gateways))
	for i, gateway := range v.Gateways {
		if !areCoordinatesValid(gateway.X, gateway.Y, gateway.Z) {
			return fmt.Errorf("gateway %q: %w", gateway.ID, errCoordinateRange)
		}
		gatewayIDs[i] = gateway.ID
	}
	return errors.Join(validateNames("section", v.Sections), validateNames("gateway", gatewayIDs), v.validateSeats())
}

var errCoordinateRange = fmt.Errorf("a coordinate is more than %d m from the origin", MaxCoordinate/MillimetersPerMeter)

func areCoordinatesValid(coordinates ...int32) bool {
	for _, coordinate := range coordinates {
		if coordinate < -MaxCoordinate || coordinate > MaxCoordinate {
			return false
		}
	}
	return true
}

func isLabelValid(label string) bool {
	return len(label) <= MaxLabelSize && utf8.ValidString(label)
}

func validateNames(kind string, names []string) error {
	seen := make(map[string]bool, len(names))
	for i, name := range names {
		if name == "" || !isLabelValid(name) {
			return fmt.Errorf("name of %s %d is not 1 to %d bytes of UTF-8", kind, i, MaxLabelSize)
		}
		if seen[name] {
			return fmt.Errorf("%s %q is listed twice", kind, name)
		}
		seen[name] = true
	}
	return nil
}

func (v *Venue) validateSeats() error {
	bandIDs := make(map[uint32]struct{}, len(v.Seats))
	for i := range v.Seats {
		seat := &v.Seats[i]
		_, isDuplicate := bandIDs[seat.BandID]
		switch {
		case seat.Section < 0 || int(seat.Section) >= len(v.Sections):
			return fmt.Errorf("seat %d: section index %d is not below %d", i, seat.Section, len(v.Sections))
		case !areCoordinatesValid(seat.X, seat.Y, seat.Z):
			return fmt.Errorf("seat %d: %w", i, errCoordinateRange)
		case !isLabelValid(seat.Row) || !isLabelValid(seat.Seat):
			return fmt.Errorf("seat %d: a label is not at most %d bytes of UTF-8", i, MaxLabelSize)
		case isDuplicate && seat.BandID != 0:
			return fmt.Errorf("seat %d: band %d is bound to two seats", i, seat.BandID)
		}
		bandIDs[seat.BandID] = struct{}{}
	}
	return nil
}
