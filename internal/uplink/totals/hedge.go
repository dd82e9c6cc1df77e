package totals

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// retryDelay separates attempts after one that failed at once, as on a replica that is starting or down.
const retryDelay = 20 * time.Millisecond

// schedule is the timing of one kind of request.
type schedule struct {
	// hedgeDelay is how long an attempt runs before the next replica is asked as well.
	hedgeDelay time.Duration
	timeout    time.Duration
}

var (
	// A read outlasts a failover many times before it fails.
	readSchedule = schedule{hedgeDelay: 40 * time.Millisecond, timeout: 3 * time.Second}
	bulkSchedule = schedule{hedgeDelay: 500 * time.Millisecond, timeout: 15 * time.Second}
)

// shardRoute is what a client remembers of a shard.
type shardRoute struct {
	preferred config.Name
	table     *dedup.SectionTable
}

// pendingShard is a request that no replica has answered yet.
type pendingShard struct {
	request shardRequest
	table   *dedup.SectionTable
	// replicas holds those without an attempt in flight, in the order in which to ask them.
	replicas    []config.Name
	nextAttempt time.Time
	lastFailure error
}

type attemptResult struct {
	aggregator config.Name
	requests   []shardRequest
	replies    []shardReply
	err        error
}

// callShards returns a reply for each request, by shard. Each reply to a read has its section table.
// Every attempt starts within this call, which keeps the result linearizable whichever one answers.
func (c *Client) callShards(ctx context.Context, timing schedule, requests []shardRequest) (map[int]shardReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.timeout)
	defer cancel()
	pending, replicaCount := c.createPendingShards(requests)
	replies := make(map[int]shardReply, len(requests))
	results := make(chan attemptResult, replicaCount) // Holds every attempt that can be in flight.
	timer := time.NewTimer(timing.hedgeDelay)
	defer timer.Stop()
	for len(pending) > 0 {
		attempts, nextAttempt := planAttempts(pending, time.Now(), timing.hedgeDelay)
		for aggregator, requests := range attempts {
			go func() {
				replies, err := c.call(ctx, aggregator, timing == bulkSchedule, requests)
				results <- attemptResult{aggregator, requests, replies, err}
			}()
		}
		timer.Reset(time.Until(nextAttempt))
		select {
		case result := <-results:
			c.handleResult(result, pending, replies)
		case <-timer.C:
		case <-ctx.Done():
			return nil, describePending(pending, context.Cause(ctx))
		}
	}
	return replies, nil
}

func (c *Client) createPendingShards(requests []shardRequest) (pending map[int]*pendingShard, replicaCount int) {
	view := c.getView()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending = make(map[int]*pendingShard, len(requests))
	for _, request := range requests {
		route, replicas := c.routes[request.Shard], slices.Clone(view.Shards[request.Shard])
		moveToFront(replicas, route.preferred)
		if route.table != nil {
			request.SectionDigest = route.table.Digest
		}
		pending[request.Shard] = &pendingShard{request: request, table: route.table, replicas: replicas}
		replicaCount += len(replicas)
	}
	return pending, replicaCount
}

func moveToFront(replicas []config.Name, name config.Name) {
	if position := slices.Index(replicas, name); position > 0 {
		copy(replicas[1:], replicas[:position])
		replicas[0] = name
	}
}

// planAttempts groups the attempts that are due by aggregator, and returns when to plan again.
func planAttempts(pending map[int]*pendingShard, now time.Time, hedgeDelay time.Duration) (map[config.Name][]shardRequest, time.Time) {
	attempts, earliest := map[config.Name][]shardRequest{}, now.Add(hedgeDelay)
	for _, shard := range pending {
		if len(shard.replicas) == 0 {
			continue
		}
		if !now.Before(shard.nextAttempt) {
			attempts[shard.replicas[0]] = append(attempts[shard.replicas[0]], shard.request)
			shard.replicas, shard.nextAttempt = shard.replicas[1:], now.Add(hedgeDelay)
		} else if shard.nextAttempt.Before(earliest) {
			earliest = shard.nextAttempt
		}
	}
	return attempts, earliest
}

func (c *Client) handleResult(result attemptResult, pending map[int]*pendingShard, replies map[int]shardReply) {
	if result.err == nil && len(result.replies) != len(result.requests) {
		result.err = fmt.Errorf("%s gave %d replies to %d requests", result.aggregator, len(result.replies), len(result.requests))
	}
	retryAt := time.Now().Add(retryDelay)
	for position, request := range result.requests {
		shard := pending[request.Shard]
		if shard == nil {
			continue
		}
		reply, err := shardReply{}, result.err
		if err == nil {
			if reply = result.replies[position]; reply.Failure != "" {
				err = fmt.Errorf("%s: %s", result.aggregator, reply.Failure)
			}
		}
		if err != nil {
			moveToFront(shard.replicas, reply.Leader)
			shard.replicas, shard.lastFailure = append(shard.replicas, result.aggregator), err
			if retryAt.Before(shard.nextAttempt) {
				shard.nextAttempt = retryAt
			}
			continue
		}
		reply.SectionTable = cmp.Or(reply.SectionTable, shard.table)
		c.updateRoute(request.Shard, shardRoute{cmp.Or(reply.Leader, result.aggregator), reply.SectionTable})
		c.observeShardEvent(request.Shard, reply.CurrentEvent)
		replies[request.Shard] = reply
		delete(pending, request.Shard)
	}
}

func (c *Client) updateRoute(shard int, route shardRoute) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes[shard] = route
}

func describePending(pending map[int]*pendingShard, cause error) error {
	shards := slices.Sorted(maps.Keys(pending))
	if lastFailure := pending[shards[0]].lastFailure; lastFailure != nil && !errors.Is(lastFailure, cause) {
		return fmt.Errorf("%w: shards %v: %w (last failure: %s)", ErrUnavailable, shards, cause, lastFailure.Error())
	}
	return fmt.Errorf("%w: shards %v: %w", ErrUnavailable, shards, cause)
}
