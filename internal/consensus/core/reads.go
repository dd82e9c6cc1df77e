package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	maxPendingReadCount = 1 << 14
	// readRetryTicks is the interval at which unconfirmed reads are requested again. A late answer still counts.
	readRetryTicks  = 5
	readContextSize = 16
)

type read struct {
	// round is the first round that started after the read did. Only that round or a later one confirms it.
	round uint64
	// Once confirmed, the read waits for an applied entry that has at least this term and index.
	isConfirmed bool
	term, index uint64
	isCanceled  func() bool
	done        Callback
}

// reads holds a replica's read barriers. Reads share rounds, in which the leader confirms its commit index with a quorum.
type reads struct {
	// nonce distinguishes rounds from those of the node's earlier starts.
	nonce      uint64
	lastRound  uint64
	isRoundDue bool
	retryTick  int
	pending    []read
}

// Read makes a task call done once the state machine of group has applied every entry that was committed
// before this call. It keeps trying until isCanceled returns true, and then does not call done.
func (n *Node) Read(group GroupID, isCanceled func() bool, done Callback) {
	if r := n.getReplica(group); r == nil {
		n.addTask(Task{Group: group, Done: done, Err: ErrUnknownGroup})
	} else if len(r.reads.pending) >= maxPendingReadCount {
		n.addTask(Task{Group: group, Done: done, Err: ErrOverloaded})
	} else {
		r.reads.pending = append(r.reads.pending, read{round: r.reads.lastRound + 1, isCanceled: isCanceled, done: done})
		r.reads.isRoundDue = true
	}
}

func (r *replica) submitReads() {
	s := &r.reads
	if !s.isRoundDue {
		return
	}
	s.isRoundDue = false
	if r.leader != 0 && slices.ContainsFunc(s.pending, func(pending read) bool { return !pending.isConfirmed }) {
		s.lastRound, s.retryTick = s.lastRound+1, r.node.tick+readRetryTicks
		context := binary.LittleEndian.AppendUint64(make([]byte, 0, readContextSize), s.nonce)
		r.getRaw().ReadIndex(binary.LittleEndian.AppendUint64(context, s.lastRound))
	}
}

func (r *replica) confirmReads(state raft.ReadState) {
	if len(state.RequestCtx) != readContextSize || binary.LittleEndian.Uint64(state.RequestCtx) != r.reads.nonce {
		return
	}
	round := binary.LittleEndian.Uint64(state.RequestCtx[8:])
	for i := range r.reads.pending {
		if pending := &r.reads.pending[i]; !pending.isConfirmed && pending.round <= round {
			// The term matters for a sole voter, which the library lets answer before it has committed in its term.
			pending.isConfirmed, pending.term, pending.index = true, r.log.state.Term, state.Index
		}
	}
}

func (r *replica) releaseReads() {
	r.reads.pending = slices.DeleteFunc(r.reads.pending, func(pending read) bool {
		isReady := pending.isConfirmed && r.status.IsCaughtUp && r.applied.Term >= pending.term && r.applied.Index >= pending.index
		if isReady {
			r.node.addTask(Task{Group: r.id, Done: pending.done})
		}
		return isReady
	})
}

func (r *replica) tickReads() {
	if s := &r.reads; len(s.pending) > 0 && r.node.tick >= s.retryTick {
		s.pending = slices.DeleteFunc(s.pending, func(pending read) bool { return pending.isCanceled() })
		s.isRoundDue = true
	}
}

func (r *replica) failReads(err error) {
	for _, pending := range r.reads.pending {
		r.node.addTask(Task{Group: r.id, Done: pending.done, Err: err})
	}
	r.reads.pending = nil
}
