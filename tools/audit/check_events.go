package main

import (
	"slices"
	"sort"
)

// checkCurrentEvent: once the start of an event is acknowledged, no hub gives an earlier one as the current event.
func checkCurrentEvent(h history, r *result) {
	starts := h.getCommands("event").filter(operation.isSuccess)
	for _, read := range h.getSuccesses("totals", "stream", "leaderboard") {
		index := sort.Search(len(starts), func(i int) bool { return starts[i].End >= read.Start }) - 1
		if index >= 0 && getQueryEvent(read.Path) == 0 {
			r.assert(decodeJSON[totals](read.Response).Event >= decodeJSON[event](starts[index].Response).Number, "%v, then %v", starts[index], read)
		}
	}
}

// checkCreated asserts that names, the final list by ID, has each acknowledged command once and no refused one.
func checkCreated(commands history, names map[uint64]string, getID func(operation) uint64, r *result) {
	for _, command := range commands.filter(operation.isDecided) {
		var expected, actual []uint64
		if command.isSuccess() {
			expected = append(expected, getID(command))
		}
		for id, name := range names {
			if name == decodeJSON[event](command.Request).Name {
				actual = append(actual, id)
			}
		}
		r.assert(slices.Equal(actual, expected), "%v is listed with the IDs %v", command, actual)
	}
}

// checkEvents: each start takes effect once, and only after the event that its operator saw.
func checkEvents(h history, r *result) {
	names := map[uint64]string{}
	for _, read := range h.getSuccesses("events") {
		clear(names)
		for _, e := range decodeJSON[eventList](read.Response).Events {
			names[e.Number] = e.Name
		}
	}
	r.assert(len(names) > 0, "no event is listed")
	checkCreated(h.getCommands("event"), names, func(o operation) uint64 { return decodeJSON[event](o.Response).Number }, r)
	for _, o := range h.getSuccesses("event") {
		expected := decodeJSON[struct {
			Current uint64 `json:"expected_current"`
		}](o.Request)
		r.assert(decodeJSON[event](o.Response).Number == expected.Current+1, "expected_current was ignored: %v", o)
	}
}

// checkContests: each contest opens once, and a final standing never changes.
func checkContests(h history, r *result) {
	names := map[uint64]string{}
	for _, read := range h.getSuccesses("final_contests") {
		for _, c := range decodeJSON[contestList](read.Response).Contests {
			names[c.ID] = c.Name
		}
	}
	checkCreated(h.getCommands("contest"), names, func(o operation) uint64 { return decodeJSON[contest](o.Response).ID }, r)
	firstFinals := map[uint64]operation{}
	for _, read := range h.getSuccesses("standing") {
		standing := decodeJSON[contest](read.Response)
		if first, exists := firstFinals[standing.ID]; exists && (read.Start > first.End || standing.State == "final") {
			r.assert(encodeJSON(decodeJSON[contest](first.Response)) == encodeJSON(standing), "a final standing changed: %v, then %v", first, read)
		} else if !exists && standing.State == "final" {
			firstFinals[standing.ID] = read
		}
	}
}
