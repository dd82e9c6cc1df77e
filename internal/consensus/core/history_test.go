package core_test

import (
	"fmt"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

// machine is a state machine whose state is a hash of the applied entries and their indexes.
type machine struct {
	count, hash uint64
	status      core.Status
	// countAtStart is the number of entries that any node had applied when this one started.
	countAtStart uint64
}

// groupHistory is everything that any replica of a group has applied or claimed. It panics on a violation.
type groupHistory struct {
	initial core.Membership
	// hashes[n] is the state after n entries.
	hashes  []uint64
	leaders map[uint64]*process
	// membership is that of the leader of the highest term, which is term.
	membership core.Membership
	term       uint64
}

func newGroupHistory(initial core.Membership) *groupHistory {
	return &groupHistory{initial: initial, membership: initial, hashes: []uint64{0}, leaders: map[uint64]*process{}}
}

func (h *groupHistory) getCount() uint64 { return uint64(len(h.hashes) - 1) }

func (h *groupHistory) applyEntry(m *machine, index, value uint64) {
	const prime = 1099511628211
	if m.count, m.hash = m.count+1, (m.hash*prime+index)*prime+value; m.count > h.getCount() {
		h.hashes = append(h.hashes, m.hash)
	}
	h.checkMachine(m)
}

// checkMachine also detects a lost entry, because another one then takes its position.
func (h *groupHistory) checkMachine(m *machine) {
	if h.hashes[m.count] != m.hash {
		panic(fmt.Sprintf("divergent state after %d entries", m.count))
	}
}

func (h *groupHistory) checkStatus(p *process, m *machine) {
	status := m.status
	if status.IsCaughtUp && m.count < m.countAtStart {
		panic(fmt.Sprintf("premature catch-up of node %d: %d entries, expected at least %d", p.node.id, m.count, m.countAtStart))
	}
	if status.Leader != p.node.id {
		return
	}
	if previous := h.leaders[status.Term]; previous != nil && previous != p {
		panic(fmt.Sprintf("two leaders in term %d: nodes %d and %d", status.Term, previous.node.id, p.node.id))
	}
	if h.leaders[status.Term] = p; status.IsLeader && status.Term >= h.term {
		h.membership, h.term = status.Membership, status.Term
	}
}
