package plan

import (
	"math"
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

// maxGroupSpan is the largest distance between the middle seats of two tiles of a group, as a share
// of the radio range. Beyond it, few gateways would reach the whole group.
const maxGroupSpan = 0.35

// group is a run of neighbouring tiles that share their parity packets. A group of one tile is repeated instead.
type group struct{ firstTile, size int }

// formGroups divides the tiles into compact runs of at most maxSize. It minimises the sum of
// 1/size, which prefers two groups of three tiles to one of four and one of two.
func formGroups(input Input, maxSize int) []group {
	tiles := input.Tiling.Tiles
	getSeat := func(tile int) *venue.Seat { return &input.Venue.Seats[tiles[tile][len(tiles[tile])/2]] }
	// For the tiles from each index on: the lowest sum, and the size of the first group that achieves it.
	costs, sizes := make([]float64, len(tiles)+1), make([]int, len(tiles))
	for first := range slices.Backward(tiles) {
		costs[first] = math.Inf(1)
		spanM := 0.0
		for size := 1; size <= maxSize && first+size <= len(tiles); size++ {
			for tile := first; tile < first+size-1; tile++ {
				spanM = max(spanM, getSeatDistance(getSeat(tile), getSeat(first+size-1)))
			}
			if cost := 1/float64(size) + costs[first+size]; spanM <= maxGroupSpan*input.Model.RangeM && cost < costs[first] {
				costs[first], sizes[first] = cost, size
			}
		}
	}
	var groups []group
	for first := 0; first < len(tiles); first += sizes[first] {
		groups = append(groups, group{first, sizes[first]})
	}
	return groups
}
