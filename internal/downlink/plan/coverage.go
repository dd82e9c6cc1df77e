package plan

import (
	"math"
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

const (
	// sampleCount is the number of seats that stand for a group.
	sampleCount = 6
	// downAvailability is the share of its packets that a gateway that is down is assumed to send.
	downAvailability = 0.05
	// maxLinkCount bounds the gateways considered for one group, and with it the time and memory of a search.
	maxLinkCount = 48
	// outageWeight weighs a miss during the worst gateway's outage against a miss without one. It is
	// below 1 so that a tile's first transmission is worth more than another tile's second.
	outageWeight = 0.25
	// minCost is the cost at which a group gets no further transmission: about one miss for each
	// seat in 4 days.
	minCost = 1e-7
)

// link is the path from one gateway to one group.
type link struct {
	gateway int32
	levels  [sampleCount]lossLevel
}

// groupCoverage is what the planner knows about one group.
type groupCoverage struct {
	group
	links []link
	// missWeight is 0 for a seat that no gateway reaches, and outageWeight is 0 for a seat that only
	// one does. No plan changes those terms, and as constants they would mask the ones it can change.
	missWeight, outageWeight [sampleCount]float64
}

// surveyGroups finds the gateways in range of each group.
func surveyGroups(input Input, groups []group) []groupCoverage {
	gateways := input.Venue.Gateways
	availabilities := slices.Repeat([]float64{1}, len(gateways))
	for _, gateway := range input.DownGateways {
		availabilities[gateway] = downAvailability
	}
	coverages := make([]groupCoverage, len(groups))
	for index, g := range groups {
		coverage := &coverages[index]
		coverage.group = g
		sampledSeats, radiusM := sampleSeats(input.Venue, slices.Concat(input.Tiling.Tiles[g.firstTile:][:g.size]...))
		for gateway := range gateways {
			if venue.GetDistance(sampledSeats[0], &gateways[gateway]) >= input.Model.RangeM+radiusM {
				continue
			}
			l := link{gateway: int32(gateway)}
			for i, seat := range sampledSeats {
				l.levels[i] = getLossLevel(1 - (1-input.Model.GetLoss(venue.GetDistance(seat, &gateways[gateway])))*availabilities[gateway])
			}
			if slices.Min(l.levels[:]) < totalLoss {
				coverage.links = append(coverage.links, l)
			}
		}
		coverage.limitLinks(index)
		coverage.setWeights()
	}
	return coverages
}

func getSeatDistance(seat, other *venue.Seat) float64 {
	return venue.GetDistance(seat, &venue.Gateway{X: other.X, Y: other.Y, Z: other.Z})
}

// sampleSeats picks each seat as far as possible from those already picked, so that outlying seats
// count. It also returns the largest distance from the first sample to any of seats.
func sampleSeats(v *venue.Venue, seats []int32) (sampled [sampleCount]*venue.Seat, radiusM float64) {
	distances := slices.Repeat([]float64{math.Inf(1)}, len(seats))
	next := len(seats) / 2
	for i := range sampled {
		sampled[i] = &v.Seats[seats[next]]
		for j, other := range seats {
			distances[j] = min(distances[j], getSeatDistance(&v.Seats[other], sampled[i]))
		}
		maxDistance := slices.Max(distances)
		next, radiusM = slices.Index(distances, maxDistance), max(radiusM, maxDistance)
	}
	return sampled, radiusM
}

// limitLinks keeps the best links. Ties fall differently for each group, so that every gateway keeps some groups.
func (c *groupCoverage) limitLinks(groupIndex int) {
	if len(c.links) <= maxLinkCount {
		return
	}
	first := groupIndex * maxLinkCount % len(c.links)
	links := slices.Concat(c.links[first:], c.links[:first])
	slices.SortStableFunc(links, func(a, b link) int { return slices.Compare(a.levels[:], b.levels[:]) })
	c.links = slices.Clone(links[:maxLinkCount])
}

func (c *groupCoverage) setWeights() {
	for i := range sampleCount {
		gatewayCount := 0
		for _, l := range c.links {
			if l.levels[i] < totalLoss {
				gatewayCount++
			}
		}
		if gatewayCount > 0 {
			c.missWeight[i] = float64(c.size) / sampleCount
		}
		if gatewayCount > 1 {
			c.outageWeight[i] = outageWeight * c.missWeight[i]
		}
	}
}

func (c *groupCoverage) findLink(gateway int32) int {
	for i := range c.links {
		if c.links[i].gateway == gateway {
			return i
		}
	}
	return -1
}

// getCost returns the expected number of the group's tiles that a frame misses, given the number of
// transmissions on each link, plus the weighted number while each seat's most useful gateway is down.
func (c *groupCoverage) getCost(model *lossModel, counts []uint8) float64 {
	var best, rest [sampleCount]distribution
	for i := range sampleCount {
		best[i], rest[i] = nothingReceived, nothingReceived
	}
	transmissionCount := 0
	for index, count := range counts {
		if count == 0 {
			continue
		}
		transmissionCount += int(count)
		for i, level := range &c.links[index].levels {
			if d := &model[count][level]; d[0] < best[i][0] {
				rest[i].add(&best[i])
				best[i] = *d
			} else {
				rest[i].add(d)
			}
		}
	}
	// A band that receives too few packets to decode still plays if one of them is its own tile.
	var missShares distribution
	for received := range c.size {
		missShares[received] = 1 - float64(received)/float64(max(transmissionCount, c.size))
	}
	cost := 0.0
	for i := range sampleCount {
		cost += c.outageWeight[i] * rest[i].getExpectation(&missShares)
		rest[i].add(&best[i])
		cost += c.missWeight[i] * rest[i].getExpectation(&missShares)
	}
	return max(cost, minCost)
}
