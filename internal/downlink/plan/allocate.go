package plan

import (
	"context"
	"math/rand/v2"
	"slices"
)

const (
	noTile = -1
	// maxRepeatCount bounds the transmissions of one tile where slots are plentiful.
	maxRepeatCount = 32
)

// searchOptions control the local search. journal/transmit-plan.md compares the settings.
type searchOptions struct {
	// stepsPerCell and maxStepCount bound the number of steps.
	stepsPerCell, maxStepCount int
	// initialTolerance is the relative rise in cost that the first step accepts. It falls linearly to 0.
	initialTolerance float64
}

var defaultSearch = searchOptions{stepsPerCell: 2000, maxStepCount: 6_000_000, initialTolerance: 0.3}

// allocator minimises the sum of the tiles' costs by threshold accepting (Dueck and Scheuer, 1990).
// A cell is one slot of one transmitter. Steps that change nothing in cost matter: they pass spare
// airtime from tile to tile, across the venue, to where it is scarce.
type allocator struct {
	tiles          []tileCoverage
	cells          [][]int32 // For each gateway and cell, a tile or noTile.
	tilesInRange   [][]int32 // For each gateway.
	counts         [][]uint8 // For each tile and link, the number of transmissions.
	repeatCounts   []int     // For each tile, the sum of its counts.
	costs          []float64
	maxRepeatCount int
	random         *rand.Rand
}

// allocateAirtime returns the tile of each gateway's cells. The order within a gateway is arbitrary.
func allocateAirtime(ctx context.Context, tiles []tileCoverage, gatewayCount, slotCount int, search searchOptions) ([][]int32, error) {
	a := allocator{
		tiles:          tiles,
		tilesInRange:   make([][]int32, gatewayCount),
		repeatCounts:   make([]int, len(tiles)),
		maxRepeatCount: min(slotCount, maxRepeatCount),
		random:         rand.New(rand.NewPCG(1, 1)),
	}
	cellCount := slotCount * TransmitterCount
	for range gatewayCount {
		a.cells = append(a.cells, slices.Repeat([]int32{noTile}, cellCount))
	}
	for index := range tiles {
		counts := make([]uint8, len(tiles[index].links))
		a.counts, a.costs = append(a.counts, counts), append(a.costs, tiles[index].getCost(counts))
		for _, l := range tiles[index].links {
			a.tilesInRange[l.gateway] = append(a.tilesInRange[l.gateway], int32(index))
		}
	}

	roundCount := min(search.stepsPerCell, search.maxStepCount/max(1, gatewayCount*cellCount))
	for round := range roundCount {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		tolerance := search.initialTolerance * max(0, 1-1.25*float64(round)/float64(roundCount))
		for gateway, cells := range a.cells {
			for cell := range cells {
				if round%2 == 0 || cells[cell] == noTile {
					a.tryReassignment(int32(gateway), &cells[cell], tolerance)
				} else {
					a.tryExchange(int32(gateway), &cells[cell], tolerance)
				}
			}
		}
	}
	return a.cells, nil
}

// tryReassignment offers a cell to a random tile in the gateway's range.
func (a *allocator) tryReassignment(gateway int32, cell *int32, tolerance float64) {
	candidates := a.tilesInRange[gateway]
	if len(candidates) == 0 {
		return
	}
	donor, receiver := *cell, candidates[a.random.IntN(len(candidates))]
	if donor == receiver || a.costs[receiver] <= minCost || a.repeatCounts[receiver] >= a.maxRepeatCount {
		return
	}
	gain := a.evaluateChange(receiver, -1, a.tiles[receiver].findLink(gateway))
	if donor == noTile {
		if gain.cost < a.costs[receiver] {
			*cell = receiver
			a.applyChange(gain)
		}
		return
	}
	if a.tryChanges(gain, a.evaluateChange(donor, a.tiles[donor].findLink(gateway), -1), tolerance) {
		*cell = receiver
	}
}

// tryExchange swaps a cell's tile with the content of a random cell of another gateway in that tile's range.
func (a *allocator) tryExchange(gateway int32, cell *int32, tolerance float64) {
	tile := *cell
	newLink := a.random.IntN(len(a.tiles[tile].links))
	otherGateway := a.tiles[tile].links[newLink].gateway
	otherCell := &a.cells[otherGateway][a.random.IntN(len(a.cells[otherGateway]))]
	otherTile := *otherCell
	if otherGateway == gateway || otherTile == tile {
		return
	}
	if otherTile == noTile {
		if move := a.evaluateChange(tile, a.tiles[tile].findLink(gateway), newLink); move.cost <= a.costs[tile] {
			a.applyChange(move)
			*cell, *otherCell = otherTile, tile
		}
		return
	}
	otherNewLink := a.tiles[otherTile].findLink(gateway)
	if otherNewLink >= 0 && a.tryChanges(
		a.evaluateChange(tile, a.tiles[tile].findLink(gateway), newLink),
		a.evaluateChange(otherTile, a.tiles[otherTile].findLink(otherGateway), otherNewLink), tolerance) {
		*cell, *otherCell = otherTile, tile
	}
}

// change removes a transmission from one link of a tile and adds one to another. Either may be -1.
type change struct {
	tile                   int32
	removedLink, addedLink int
	cost                   float64 // The tile's cost after the change.
}

func (a *allocator) evaluateChange(tile int32, removedLink, addedLink int) change {
	a.moveTransmission(tile, removedLink, addedLink)
	cost := a.tiles[tile].getCost(a.counts[tile])
	a.moveTransmission(tile, addedLink, removedLink)
	return change{tile, removedLink, addedLink, cost}
}

// tryChanges applies both changes unless they raise the two tiles' cost by more than tolerance.
// The tolerance is relative because costs range over seven orders of magnitude.
func (a *allocator) tryChanges(first, second change, tolerance float64) bool {
	oldCost := a.costs[first.tile] + a.costs[second.tile]
	if first.cost+second.cost > oldCost*(1+tolerance*a.random.Float64()) {
		return false
	}
	a.applyChange(first)
	a.applyChange(second)
	return true
}

func (a *allocator) applyChange(c change) {
	a.moveTransmission(c.tile, c.removedLink, c.addedLink)
	a.costs[c.tile] = c.cost
}

func (a *allocator) moveTransmission(tile int32, fromLink, toLink int) {
	if fromLink >= 0 {
		a.counts[tile][fromLink]--
		a.repeatCounts[tile]--
	}
	if toLink >= 0 {
		a.counts[tile][toLink]++
		a.repeatCounts[tile]++
	}
}
