package plan

import (
	"math"
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

const (
	// sampleCount is the number of seats that stand for a tile.
	sampleCount = 6
	// minPlanningLoss keeps a model without loss from producing a plan without redundancy.
	minPlanningLoss = 0.02
	// downAvailability is the share of its packets that a gateway that is down is assumed to send.
	downAvailability = 0.05
	// maxLinkCount bounds the gateways considered for one tile, and with it the time and memory of a search.
	maxLinkCount = 48
	// outageWeight weighs a miss during the worst gateway's outage against a miss without one. It is
	// below 1 so that a tile's first transmission is worth more than another tile's second.
	outageWeight = 0.25
	// minCost is the cost at which a tile gets no further transmission: about one miss for each
	// seat in 4 days.
	minCost = 1e-7
)

// samples holds one value for each sampled seat of a tile.
type samples [sampleCount]float64

// link is the path from one gateway to one tile.
type link struct {
	gateway int32
	loss    samples
}

// tileCoverage is what the planner knows about one tile.
type tileCoverage struct {
	links []link
	// missWeight is 0 for a seat that no gateway reaches, and outageWeight is 0 for a seat that only
	// one does. No plan changes those terms, and as constants they would mask the ones it can change.
	missWeight, outageWeight samples
}

// surveyTiles finds the gateways in range of each tile.
func surveyTiles(input Input) []tileCoverage {
	gateways := input.Venue.Gateways
	availabilities := slices.Repeat([]float64{1}, len(gateways))
	for _, gateway := range input.DownGateways {
		availabilities[gateway] = downAvailability
	}
	tiles := make([]tileCoverage, len(input.Tiling.Tiles))
	for index, seats := range input.Tiling.Tiles {
		tile := &tiles[index]
		sampledSeats, radiusM := sampleSeats(input.Venue, seats)
		for gateway := range gateways {
			if venue.GetDistance(sampledSeats[0], &gateways[gateway]) >= input.Model.RangeM+radiusM {
				continue
			}
			l := link{gateway: int32(gateway)}
			for i, seat := range sampledSeats {
				loss := max(minPlanningLoss, input.Model.GetLoss(venue.GetDistance(seat, &gateways[gateway])))
				l.loss[i] = 1 - (1-loss)*availabilities[gateway]
			}
			if slices.Min(l.loss[:]) < 1 {
				tile.links = append(tile.links, l)
			}
		}
		tile.limitLinks(index)
		tile.setWeights()
	}
	return tiles
}

// sampleSeats picks each seat as far as possible from those already picked, so that outlying seats
// count. It also returns the largest distance from the first sample to a seat of the tile.
func sampleSeats(v *venue.Venue, seats []int32) (sampled [sampleCount]*venue.Seat, radiusM float64) {
	distances := slices.Repeat([]float64{math.Inf(1)}, len(seats))
	next := len(seats) / 2
	for i := range sampled {
		seat := &v.Seats[seats[next]]
		sampled[i] = seat
		origin := venue.Gateway{X: seat.X, Y: seat.Y, Z: seat.Z}
		for j, other := range seats {
			distances[j] = min(distances[j], venue.GetDistance(&v.Seats[other], &origin))
		}
		maxDistance := slices.Max(distances)
		next, radiusM = slices.Index(distances, maxDistance), max(radiusM, maxDistance)
	}
	return sampled, radiusM
}

// limitLinks keeps the best links. Ties fall differently for each tile, so that every gateway keeps some tiles.
func (t *tileCoverage) limitLinks(tileIndex int) {
	if len(t.links) <= maxLinkCount {
		return
	}
	first := tileIndex * maxLinkCount % len(t.links)
	links := slices.Concat(t.links[first:], t.links[:first])
	slices.SortStableFunc(links, func(a, b link) int { return slices.Compare(a.loss[:], b.loss[:]) })
	t.links = slices.Clone(links[:maxLinkCount])
}

func (t *tileCoverage) setWeights() {
	for i := range sampleCount {
		gatewayCount := 0
		for _, l := range t.links {
			if l.loss[i] < 1 {
				gatewayCount++
			}
		}
		if gatewayCount > 0 {
			t.missWeight[i] = 1.0 / sampleCount
		}
		if gatewayCount > 1 {
			t.outageWeight[i] = outageWeight / sampleCount
		}
	}
}

func (t *tileCoverage) findLink(gateway int32) int {
	for i := range t.links {
		if t.links[i].gateway == gateway {
			return i
		}
	}
	return -1
}

// getCost returns the tile's expected share of missed frames, given the number of transmissions on
// each link, plus the weighted share while each seat's most useful gateway is down.
func (t *tileCoverage) getCost(counts []uint8) float64 {
	miss, minLinkMiss := samples{1, 1, 1, 1, 1, 1}, samples{1, 1, 1, 1, 1, 1}
	for index, count := range counts {
		if count == 0 {
			continue
		}
		for i, loss := range &t.links[index].loss {
			linkMiss := loss
			for range count - 1 {
				linkMiss *= loss
			}
			miss[i] *= linkMiss
			if linkMiss < minLinkMiss[i] {
				minLinkMiss[i] = linkMiss
			}
		}
	}
	cost := 0.0
	for i := range miss {
		cost += miss[i] * (t.missWeight[i] + t.outageWeight[i]/minLinkMiss[i])
	}
	return max(cost, minCost)
}
