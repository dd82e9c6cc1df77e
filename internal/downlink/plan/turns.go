package plan

import (
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

const (
	turnPassCount = 4
	// maxTurnsPerGateway allows a beacon in every second frame where gateways are few.
	maxTurnsPerGateway = 4
)

// assignTurns gives every gateway the turn in which it interferes least with the others, and then
// further turns in which no gateway within twice the range transmits.
func assignTurns(gateways []venue.Gateway, rangeM float64) []Turns {
	turns := make([]Turns, len(gateways))
	for range turnPassCount {
		for gateway := range gateways {
			interference := getInterference(gateways, turns, gateway, rangeM)
			turns[gateway] = 1 << slices.Index(interference[:], slices.Min(interference[:]))
		}
	}
	for extra := 1; extra < maxTurnsPerGateway; extra++ {
		for gateway := range gateways {
			interference := getInterference(gateways, turns, gateway, rangeM)
			if turn, isFound := findIdleTurn(turns[gateway], interference); isFound {
				turns[gateway] |= 1 << turn
			}
		}
	}
	return turns
}

// getInterference sums, for each turn, the overlap between gateway's coverage and that of the turn's other holders.
func getInterference(gateways []venue.Gateway, turns []Turns, gateway int, rangeM float64) (interference [TurnCount]float64) {
	position := venue.Seat{X: gateways[gateway].X, Y: gateways[gateway].Y, Z: gateways[gateway].Z}
	for other := range gateways {
		overlap := 1 - venue.GetDistance(&position, &gateways[other])/(2*rangeM)
		if other == gateway || overlap <= 0 {
			continue
		}
		for turn := range interference {
			if turns[other]>>turn&1 != 0 {
				interference[turn] += overlap * overlap
			}
		}
	}
	return interference
}

// findIdleTurn returns the turn without interference that is farthest in the cycle from those held.
func findIdleTurn(held Turns, interference [TurnCount]float64) (bestTurn int, isFound bool) {
	maxGap := 0
	for turn := range interference {
		gap := TurnCount
		for heldTurn := range TurnCount {
			if held>>heldTurn&1 != 0 {
				gap = min(gap, (turn-heldTurn+TurnCount)%TurnCount, (heldTurn-turn+TurnCount)%TurnCount)
			}
		}
		if interference[turn] == 0 && gap > maxGap {
			bestTurn, maxGap = turn, gap
		}
	}
	return bestTurn, maxGap > 0
}
