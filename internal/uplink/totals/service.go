package totals

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/replica"
)

// Serve makes an aggregator answer the requests of [Client].
func Serve(endpoint *transport.Endpoint, replicas replica.Shards) {
	endpoint.HandleStream(service, []config.Role{config.RoleHub}, func(ctx context.Context, conn *transport.Conn) error {
		var calls errgroup.Group
		calls.SetLimit(maxCallCount)
		ctx, cancel := context.WithCancel(ctx)
		// The calls of a stream read and encode one at a time. An aggregator has few threads, and Raft's
		// goroutines would wait behind every runnable call: after an election, that is all of them at once.
		var workMutex sync.Mutex
		var err error
		for err == nil {
			var received message[shardRequest]
			if err = receiveValue(conn, &received); err == nil && len(received.Items) > replicas.GetShardCount() {
				err = fmt.Errorf("message has %d requests for %d shards", len(received.Items), replicas.GetShardCount())
			} else if err == nil {
				calls.Go(func() error {
					// Every call gets an answer, which lets the hub make another on the stream. A hub that is still waiting asks again.
					ctx, cancel := context.WithTimeout(ctx, readSchedule.timeout)
					defer cancel()
					replies, barrierErr := prepareReplies(ctx, replicas, received.Items)
					workMutex.Lock()
					defer workMutex.Unlock()
					runtime.Gosched() // A goroutine that a mutex wakes runs next, and would pass the thread on in the same way.
					readReplies(replicas, received.Items, replies, cmp.Or(barrierErr, ctx.Err()))
					return sendValue(conn, message[shardReply]{ID: received.ID, Items: replies})
				})
			}
		}
		cancel()
		conn.Close()
		return errors.Join(err, calls.Wait())
	})
}

// prepareReplies does all of a call's waiting: it submits the commands, and passes the barrier for the reads.
func prepareReplies(ctx context.Context, replicas replica.Shards, requests []shardRequest) (replies []shardReply, barrierErr error) {
	replies = make([]shardReply, len(requests))
	var readShards []int
	var commands sync.WaitGroup
	for index, request := range requests {
		switch {
		case !replicas.GetStatus(request.Shard).IsCaughtUp: // Failing at once keeps the hub from waiting.
			replies[index].Failure = fmt.Sprintf("shard %d is not here or has not caught up", request.Shard)
		case request.Operation == operationCommand:
			commands.Go(func() { replies[index] = submitCommand(ctx, replicas, request) })
		default:
			readShards = append(readShards, request.Shard)
		}
	}
	commands.Wait()
	return replies, replicas.ReadBarrier(ctx, readShards)
}

// readReplies completes the replies to reads, or fails them with barrierErr.
func readReplies(replicas replica.Shards, requests []shardRequest, replies []shardReply, barrierErr error) {
	for index, request := range requests {
		if reply := &replies[index]; reply.Failure == "" && request.Operation != operationCommand {
			err := barrierErr
			if err == nil {
				err = replicas.ReadLocal(request.Shard, func(state *dedup.State) { *reply = readState(state, request) })
			}
			if err != nil {
				reply.Failure = err.Error()
			}
		}
		replies[index].Leader = replicas.GetStatus(request.Shard).Leader
	}
}

func submitCommand(ctx context.Context, replicas replica.Shards, request shardRequest) shardReply {
	if request.Command == nil {
		return shardReply{Failure: "request has no command"}
	}
	switch err := replica.Submit(ctx, shardsAtEvent{replicas, request.Event}, request.Shard, *request.Command); {
	case errors.Is(err, dedup.ErrStaleBase):
		return shardReply{IsStaleBase: true}
	case err != nil:
		return shardReply{Failure: err.Error()}
	default:
		return shardReply{CurrentEvent: request.Event}
	}
}

func readState(state *dedup.State, request shardRequest) (reply shardReply) {
	reply.CurrentEvent = state.GetCurrentEvent()
	if table := state.GetSectionTable(); table.Digest != request.SectionDigest {
		reply.SectionTable = table
	}
	var err error
	switch request.Operation {
	case operationSummary:
		reply.Summary = state.GetSummary(request.Event)
	case operationLeaderboard:
		reply.Bands, err = state.GetLeaderboard(request.Event, request.Limit)
	case operationBands:
		reply.Bands, err = state.GetBands(request.Event, request.ContestID, request.BandIDs)
	case operationExport:
		reply.Bands, err = state.ExportBands(request.Event, request.SectionNames)
	case operationContest:
		var result dedup.ContestResult
		result, err = state.GetContestResult(request.Event, request.ContestID, request.Limit)
		reply.Bands, reply.ContestSections = result.Leaders, result.Sections
	default:
		err = fmt.Errorf("unknown operation %d", request.Operation)
	}
	if err != nil {
		reply.Failure = err.Error()
	}
	return reply
}
