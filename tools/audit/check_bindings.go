package main

import (
	"maps"
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizabilityTimeout = 20 * time.Second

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

// checkBindings: binds, swaps, unbinds and reads are linearizable, with one band to a seat.
func checkBindings(h history, r *result) {
	initial := seating{}
	for _, read := range h.getSuccesses("initial_binding") {
		if current := getSeat(read); current != (seat{}) {
			initial[getPathNumber(read.Path)] = current
		}
	}
	var operations []porcupine.Operation
	for _, o := range append(h.getCommands("bind", "unbind", "swap"), h.getKinds("binding").filter(operation.isDecided)...) {
		end := int64(o.End)
		if !o.isDecided() {
			end = math.MaxInt64
		}
		operations = append(operations, porcupine.Operation{Input: o, Call: int64(o.Start), Return: end})
	}
	outcome, info := porcupine.CheckOperationsVerbose(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			return applyBindingOperation(state.(seating), input.(operation))
		},
		Equal: func(a, b any) bool { return maps.Equal(a.(seating), b.(seating)) },
	}, operations, linearizabilityTimeout)
	var longest []porcupine.Operation
	for _, partition := range info.PartialLinearizationsOperations() {
		for _, prefix := range partition {
			if len(prefix) > len(longest) {
				longest = prefix
			}
		}
	}
	r.checkedCount += len(longest)
	r.assert(outcome == porcupine.Ok, "linearizability is %s; the longest valid order ends with %v", outcome, longest[max(len(longest)-1, 0):])
}
