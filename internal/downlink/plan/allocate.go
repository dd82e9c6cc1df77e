package plan

import (
	"context"
	"math/rand/v2"
	"slices"
)

const (
	noGroup = -1
	// maxTransmissionCount bounds the transmissions of one group where slots are plentiful.
	maxTransmissionCount = 32
)

// searchOptions control the local search. journal/transmit-plan.md compares the settings.
type searchOptions struct {
	// stepsPerCell and maxStepCount bound the number of steps.
	stepsPerCell, maxStepCount int
	// initialTolerance is the relative rise in cost that the first step accepts. It falls linearly to 0.
	initialTolerance float64
	// burstLength is the assumed mean number of consecutive packets that a link loses. Above 1, it
	// makes a second packet from one gateway worth less than a first from another.
	burstLength float64
}

var defaultSearch = searchOptions{stepsPerCell: 400, maxStepCount: 1_500_000, initialTolerance: 0.3, burstLength: 4}

// allocator minimises the sum of the groups' costs by threshold accepting (Dueck and Scheuer, 1990).
// A cell is one slot of one transmitter. Steps that change nothing in cost matter: they pass spare
// airtime from group to group, across the venue, to where it is scarce.
type allocator struct {
	groups               []groupCoverage
	cells                [][]int32 // For each gateway and cell, a group or noGroup.
	groupsInRange        [][]int32 // For each gateway.
	counts               [][]uint8 // For each group and link, the number of transmissions.
	transmissionCounts   []int     // For each group, the sum of its counts.
	costs                []float64
	maxTransmissionCount int
	model                *lossModel
	random               *rand.Rand
}

// allocateAirtime returns the group of each gateway's cells. The order within a gateway is arbitrary.
func allocateAirtime(ctx context.Context, groups []groupCoverage, gatewayCount, slotCount int, search searchOptions) ([][]int32, error) {
	a := allocator{
		groups:               groups,
		groupsInRange:        make([][]int32, gatewayCount),
		transmissionCounts:   make([]int, len(groups)),
		maxTransmissionCount: min(slotCount, maxTransmissionCount),
		model:                newLossModel(search.burstLength),
		random:               rand.New(rand.NewPCG(1, 1)),
	}
	cellCount := slotCount * TransmitterCount
	for range gatewayCount {
		a.cells = append(a.cells, slices.Repeat([]int32{noGroup}, cellCount))
	}
	for index := range groups {
		counts := make([]uint8, len(groups[index].links))
		a.counts, a.costs = append(a.counts, counts), append(a.costs, groups[index].getCost(a.model, counts))
		for _, l := range groups[index].links {
			a.groupsInRange[l.gateway] = append(a.groupsInRange[l.gateway], int32(index))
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
				if round%2 == 0 || cells[cell] == noGroup {
					a.tryReassignment(int32(gateway), &cells[cell], tolerance)
				} else {
					a.tryExchange(int32(gateway), &cells[cell], tolerance)
				}
			}
		}
	}
	return a.cells, nil
}

// tryReassignment offers a cell to a random group in the gateway's range.
func (a *allocator) tryReassignment(gateway int32, cell *int32, tolerance float64) {
	candidates := a.groupsInRange[gateway]
	if len(candidates) == 0 {
		return
	}
	donor, receiver := *cell, candidates[a.random.IntN(len(candidates))]
	if donor == receiver || a.costs[receiver] <= minCost || a.transmissionCounts[receiver] >= a.maxTransmissionCount {
		return
	}
	gain := a.evaluateChange(receiver, -1, a.groups[receiver].findLink(gateway))
	if donor == noGroup {
		if gain.cost < a.costs[receiver] {
			*cell = receiver
			a.applyChange(gain)
		}
		return
	}
	if a.tryChanges(gain, a.evaluateChange(donor, a.groups[donor].findLink(gateway), -1), tolerance) {
		*cell = receiver
	}
}

// tryExchange swaps a cell's group with the content of a random cell of another gateway in that group's range.
func (a *allocator) tryExchange(gateway int32, cell *int32, tolerance float64) {
	group := *cell
	newLink := a.random.IntN(len(a.groups[group].links))
	otherGateway := a.groups[group].links[newLink].gateway
	otherCell := &a.cells[otherGateway][a.random.IntN(len(a.cells[otherGateway]))]
	otherGroup := *otherCell
	if otherGateway == gateway || otherGroup == group {
		return
	}
	if otherGroup == noGroup {
		if move := a.evaluateChange(group, a.groups[group].findLink(gateway), newLink); move.cost <= a.costs[group] {
			a.applyChange(move)
			*cell, *otherCell = otherGroup, group
		}
		return
	}
	otherNewLink := a.groups[otherGroup].findLink(gateway)
	if otherNewLink >= 0 && a.tryChanges(
		a.evaluateChange(group, a.groups[group].findLink(gateway), newLink),
		a.evaluateChange(otherGroup, a.groups[otherGroup].findLink(otherGateway), otherNewLink), tolerance) {
		*cell, *otherCell = otherGroup, group
	}
}

// change removes a transmission from one link of a group and adds one to another. Either may be -1.
type change struct {
	group                  int32
	removedLink, addedLink int
	cost                   float64 // The group's cost after the change.
}

func (a *allocator) evaluateChange(group int32, removedLink, addedLink int) change {
	a.moveTransmission(group, removedLink, addedLink)
	cost := a.groups[group].getCost(a.model, a.counts[group])
	a.moveTransmission(group, addedLink, removedLink)
	return change{group, removedLink, addedLink, cost}
}

// tryChanges applies both changes unless they raise the two groups' cost by more than tolerance.
// The tolerance is relative because costs range over seven orders of magnitude.
func (a *allocator) tryChanges(first, second change, tolerance float64) bool {
	oldCost := a.costs[first.group] + a.costs[second.group]
	if first.cost+second.cost > oldCost*(1+tolerance*a.random.Float64()) {
		return false
	}
	a.applyChange(first)
	a.applyChange(second)
	return true
}

func (a *allocator) applyChange(c change) {
	a.moveTransmission(c.group, c.removedLink, c.addedLink)
	a.costs[c.group] = c.cost
}

func (a *allocator) moveTransmission(group int32, fromLink, toLink int) {
	if fromLink >= 0 {
		a.counts[group][fromLink]--
		a.transmissionCounts[group]--
	}
	if toLink >= 0 {
		a.counts[group][toLink]++
		a.transmissionCounts[group]++
	}
}
