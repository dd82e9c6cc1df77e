package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func decodeMembershipChange(entry *pb.Entry) *pb.ConfChange {
	change := &pb.ConfChange{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		panic(fmt.Sprintf("decode membership change at index %d: %v", entry.GetIndex(), err))
	}
	return change
}

func newMembershipChange(kind pb.ConfChangeType, id NodeID) *pb.ConfChange {
	return &pb.ConfChange{Type: kind.Enum(), NodeId: &id}
}

func (r *replica) applyMembershipChange(entry *pb.Entry) {
	state := r.getRaw().ApplyConfChange(decodeMembershipChange(entry))
	r.log.membership = Membership{Voters: state.GetVoters(), Learners: state.GetLearners()}
	r.snapshots.isDue = true // A new member accepts only a snapshot that lists it.
}

// findPendingChanges returns the index of the last unapplied membership change, and the voters that such changes add.
func (r *replica) findPendingChanges() (lastIndex uint64, addedVoters []NodeID) {
	for _, entry := range r.log.getEntriesAfter(r.applied.Index) {
		if entry.GetType() != pb.EntryNormal {
			lastIndex = entry.GetIndex()
			if change := decodeMembershipChange(entry); change.GetType() == pb.ConfChangeAddNode {
				addedVoters = append(addedVoters, change.GetNodeId())
			}
		}
	}
	return lastIndex, addedVoters
}

// Validate refuses a membership without voters, or one that lists a node twice.
func (m Membership) Validate() error {
	members := mergeNodes(m.Voters, m.Learners)
	if len(m.Voters) == 0 || len(members) != len(m.Voters)+len(m.Learners) || members[0] == 0 {
		return fmt.Errorf("membership has voters %v and learners %v, expected distinct nodes and at least one voter", m.Voters, m.Learners)
	}
	return nil
}

// StepMembership moves group towards target by at most one change, and reports whether it has arrived.
// The caller repeats it about once a tick. A leader that target does not list as a voter
// hands over last, and the caller then continues on the new leader.
func (n *Node) StepMembership(group GroupID, target Membership) (isDone bool, err error) {
	r := n.getReplica(group)
	if r == nil {
		return false, ErrUnknownGroup
	}
	r.processReady()
	if err := target.Validate(); err != nil {
		return false, err
	} else if err := r.checkLeader(); err != nil {
		return false, err
	}
	if index, _ := r.findPendingChanges(); index != 0 {
		return false, nil
	}
	current := r.log.membership
	if slices.Equal(current.Voters, mergeNodes(target.Voters)) && slices.Equal(current.Learners, mergeNodes(target.Learners)) {
		return true, nil
	}
	if change := r.chooseMembershipChange(target); change != nil {
		return false, r.getRaw().ProposeConfChange(change)
	}
	if !target.HasVoter(n.config.ID) && !slices.ContainsFunc(target.Voters, func(id NodeID) bool { return !current.HasVoter(id) }) {
		if index := slices.IndexFunc(target.Voters, r.isReadyToLead); index >= 0 {
			r.startHandover(target.Voters[index])
		}
	}
	return false, nil
}

// chooseMembershipChange returns nil if no step is safe yet. A new voter first catches up as a learner. A responsive
// voter leaves only after the new voters have joined; an unresponsive one at once, since it only enlarges the quorum.
func (r *replica) chooseMembershipChange(target Membership) *pb.ConfChange {
	current, isPromotionPending := r.log.membership, false
	for _, id := range current.Learners {
		if !target.HasMember(id) {
			return newMembershipChange(pb.ConfChangeRemoveNode, id)
		}
	}
	for _, id := range slices.Concat(target.Voters, target.Learners) {
		if !current.HasMember(id) {
			return newMembershipChange(pb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range target.Voters {
		if isLearner := !current.HasVoter(id); isLearner && r.isReplicating(id) {
			return newMembershipChange(pb.ConfChangeAddNode, id)
		} else if isLearner {
			isPromotionPending = true
		}
	}
	for i, id := range current.Voters {
		remaining := Membership{Voters: slices.Delete(slices.Clone(current.Voters), i, i+1)}
		if target.HasVoter(id) || id == r.node.config.ID || isPromotionPending && (r.isResponsive(id) || len(remaining.Voters) < 2) ||
			r.countResponsive(remaining.Voters) < remaining.getQuorumSize() {
			continue
		}
		if target.HasMember(id) {
			return newMembershipChange(pb.ConfChangeAddLearnerNode, id)
		}
		return newMembershipChange(pb.ConfChangeRemoveNode, id)
	}
	return nil
}
