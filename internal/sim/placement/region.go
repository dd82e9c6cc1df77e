package placement

import (
	"slices"

	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
)

// newCrowd returns the region with the given index among crowdCount, and the gateways that reach it.
func newCrowd(v *venue.Venue, tiling *venue.Tiling, rangeM float64, index, crowdCount int) world.Crowd {
	tileCount := len(tiling.Tiles)
	crowd := world.Crowd{FirstTile: index * tileCount / crowdCount, EndTile: (index + 1) * tileCount / crowdCount}
	var region venue.Venue
	for _, tile := range tiling.Tiles[crowd.FirstTile:crowd.EndTile] {
		for _, seat := range tile {
			region.Seats = append(region.Seats, v.Seats[seat])
		}
	}
	bounds := region.GetBounds()
	for gatewayIndex := range v.Gateways {
		gateway := &v.Gateways[gatewayIndex]
		isInRange := func(seat venue.Seat) bool { return venue.GetDistance(&seat, gateway) < rangeM }
		// The nearest point of the bounds rules out most gateways of a large venue without a search.
		nearest := venue.Seat{
			X: min(max(gateway.X, bounds.MinX), bounds.MaxX),
			Y: min(max(gateway.Y, bounds.MinY), bounds.MaxY),
			Z: gateway.Z,
		}
		if isInRange(nearest) && slices.ContainsFunc(region.Seats, isInRange) {
			crowd.Gateways = append(crowd.Gateways, gatewayIndex)
		}
	}
	return crowd
}
