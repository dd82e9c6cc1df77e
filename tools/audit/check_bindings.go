package main

import (
	"fmt"
	"maps"
	"slices"
)

type bindRequest struct {
	seat
	Replace bool `json:"replace"`
}

type swapRequest struct {
	OldID uint64 `json:"old_band_id"`
	NewID uint64 `json:"new_band_id"`
}

// seating maps each seated band to its seat.
type seating map[uint64]seat

// getSeat returns the zero seat for an unknown or retired band.
func getSeat(read operation) seat {
	if b := decodeJSON[binding](read.Response); read.isSuccess() && !b.Retired {
		return b.seat
	}
	return seat{}
}

// applyBindingOperation returns whether o's response is possible in state, and the state after it.
func applyBindingOperation(state seating, o operation) (bool, seating) {
	id, next, isAllowed := getPathNumber(o.Path), maps.Clone(state), true
	switch o.Kind {
	case "binding":
		return getSeat(o) == state[id], state
	case "unbind":
		// Unbinding a band without a seat changes nothing, whatever the status.
		delete(next, id)
		return !o.isRefusal() || state[id] == seat{}, next
	case "swap":
		request := decodeJSON[swapRequest](o.Request)
		isAllowed = state[request.OldID] != seat{} && state[request.NewID] == seat{}
		next[request.NewID] = state[request.OldID]
		delete(next, request.OldID)
	case "bind":
		request := decodeJSON[bindRequest](o.Request)
		for occupantID, occupied := range state {
			if occupied == request.seat && occupantID != id {
				isAllowed = request.Replace
				delete(next, occupantID)
			}
		}
		next[id] = request.seat
	}
	if !isAllowed {
		return !o.isSuccess(), state
	}
	return !o.isRefusal(), next
}

// candidate is one way to have linearized the history so far.
type candidate struct {
	state   seating
	applied map[int]bool // The indexes of the operations in flight that it has already linearized.
}

// expandCandidate adds to candidates everything that c can become by linearizing operations in flight.
// Reads and refusals change nothing, so each is linearized as soon as it fits, which keeps the search small.
func expandCandidate(c candidate, inFlight map[int]operation, candidates map[string]candidate) {
	for index, o := range inFlight {
		if isPossible, _ := applyBindingOperation(c.state, o); isPossible && (o.Kind == "binding" || o.isRefusal()) {
			c.applied[index] = true
		}
	}
	key := fmt.Sprint(c)
	if _, exists := candidates[key]; exists {
		return
	}
	candidates[key] = c
	for index, o := range inFlight {
		if isPossible, next := applyBindingOperation(c.state, o); isPossible && !c.applied[index] {
			applied := maps.Clone(c.applied)
			applied[index] = true
			expandCandidate(candidate{next, applied}, inFlight, candidates)
		}
	}
}

// checkBindings: binds, swaps, unbinds and reads are linearizable, with one band to a seat. It stops at the first violation.
func checkBindings(h history, r *result) {
	initial := seating{}
	for _, read := range h.getSuccesses("initial_binding") {
		if current := getSeat(read); current != (seat{}) {
			initial[getPathNumber(read.Path)] = current
		}
	}
	operations := newHistory(append(h.getCommands("bind", "unbind", "swap"), h.getKinds("binding").filter(operation.isDecided)...))
	candidates, inFlight := []candidate{{initial, map[int]bool{}}}, map[int]operation{}
	for index, ended := range operations {
		for laterIndex := index; laterIndex < len(operations); laterIndex++ {
			if operations[laterIndex].Start <= ended.End {
				inFlight[laterIndex] = operations[laterIndex]
			}
		}
		if !ended.isDecided() {
			continue // It may take effect at any later time.
		}
		expanded, previous := map[string]candidate{}, candidates[0].state
		for _, c := range candidates {
			expandCandidate(c, inFlight, expanded)
		}
		candidates = slices.DeleteFunc(slices.Collect(maps.Values(expanded)), func(c candidate) bool { return !c.applied[index] })
		if r.assert(len(candidates) > 0, "%v is impossible after the seating %v", ended, previous); len(candidates) == 0 {
			return
		}
		delete(inFlight, index)
		for _, c := range candidates {
			delete(c.applied, index)
		}
	}
}
