package core

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Config configures a [Node].
type Config struct {
	ID NodeID
	// Seed must differ between starts of a node, because it generates the nonces of probes and reads.
	Seed uint64
	// CompactionSize is the least number of log bytes between snapshots.
	CompactionSize int
	// IsCommitDeferred lets followers learn of a commit up to a heartbeat interval late.
	IsCommitDeferred bool
	// SchedulingDelay is added to the timeouts for a silent peer, and to the margin beyond which a node is slow.
	SchedulingDelay time.Duration
}

// GroupConfig configures one replica.
type GroupConfig struct {
	ID GroupID
	// Contacts are nodes to ask for the membership, in addition to the stored members.
	Contacts        []NodeID
	PreferredLeader NodeID
	// HasFixedVoter marks a group that was created with one voter. It never gets another, so no other disk can be newer.
	HasFixedVoter bool
}

// Node is the replicas of one process. It is not safe for concurrent use.
type Node struct {
	config Config
	random *rand.Rand
	tick   int
	// replicas is sorted by group.
	replicas []*replica
	output   Output
	// deferred holds the envelopes that wait for another one to their peer.
	deferred []Envelope
	health   health
	disk     disk
}

// NewNode returns a node without groups.
func NewNode(config Config) *Node {
	return &Node{
		config: config,
		random: rand.New(rand.NewPCG(config.Seed, config.ID)),
		health: health{peers: map[NodeID]*peerHealth{}},
		disk:   disk{isCheckpointDue: true},
	}
}

func (n *Node) searchReplica(group GroupID) (int, bool) {
	return slices.BinarySearchFunc(n.replicas, group, func(r *replica, id GroupID) int { return cmp.Compare(r.id, id) })
}

func (n *Node) getReplica(group GroupID) *replica {
	if index, isFound := n.searchReplica(group); isFound {
		return n.replicas[index]
	}
	return nil
}

// AddGroup starts a replica from stored, which is zero for a new one. It keeps the slices of stored.
// The group must not exist, and every stored group must be added before the first TakeWrite or Receive.
func (n *Node) AddGroup(config GroupConfig, stored StoredGroup) {
	index, _ := n.searchReplica(config.ID)
	n.replicas = slices.Insert(n.replicas, index, newReplica(n, config, stored))
}

// RemoveGroup stops a replica and fails its pending requests. The next write drops its log.
func (n *Node) RemoveGroup(group GroupID) {
	if index, isFound := n.searchReplica(group); isFound {
		n.replicas[index].failProposals(ErrStopped)
		n.replicas[index].failReads(ErrStopped)
		n.replicas = slices.Delete(n.replicas, index, index+1)
		n.disk.isCheckpointDue = true
	}
}

// Tick advances all timeouts. Here and elsewhere, now is a monotonic time that only measures latencies.
func (n *Node) Tick(now time.Duration) {
	n.tick++
	n.updateHealth(now)
	for _, r := range n.replicas {
		r.processReady()
		r.tickRecovery()
		r.tickElection()
		r.tickReads()
	}
	if n.tick%heartbeatTicks == 0 {
		n.sendDeferred()
	}
	n.tickCompaction()
}

// Receive handles an envelope from another node and keeps its contents.
// A Raft message must have passed [ValidateMessage].
func (n *Node) Receive(now time.Duration, envelope Envelope) {
	r := n.getReplica(envelope.Group)
	switch {
	case envelope.Ping != nil:
		n.receivePing(now, envelope.Peer, envelope.Ping)
	case r == nil:
	case envelope.Probe != nil && !envelope.Probe.IsAnswer:
		r.answerProbe(envelope.Peer, envelope.Probe)
	case envelope.Probe != nil:
		r.receiveAnswer(envelope.Peer, envelope.Probe)
	default:
		r.receiveMessage(envelope.Raft)
	}
}

// TakeOutput returns the work produced since the last call. Its slices are valid until the next call of any method.
func (n *Node) TakeOutput() Output {
	for _, r := range n.replicas {
		r.submitProposals()
		r.submitReads()
		r.processReady()
	}
	output := n.output
	n.output = Output{Envelopes: output.Envelopes[:0], Transfers: output.Transfers[:0], Tasks: output.Tasks[:0]}
	return output
}

func (n *Node) addTask(task Task) { n.output.Tasks = append(n.output.Tasks, task) }
