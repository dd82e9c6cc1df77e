package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead approximates the memory of an entry beyond its data.
const entryOverhead = 160

// memoryLog is a replica's log, synced or not. It never overwrites an element of entries,
// because envelopes and writes in flight share that slice.
type memoryLog struct {
	state State
	// snapshot is the newest durable snapshot. It is at or after base.
	snapshot SnapshotHeader
	// membership is the result of the applied entries.
	membership Membership
	base       Position
	entries    []*pb.Entry
}

func getEntrySize(entry *pb.Entry) int { return len(entry.GetData()) + entryOverhead }

func getPosition(entry *pb.Entry) Position { return Position{entry.GetTerm(), entry.GetIndex()} }

func (l *memoryLog) getLast() Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return getPosition(l.entries[len(l.entries)-1])
}

// getEntriesAfter requires index to be between the base and the last index.
func (l *memoryLog) getEntriesAfter(index uint64) []*pb.Entry {
	return slices.Clip(l.entries[index-l.base.Index:])
}

func (l *memoryLog) appendEntries(entries []*pb.Entry) {
	if keptCount := int(entries[0].GetIndex() - l.base.Index - 1); keptCount < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.entries = append(l.entries, entries...)
}

// discardThrough drops the entries up to and including index.
func (l *memoryLog) discardThrough(index uint64) {
	if index > l.base.Index {
		last := l.entries[index-l.base.Index-1]
		l.entries, l.base = slices.Clone(l.getEntriesAfter(index)), getPosition(last)
	}
}

// InitialState implements [raft.Storage].
func (l *memoryLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.state.Term), Vote: new(l.state.Vote), Commit: new(l.state.Commit)}, l.membership.toConfState(), nil
}

// Entries implements [raft.Storage].
func (l *memoryLog) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	entries, size := l.getEntriesAfter(low - 1)[:high-low], uint64(0)
	for i, entry := range entries {
		if size += uint64(getEntrySize(entry)); size > maxSize && i > 0 {
			return slices.Clip(entries[:i]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements [raft.Storage].
func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.base.Index+uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

// LastIndex implements [raft.Storage].
func (l *memoryLog) LastIndex() (uint64, error) { return l.base.Index + uint64(len(l.entries)), nil }

// FirstIndex implements [raft.Storage].
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements [raft.Storage]. The data travels outside the library, which would copy it several times.
func (l *memoryLog) Snapshot() (*pb.Snapshot, error) { return l.snapshot.toProto(), nil }

func (h SnapshotHeader) toProto() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term: new(h.Position.Term), Index: new(h.Position.Index), ConfState: h.Membership.toConfState(),
	}}
}
