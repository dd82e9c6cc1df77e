package venue

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// irregularLoadRatio is the number of seats nearest to the busiest gateway, over that of the idlest.
const irregularLoadRatio = 30

// addIrregularLayout spreads the gateways evenly over a lopsided area, and then fills the
// surroundings of each with its own number of seats.
func addIrregularLayout(v *Venue, layout Layout) {
	const goldenAngle = 2.399963229728653
	radiusM := 0.75 * layout.DiameterM / 2
	spacingM := radiusM * math.Sqrt(math.Pi/float64(layout.GatewayCount))
	for i := range layout.GatewayCount {
		angle := float64(i) * goldenAngle
		distanceM := radiusM * math.Sqrt(getCellCenter(i, layout.GatewayCount)) * (1 + 0.16*math.Sin(2*angle+1) + 0.1*math.Sin(3*angle))
		v.Gateways = append(v.Gateways, Gateway{
			ID: strconv.Itoa(i), X: ToMillimeters(distanceM * math.Cos(angle)), Y: ToMillimeters(distanceM * math.Sin(angle)),
		})
	}
	for gateway, seatCount := range distributeSeats(v.Gateways, layout.SeatCount, spacingM) {
		seats := fillCell(v.Gateways, gateway, seatCount, spacingM)
		blockCount := roundToCount(float64(seatCount) / seatsPerSection)
		for block := range min(blockCount, seatCount) {
			for _, seat := range seats[block*seatCount/blockCount : (block+1)*seatCount/blockCount] {
				seat.Section = int32(len(v.Sections))
				v.Seats = append(v.Seats, seat)
			}
			v.Sections = append(v.Sections, "G"+v.Gateways[gateway].ID+"-"+strconv.Itoa(block+1))
		}
	}
}

// distributeSeats returns each gateway's number of seats. The numbers form a geometric series, in the
// order of a smooth field, so that busy gateways are neighbours as they are in front of a stage.
func distributeSeats(gateways []Gateway, seatCount int, spacingM float64) []int {
	getField := func(gateway int) float64 {
		x, y := ToMeters(gateways[gateway].X)/spacingM, ToMeters(gateways[gateway].Y)/spacingM
		return math.Sin(1.3*x+0.4*y+0.5) + math.Sin(1.2*y-0.5*x+2)
	}
	order := make([]int, len(gateways))
	weights, totalWeight := make([]float64, len(gateways)), 0.0
	for i := range order {
		order[i] = i
		// The 2% keeps the ratio above irregularLoadRatio after rounding.
		weights[i] = math.Pow(1.02*irregularLoadRatio, float64(i)/float64(max(1, len(gateways)-1)))
		totalWeight += weights[i]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getField(a), getField(b)) })
	counts := make([]int, len(gateways))
	weight, assignedCount := 0.0, 0
	for rank, gateway := range order {
		weight += weights[rank]
		counts[gateway] = int(math.Round(float64(seatCount)*weight/totalWeight)) - assignedCount
		assignedCount += counts[gateway]
	}
	return counts
}

// fillCell returns seatCount seats in rows, all with the given gateway as their nearest.
func fillCell(gateways []Gateway, gateway, seatCount int, spacingM float64) []Seat {
	center, radiusM := &gateways[gateway], 0.7*spacingM
	neighbors := slices.DeleteFunc(slices.Clone(gateways), func(other Gateway) bool {
		return GetDistance(&Seat{X: center.X, Y: center.Y}, &other) > 2*radiusM
	})
	sine, cosine := math.Sincos(float64(gateway)) // Each cell's rows have their own direction.
	var seats []Seat
	for pitchM := spacingM / math.Sqrt(float64(max(1, seatCount))); len(seats) < seatCount; {
		seats = seats[:0]
		half := int(radiusM / pitchM)
		labels := listNumberLabels(2*half + 1)
		for row := -half; row <= half; row++ {
			for column := -half; column <= half; column++ {
				along, across := float64(column)*pitchM, float64(row)*pitchM
				seat := Seat{
					Row: labels[row+half], Seat: labels[column+half],
					X: center.X + ToMillimeters(along*cosine-across*sine), Y: center.Y + ToMillimeters(along*sine+across*cosine),
				}
				distanceM := GetDistance(&seat, center)
				if distanceM <= radiusM && !slices.ContainsFunc(neighbors, func(other Gateway) bool { return GetDistance(&seat, &other) < distanceM }) {
					seats = append(seats, seat)
				}
			}
		}
		pitchM *= 0.99 * math.Sqrt(float64(len(seats))/float64(seatCount))
	}
	return seats[:seatCount]
}
