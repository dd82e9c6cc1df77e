package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxBackoffShift limits the doubling of the election timeout over terms without a leader.
const maxBackoffShift = 4

// election holds a replica's timers. Times are tick numbers.
type election struct {
	preferredLeader NodeID
	// lastLeader is the most recent leader, which led lastLeaderTerm.
	lastLeader     NodeID
	lastLeaderTerm uint64
	// leaderHeardAt is when a follower last heard from its leader.
	leaderHeardAt int
	// campaignAt is when a voter without a leader campaigns.
	campaignAt int
	// campaignedAt is when it last did.
	campaignedAt int
	// heardAt is when a leader last heard from each follower.
	heardAt map[NodeID]int
	// electedAt is when this replica became the leader.
	electedAt int
	// isSendingHeartbeats distinguishes regular heartbeats from those that confirm a read.
	isSendingHeartbeats bool
	placement           placement
}

func (r *replica) observeMessage(message *pb.Message) {
	if message.GetTerm() < r.log.state.Term {
		return
	}
	switch message.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		r.election.leaderHeardAt = r.node.tick
	case pb.MsgPreVote:
		if r.leader == 0 && !getCandidatePosition(message).IsBefore(r.log.getLast()) { // It gets this vote, so give it time to win.
			r.election.campaignAt = max(r.election.campaignAt, r.node.tick+rankTicks+convertToTicks(r.node.health.roundTrip))
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		r.election.heardAt[message.GetFrom()] = r.node.tick
	}
}

func getCandidatePosition(request *pb.Message) Position {
	return Position{request.GetLogTerm(), request.GetIndex()}
}

// isOutranked breaks the tie between two equal pre-candidates, which would otherwise support each other and split the vote.
func (r *replica) isOutranked(request *pb.Message) bool {
	return r.role == raft.StatePreCandidate && request.GetType() == pb.MsgPreVote && request.GetFrom() > r.node.config.ID &&
		request.GetTerm() == r.log.state.Term+1 && getCandidatePosition(request) == r.log.getLast() &&
		r.node.tick-r.election.campaignedAt <= 1+convertToTicks(r.node.health.roundTrip)
}

func (r *replica) observeRoleChange(previousTerm uint64, previousRole raft.StateType) {
	e := &r.election
	if r.leader != 0 {
		e.lastLeader, e.lastLeaderTerm = r.leader, r.log.state.Term
		r.reads.isRoundDue = true
	} else if r.log.state.Term != previousTerm {
		r.scheduleNextCampaign()
	} else if previousRole == raft.StateLeader { // It stepped down, so the others go first.
		e.campaignAt = r.node.tick + 2*electionTicks
	}
	if r.role == raft.StateLeader {
		e.electedAt, e.placement = r.node.tick, placement{}
		clear(e.heardAt)
	}
}

// scheduleFirstCampaign gives each voter its own turn, from delayTicks on: the preferred leader first, a slow node last.
func (r *replica) scheduleFirstCampaign(delayTicks int) {
	successors := r.listSuccessors(r.election.lastLeader)
	rank := slices.Index(successors, r.node.config.ID)
	if rank < 0 || slices.ContainsFunc(successors, r.node.isSlowerThan) {
		rank = len(successors)
	}
	r.election.campaignAt = r.node.tick + delayTicks + rank*rankTicks
}

// scheduleNextCampaign leaves an election in progress time to finish, however slow all links or disks are.
func (r *replica) scheduleNextCampaign() {
	failedCount := 0
	if e := &r.election; r.log.state.Term > e.lastLeaderTerm {
		failedCount = int(min(r.log.state.Term-e.lastLeaderTerm-1, maxBackoffShift))
	}
	timeout := leaseTicks<<failedCount + 2*convertToTicks(min(r.node.health.delay, maxDelay))
	r.election.campaignAt = r.node.tick + timeout + r.node.random.IntN(timeout)
}

// listSuccessors orders the voters other than leader. Groups with the same
// preferred leader get different orders, so that they spread when it fails.
func (r *replica) listSuccessors(leader NodeID) []NodeID {
	preferred, rotation := r.election.preferredLeader, 0
	for _, other := range r.node.replicas {
		if other.id < r.id && other.election.preferredLeader == preferred {
			rotation++
		}
	}
	voters := slices.DeleteFunc(slices.Clone(r.log.membership.Voters), func(id NodeID) bool { return id == leader || id == preferred })
	if len(voters) > 0 {
		rotation %= len(voters)
		voters = slices.Concat(voters[rotation:], voters[:rotation])
	}
	if preferred != leader && r.log.membership.HasVoter(preferred) {
		voters = slices.Insert(voters, 0, preferred)
	}
	return voters
}

func (r *replica) tickElection() {
	switch tick := r.node.tick; {
	case r.role == raft.StateLeader:
		r.tickLeader()
	case r.leader != 0:
		if tick-r.election.leaderHeardAt > leaseTicks+r.node.getSlackTicks() {
			r.forgetLeader(electionTicks - leaseTicks - 1)
		}
	case r.isVoteUnsynced(): // The election that it belongs to has not had its chance yet.
		r.election.campaignAt = max(r.election.campaignAt, tick+leaseTicks+convertToTicks(min(r.node.health.delay, maxDelay)))
	case r.recovery.phase == phaseRecovered && r.log.membership.HasVoter(r.node.config.ID) && tick >= r.election.campaignAt+r.getVoteSyncTicks():
		r.scheduleNextCampaign()
		r.election.campaignedAt = tick
		r.stepMessage(newLocalMessage(pb.MsgHup))
	}
}

// getVoteSyncTicks is how much longer a candidate waits if its quorum includes a voter slower than itself.
// It is read at every tick, because a slow disk shows only as a write goes on.
func (r *replica) getVoteSyncTicks() int {
	if r.role != raft.StateCandidate {
		return 0
	}
	delays := []time.Duration{r.node.health.delay}
	for _, id := range r.log.membership.Voters {
		if delay, isKnown := r.node.getPeerDelay(id); isKnown {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	quorumDelay := delays[min(r.log.membership.getQuorumSize(), len(delays))-1]
	return 3 * convertToTicks(min(max(0, quorumDelay-r.node.health.delay), maxDelay))
}

func (r *replica) forgetLeader(campaignDelayTicks int) {
	r.stepMessage(newLocalMessage(pb.MsgForgetLeader))
	r.scheduleFirstCampaign(campaignDelayTicks)
}

// ReportDisconnected tells the node that the connection from peer has closed, so that its groups
// need not wait for their timeouts. If peer is alive, the other voters refuse the campaign.
func (n *Node) ReportDisconnected(peer NodeID) {
	for _, r := range n.replicas {
		if r.processReady(); r.leader == peer {
			r.forgetLeader(1)
		}
	}
}

func (r *replica) tickLeader() {
	if r.hasLostQuorum() {
		r.stepDown()
		return
	}
	if r.node.tick%heartbeatTicks == 0 { // All groups send in the same tick, and so in one packet for each peer.
		r.election.isSendingHeartbeats = true
		r.getRaw().Tick()
		r.processReady()
		r.election.isSendingHeartbeats = false
	}
	r.tickPlacement()
	r.tickMembership()
}

// hasLostQuorum reports whether a leader should step down. That only helps if the other voters can form a quorum without it.
// If one has already failed, the same two must elect a leader again, and the election only lengthens a stall between them.
func (r *replica) hasLostQuorum() bool {
	timeout := r.node.getResponseTicks()
	canOthersElect := r.log.membership.hasQuorum(func(id NodeID) bool { return r.isHeardWithin(id, timeout+degradedQuorumTicks) })
	if !canOthersElect {
		timeout += degradedQuorumTicks
	}
	isQuorumHeard := r.log.membership.hasQuorum(func(id NodeID) bool { return id == r.node.config.ID || r.isHeardWithin(id, timeout) })
	return !isQuorumHeard && r.node.tick-r.election.electedAt > timeout
}

// getSlackTicks extends timeouts by the scheduling delay, and while even this node's best link is slow, as on an overloaded machine.
func (n *Node) getSlackTicks() int {
	return convertToTicks(n.config.SchedulingDelay) + 3*convertToTicks(n.health.roundTrip)
}

func (n *Node) getResponseTicks() int { return quorumTicks + n.getSlackTicks() }

// isResponsive reports whether a leader has recently heard from the member id.
func (r *replica) isResponsive(id NodeID) bool {
	return id == r.node.config.ID || r.isHeardWithin(id, r.node.getResponseTicks())
}

// isHeardWithin reports whether another member has answered this leader in the last tickCount ticks.
func (r *replica) isHeardWithin(id NodeID, tickCount int) bool {
	heardAt, isHeard := r.election.heardAt[id]
	return isHeard && r.node.tick-heardAt <= tickCount
}

func (r *replica) getProgress(id NodeID) (found tracker.Progress) {
	r.raw.WithProgress(func(member NodeID, _ raft.ProgressType, progress tracker.Progress) {
		if member == id {
			found = progress
		}
	})
	return found
}

// getMatch returns the last entry that id has acknowledged to this leader. Its term is zero if it is compacted.
func (r *replica) getMatch(id NodeID) Position {
	index := r.getProgress(id).Match
	term, _ := r.log.Term(index)
	return Position{term, index}
}

func newLocalMessage(kind pb.MessageType) *pb.Message {
	return &pb.Message{Type: kind.Enum(), From: new(raft.LocalAppendThread)}
}

// stepDown uses the library's quorum check: the first marks all followers inactive, and the second finds no quorum.
func (r *replica) stepDown() {
	r.stepMessage(newLocalMessage(pb.MsgCheckQuorum))
	r.stepMessage(newLocalMessage(pb.MsgCheckQuorum))
	r.processReady()
}

// restartTerm makes a leader stand for the next term at once, as in a transfer to itself.
func (r *replica) restartTerm() {
	if len(r.log.membership.Voters) == 1 { // A quorum check never fails for a sole voter.
		r.stepMessage(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(r.node.config.ID), Term: new(r.log.state.Term + 1)})
	} else {
		r.stepDown()
	}
	r.stepMessage(newLocalMessage(pb.MsgTimeoutNow))
	r.processReady()
}
