package venue

import (
	"cmp"
	"slices"
)

// maxExampleCount bounds the seats that a Finding lists.
const maxExampleCount = 20

// Report summarises a valid venue, with what may be wrong in the room.
type Report struct {
	SeatCount    int        `json:"seat_count"`
	SectionCount int        `json:"section_count"`
	BoundsM      [4]float64 `json:"bounds_m" doc:"min_x, min_y, max_x, max_y"`
	UnboundCount int        `json:"unbound_seat_count" doc:"Seats to which the file gives no band."`
	// DuplicatePositions are the seats at the same position as an earlier one.
	DuplicatePositions Finding   `json:"duplicate_positions"`
	Coverage           *Coverage `json:"coverage,omitempty" doc:"Absent without gateways."`
}

// Finding is a number of seats with the first few of them.
type Finding struct {
	SeatCount int         `json:"seat_count"`
	Examples  []SeatLabel `json:"examples"`
}

// SeatLabel identifies a seat to a person.
type SeatLabel struct {
	Section string `json:"section"`
	Row     string `json:"row"`
	Seat    string `json:"seat"`
}

// Coverage predicts how well the gateways reach the seats. A gateway covers a seat if their link loses
// at most maxCoveringLoss of its packets beyond the base loss.
type Coverage struct {
	GatewayCount        int     `json:"gateway_count"`
	CoveredShare        float64 `json:"covered_share" doc:"Share of the seats that at least two gateways cover."`
	MinGatewaysPerSeat  int     `json:"min_gateways_per_seat"`
	MeanGatewaysPerSeat float64 `json:"mean_gateways_per_seat"`
	Uncovered           Finding `json:"uncovered" doc:"Seats that no gateway covers."`
	SingleGateway       Finding `json:"single_gateway" doc:"Seats that exactly one gateway covers."`
	NearestSeatCounts   []int   `json:"nearest_seat_counts" doc:"For each gateway, the number of seats to which it is the nearest."`
}

const maxCoveringLoss = 0.5

func (f *Finding) addSeat(v *Venue, seat *Seat) {
	if f.SeatCount++; len(f.Examples) < maxExampleCount {
		f.Examples = append(f.Examples, SeatLabel{v.Sections[seat.Section], seat.Row, seat.Seat})
	}
}

func newFinding() Finding { return Finding{Examples: []SeatLabel{}} }

// NewReport checks v, and its coverage under model.
func NewReport(v *Venue, model RadioModel) Report {
	report := Report{SeatCount: len(v.Seats), SectionCount: len(v.Sections), BoundsM: v.GetBounds().GetMeters(), DuplicatePositions: newFinding()}
	isOccupied := make(map[[3]int32]bool, len(v.Seats))
	for i := range v.Seats {
		seat := &v.Seats[i]
		position := [3]int32{seat.X, seat.Y, seat.Z}
		if isOccupied[position] {
			report.DuplicatePositions.addSeat(v, seat)
		}
		isOccupied[position] = true
		if seat.BandID == 0 {
			report.UnboundCount++
		}
	}
	if len(v.Gateways) > 0 {
		report.Coverage = predictCoverage(v, model)
	}
	return report
}

func predictCoverage(v *Venue, model RadioModel) *Coverage {
	coverage := &Coverage{
		GatewayCount: len(v.Gateways), MinGatewaysPerSeat: len(v.Gateways), NearestSeatCounts: make([]int, len(v.Gateways)),
		Uncovered: newFinding(), SingleGateway: newFinding(),
	}
	radiusM := model.RangeM * (FullSignalShare + (1-FullSignalShare)*maxCoveringLoss)
	index := newGatewayIndex(v.Gateways)
	linkCount := 0
	for i := range v.Seats {
		seat := &v.Seats[i]
		count, nearest := index.search(seat, radiusM)
		coverage.NearestSeatCounts[nearest]++
		coverage.MinGatewaysPerSeat = min(coverage.MinGatewaysPerSeat, count)
		linkCount += count
		switch count {
		case 0:
			coverage.Uncovered.addSeat(v, seat)
		case 1:
			coverage.SingleGateway.addSeat(v, seat)
		}
	}
	coverage.MeanGatewaysPerSeat = float64(linkCount) / float64(len(v.Seats))
	coverage.CoveredShare = 1 - float64(coverage.Uncovered.SeatCount+coverage.SingleGateway.SeatCount)/float64(len(v.Seats))
	return coverage
}

// gatewayIndex orders gateways by x, so that a search visits only a strip of the venue.
type gatewayIndex struct {
	gateways []Gateway
	order    []int
}

func newGatewayIndex(gateways []Gateway) gatewayIndex {
	order := make([]int, len(gateways))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(gateways[a].X, gateways[b].X) })
	return gatewayIndex{gateways, order}
}

// search returns the number of gateways within radiusM of seat, and the index of the nearest at any distance.
func (g gatewayIndex) search(seat *Seat, radiusM float64) (count, nearest int) {
	start, _ := slices.BinarySearchFunc(g.order, seat.X, func(i int, x int32) int { return cmp.Compare(g.gateways[i].X, x) })
	nearest = g.order[min(start, len(g.order)-1)]
	nearestM := GetDistance(seat, &g.gateways[nearest])
	for _, scan := range [2]struct{ first, step int }{{start, 1}, {start - 1, -1}} {
		for i := scan.first; i >= 0 && i < len(g.order); i += scan.step {
			gateway := &g.gateways[g.order[i]]
			if ToMeters(max(gateway.X-seat.X, seat.X-gateway.X)) > max(radiusM, nearestM) {
				break
			}
			distanceM := GetDistance(seat, gateway)
			if distanceM <= radiusM {
				count++
			}
			if distanceM < nearestM {
				nearest, nearestM = g.order[i], distanceM
			}
		}
	}
	return count, nearest
}
