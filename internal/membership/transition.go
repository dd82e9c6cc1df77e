package membership

import (
	"context"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
)

// ControlGroup is the only Raft group of the hubs. On aggregators, a group's ID is its shard.
const ControlGroup consensus.GroupID = 0

const transitionPollInterval = 200 * time.Millisecond

// GetControlReplicas returns the target of the control log. A leaving hub
// is a learner until the transition ends, so it renders current frames for as long as gateways use it.
func GetControlReplicas(membership control.Membership) consensus.Membership {
	target := consensus.Membership{Voters: membership.GetTarget().Voters, Version: membership.Index}
	for _, hub := range membership.Hubs {
		if !slices.Contains(target.Voters, hub.Name) {
			target.Learners = append(target.Learners, hub.Name)
		}
	}
	return target
}

func hasSameNames(a, b []config.Name) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func hasReached(actual, target consensus.Membership) bool {
	return hasSameNames(actual.Voters, target.Voters) && hasSameNames(actual.Learners, target.Learners)
}

// FinishTransitions ends each transition once all groups have reached it. It runs on the control log's leader until ctx ends.
func FinishTransitions(ctx context.Context, machine *control.Machine, endpoint *transport.Endpoint, group *consensus.Group) {
	for {
		membership, changed := machine.Membership.Watch()
		var retry <-chan time.Time
		if membership.Transition != nil {
			if hasReached(group.GetStatus().Membership, GetControlReplicas(membership)) && haveShardsMoved(ctx, endpoint, membership) &&
				haveBlobsMoved(ctx, machine, membership) {
				_ = machine.FinishTransition(ctx, membership.Index) // It fails if the membership or the leader has changed, which is seen below.
			}
			retry = time.After(transitionPollInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

func haveShardsMoved(ctx context.Context, endpoint *transport.Endpoint, membership control.Membership) bool {
	shards := surveyNodes(ctx, endpoint, membership.GetTarget().Aggregators)
	for shard, replicas := range membership.Shards {
		if leader, isFound := shards.findLeader(consensus.GroupID(shard)); !isFound || !hasReached(leader.Membership, consensus.Membership{Voters: replicas}) {
			return false
		}
	}
	return true
}

func haveBlobsMoved(ctx context.Context, machine *control.Machine, membership control.Membership) bool {
	target := membership.GetTarget()
	return hasSameNames(target.Voters, membership.Voters) || machine.Blobs.CopyToMajority(ctx, target.GetVoters()) == nil
}
