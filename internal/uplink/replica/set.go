package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// Set is the replicas of one aggregator.
type Set struct {
	// Host replicates the shards. A group's ID is its shard.
	Host *consensus.Host

	getView       func() *control.View
	replicas      []atomic.Pointer[Replica] // By shard.
	statusChanges *control.Value[struct{}]
	failures      chan error
}

// Open opens the shards in the node's data directory and those that the view assigns to the node.
func Open(env *platform.Environment, endpoint *transport.Endpoint, getView func() *control.View) (*Set, error) {
	view := getView()
	s := &Set{
		getView: getView, replicas: make([]atomic.Pointer[Replica], len(view.Shards)),
		statusChanges: control.NewValue(struct{}{}), failures: make(chan error, 1),
	}
	options := consensus.Options{
		NewStateMachine:  s.createReplica,
		IsCommitDeferred: true,
		SchedulingDelay:  getSchedulingDelay(len(view.Aggregators)),
		ResolvePeer:      func(name config.Name) (config.Member, bool) { return getView().GetMember(name) },
	}
	for shard, replicas := range view.Shards {
		if slices.Contains(replicas, env.Config.Name) {
			options.Groups = append(options.Groups, GetGroupOptions(shard, replicas))
		}
	}
	var err error
	if s.Host, err = consensus.Open(env, endpoint, options); err != nil {
		return nil, fmt.Errorf("open shards: %w", err)
	}
	return s, nil
}

// GetGroupOptions describes the Raft group of a shard with the given replicas.
func GetGroupOptions(shard int, replicas []config.Name) consensus.GroupOptions {
	return consensus.GroupOptions{ID: consensus.GroupID(shard), Membership: consensus.Membership{Voters: replicas}, PreferredLeader: replicas[0]}
}

func (s *Set) createReplica(group *consensus.Group) consensus.StateMachine {
	replica := &Replica{Group: group, set: s, state: dedup.NewState()}
	if shard := replica.GetShard(); shard < len(s.replicas) {
		s.replicas[shard].Store(replica)
	} else {
		s.fail(fmt.Errorf("data directory has shard %d, but shard_count is %d", shard, len(s.replicas)))
	}
	return replica
}

func (s *Set) fail(err error) {
	select {
	case s.failures <- err:
	default: // The first failure stops the node.
	}
}

// Run replicates until ctx ends or a replica fails.
func (s *Set) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hostResult := make(chan error)
	go func() { hostResult <- s.Host.Run(ctx) }()
	select {
	case err := <-hostResult:
		return err
	case err := <-s.failures:
		cancel()
		return errors.Join(err, <-hostResult)
	}
}

// GetReplica returns the node's replica of shard, or nil if it has none.
func (s *Set) GetReplica(shard int) *Replica {
	if shard < 0 || shard >= len(s.replicas) {
		return nil
	}
	return s.replicas[shard].Load()
}

// GetReplicas returns the node's replicas in order of their shards.
func (s *Set) GetReplicas() (replicas []*Replica) {
	for shard := range s.replicas {
		if replica := s.replicas[shard].Load(); replica != nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// getSchedulingDelay grows from zero for three aggregators to 180 ms for twelve, as the number of gateways does. A leader that is
// merely busy keeps its shard, because a move makes every gateway resend, and takes the delay to the successor. See journal/election-storms.md.
func getSchedulingDelay(aggregatorCount int) time.Duration {
	return time.Duration(min(max(aggregatorCount-3, 0), 9)) * 20 * time.Millisecond
}
