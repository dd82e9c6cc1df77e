package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A replica may have lost votes and acknowledgements with its disk. On every start:
//
//  1. It ignores Raft and probes all other voters, in two consecutive rounds, for their term and
//     last position. Any vote or acknowledgement that it lost went to one of them.
//  2. It adopts the highest term with a vote for itself, so that it cannot vote twice in a term.
//  3. Until its synced log reaches the highest position, it follows a leader but serves no client,
//     does not campaign, and votes only for a candidate that has reached that position.
//  4. While it is behind it probes again, because an uncommitted position can disappear.
//
// A leader that learns from a probe that a follower lost acknowledged entries starts
// a new term, which is the only safe way to reset the library's record of that follower.
const (
	// One round is too few: a voter can lose its own disk before answering,
	// after it has passed its entries to a voter that answered earlier.
	probeRoundCount = 2
	probeRetryTicks = 3
	reprobeTicks    = 2 * electionTicks
)

// Probe is a request for a replica's state, or the answer. Requests set only Nonce and Last.
type Probe struct {
	IsAnswer bool
	// Nonce is zero in a request that only reports Last to the leader.
	Nonce uint64
	Last  Position
	Term  uint64
	// Voters is the membership at index Applied.
	Applied uint64
	Voters  []NodeID
	// ChangeIndex is the index of the last membership change after Applied, and PendingVoters are those that such changes add.
	ChangeIndex   uint64
	PendingVoters []NodeID

	IsIncomplete, IsRecovered bool
}

type recoveryPhase int

const (
	phaseProbing recoveryPhase = iota
	phaseCatchingUp
	phaseRecovered
	// phaseRebuilding waits for the snapshot of [Node.RebuildGroup].
	phaseRebuilding
)

type recovery struct {
	phase    recoveryPhase
	contacts []NodeID
	// nonce identifies the round in progress, and is zero between probes.
	nonce      uint64
	roundCount int
	answers    map[NodeID]*Probe
	nextTick   int
	// voters is the newest membership seen, which was applied at index applied.
	voters  []NodeID
	applied uint64
	// highestTerm and highestLast cover the rounds in progress; target is the last finished probe's highestLast.
	highestTerm         uint64
	highestLast, target Position
	missingVoters       []NodeID
	isOverridden        bool
}

func (r *replica) describeState() *Probe {
	probe := &Probe{
		IsAnswer: true, Last: r.log.getLast(), Term: r.log.state.Term, Applied: r.applied.Index, Voters: r.log.membership.Voters,
		IsIncomplete: r.log.state.IsIncomplete, IsRecovered: r.recovery.phase == phaseRecovered,
	}
	probe.ChangeIndex, probe.PendingVoters = r.findPendingChanges()
	return probe
}

// answerProbe answers from memory, which covers everything that this node has sent, synced or not.
func (n *Node) answerProbe(request Envelope) {
	answer := &Probe{IsAnswer: true, IsIncomplete: true}
	if r := n.getReplica(request.Group); r != nil {
		r.processReady()
		answer = r.describeState()
		if r.role == raft.StateLeader && request.Probe.Last.IsBefore(r.getMatch(request.Peer)) {
			r.restartTerm()
		}
	}
	if answer.Nonce = request.Probe.Nonce; answer.Nonce != 0 {
		n.sendEnvelope(Envelope{Peer: request.Peer, Group: request.Group, Probe: answer})
	}
}

func (r *replica) sendProbe(peer NodeID, nonce uint64) {
	r.node.sendEnvelope(Envelope{Peer: peer, Group: r.id, Probe: &Probe{Nonce: nonce, Last: r.log.getLast()}})
}

func (r *replica) startProbing() {
	r.recovery.roundCount, r.recovery.highestTerm, r.recovery.highestLast = 0, 0, r.log.getLast()
	r.startRound()
}

func (r *replica) startRound() {
	r.recovery.nonce, r.recovery.answers = r.node.random.Uint64()|1, map[NodeID]*Probe{}
	r.sendProbes()
	r.evaluateRound()
}

func (r *replica) sendProbes() {
	required, _ := r.listRequiredVoters()
	for _, peer := range mergeNodes(required, r.recovery.contacts) {
		if peer != r.node.config.ID {
			r.sendProbe(peer, r.recovery.nonce)
		}
	}
	r.recovery.nextTick = r.node.tick + probeRetryTicks
}

func mergeNodes(lists ...[]NodeID) []NodeID {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listRequiredVoters returns the newest known voters and those that an unapplied change may have added.
func (r *replica) listRequiredVoters() (required []NodeID, isChangePending bool) {
	c := &r.recovery
	c.answers[r.node.config.ID] = r.describeState()
	for _, answer := range c.answers {
		if answer.Applied > c.applied {
			c.applied, c.voters = answer.Applied, answer.Voters
		}
	}
	for _, answer := range c.answers {
		if answer.ChangeIndex > c.applied {
			required, isChangePending = append(required, answer.PendingVoters...), true
		}
	}
	return mergeNodes(required, c.voters), isChangePending
}

func (r *replica) receiveAnswer(peer NodeID, answer *Probe) {
	c := &r.recovery
	if c.nonce == 0 || answer.Nonce != c.nonce {
		return
	}
	c.answers[peer], c.highestTerm = answer, max(c.highestTerm, answer.Term)
	if c.highestLast.IsBefore(answer.Last) {
		c.highestLast = answer.Last
	}
	r.evaluateRound()
}

// isRoundComplete also updates missingVoters.
func (r *replica) isRoundComplete() bool {
	c := &r.recovery
	required, isChangePending := r.listRequiredVoters()
	if len(required) == 0 { // No node that answered has any state.
		required = mergeNodes(c.contacts)
	}
	isVoter := slices.Contains(required, r.node.config.ID)
	c.missingVoters = slices.DeleteFunc(required, func(id NodeID) bool { return c.answers[id] != nil })
	recoveredCount, incompleteCount, quorumSize := 0, 0, Membership{Voters: c.voters}.getQuorumSize()
	for _, id := range c.voters {
		if answer := c.answers[id]; answer != nil && answer.IsRecovered {
			recoveredCount++
		} else if answer != nil && answer.IsIncomplete {
			incompleteCount++
		}
	}
	switch {
	case len(c.voters) == 0:
		return false
	case c.isOverridden:
		return true
	case !isVoter && !isChangePending && recoveredCount >= quorumSize:
		return true // A promotion of this learner would have left a trace in every quorum.
	}
	// If a quorum lost its disks, a committed entry may be on none of the others.
	return len(c.missingVoters) == 0 && incompleteCount < quorumSize
}

func (r *replica) evaluateRound() {
	c := &r.recovery
	if !r.isRoundComplete() {
		return
	}
	if c.roundCount++; c.roundCount < probeRoundCount {
		r.startRound()
		return
	}
	c.nonce, c.answers, c.missingVoters = 0, nil, nil
	c.target, c.nextTick = c.highestLast, r.node.tick+reprobeTicks
	if c.phase == phaseProbing {
		c.phase = phaseCatchingUp
		r.log.state.Term, r.log.state.Vote = max(r.log.state.Term, c.highestTerm), r.node.config.ID
		r.durability.isDirty, r.election.lastLeaderTerm = true, r.log.state.Term
		r.createRawNode()
	}
	r.updateRecovery()
	r.processReady()
}

// updateRecovery ends the recovery once the disk has the target, and no longer marks the replica incomplete.
func (r *replica) updateRecovery() {
	c, d := &r.recovery, &r.durability
	switch {
	case c.phase != phaseCatchingUp || d.syncedLast.IsBefore(c.target):
	case r.log.state.IsIncomplete:
		r.log.state.IsIncomplete, d.isDirty = false, true
	case d.syncedLast.Index > 0 && !d.isSyncedIncomplete:
		r.recovery = recovery{phase: phaseRecovered, target: c.target}
		r.isStepped = true
		r.scheduleFirstCampaign(0)
	}
}

func (r *replica) tickRecovery() {
	switch c := &r.recovery; {
	case c.phase == phaseRecovered || c.phase == phaseRebuilding || r.node.tick < c.nextTick:
	case c.nonce == 0:
		r.startProbing()
	default:
		r.sendProbes()
		r.publishStatus()
	}
}

// hasCaughtUp compares with the target and not with a commit index, because after a power cut all of those are stale.
func (r *replica) hasCaughtUp() bool {
	return r.recovery.phase == phaseRecovered && r.leader != 0 && !r.applied.IsBefore(r.recovery.target)
}

// admitMessage reports whether the library may see message, which it can modify.
func (r *replica) admitMessage(message *pb.Message) bool {
	c := &r.recovery
	if c.phase != phaseRecovered && !slices.Contains(c.contacts, message.GetFrom()) {
		c.contacts = append(c.contacts, message.GetFrom())
	}
	if c.phase == phaseProbing || c.phase == phaseRebuilding {
		return false
	}
	r.processReady()
	switch message.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		// Of two voters, neither can be elected without the other.
		isAbstaining := r.log.state.IsIncomplete && len(c.voters) > 2 && !c.isOverridden
		return c.phase == phaseRecovered || !isAbstaining && !getCandidatePosition(message).IsBefore(c.target)
	case pb.MsgTimeoutNow:
		return c.phase == phaseRecovered
	case pb.MsgReadIndex:
		return r.role == raft.StateLeader // The library would forward it under the requester's ID. The requester retries.
	case pb.MsgHeartbeat:
		// The commit index relies on the leader's record of this log, which can predate a loss.
		// A log that ends in the leader's term is known to be a prefix of the leader's.
		if last := r.log.getLast(); last.Term != message.GetTerm() || last.Index < message.GetCommit() {
			message.Commit = new(uint64(0))
			r.sendProbe(message.GetFrom(), 0)
		}
	}
	return true
}
