package dedup

import "slices"

// retainedIncarnationCount bounds the counters kept for each node. Only a running process resends
// its counters, so an incarnation that this many later ones have followed cannot be merged again.
const retainedIncarnationCount = 64

// LossCounters are the cumulative counts of copies that one run of one gateway did not get acknowledged.
type LossCounters struct {
	Node string
	// Incarnation is random for each run of the node's process.
	Incarnation uint64
	// Event receives the increase since the counters were last merged.
	Event   uint32
	Dropped uint64
	Refused uint64
}

// applyLossCounters merges counters by maximum, so that a resent or reordered update adds nothing.
func (s *State) applyLossCounters(counters *LossCounters) {
	incarnations := s.lossCounters[counters.Node]
	index := slices.IndexFunc(incarnations, func(known LossCounters) bool { return known.Incarnation == counters.Incarnation })
	if index < 0 {
		if len(incarnations) == retainedIncarnationCount {
			incarnations = slices.Delete(incarnations, 0, 1)
		}
		index = len(incarnations)
		incarnations = append(incarnations, LossCounters{Node: counters.Node, Incarnation: counters.Incarnation})
		s.lossCounters[counters.Node] = incarnations
	}
	event := s.openEvent(counters.Event)
	if event == nil {
		event = s.openEvent(s.currentEvent)
	}
	merged := &incarnations[index]
	dropped, refused := max(merged.Dropped, counters.Dropped), max(merged.Refused, counters.Refused)
	event.counts.Dropped += dropped - merged.Dropped
	event.counts.Refused += refused - merged.Refused
	merged.Dropped, merged.Refused = dropped, refused
}
