package totals

import (
	"context"
	"slices"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/replica"
)

// GetShardEvent returns the newest event that any shard has named in a reply, or 0.
// After a read, it is at least every event for which [Client.AdvanceEvent] had returned, on any hub, before that read.
func (c *Client) GetShardEvent() (event uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shardEvent := range c.shardEvents {
		event = max(event, shardEvent)
	}
	return event
}

// AdvanceEvent returns nil once every shard has event, which must have started, or a later one.
// It sends nothing to a shard that has already named it.
func (c *Client) AdvanceEvent(ctx context.Context, event uint32) error {
	requests := c.addressAllShards(shardRequest{Operation: operationCommand, Event: event, Command: dedup.NewNoOpCommand()})
	c.mutex.Lock()
	requests = slices.DeleteFunc(requests, func(request shardRequest) bool { return c.shardEvents[request.Shard] >= event })
	c.mutex.Unlock()
	if len(requests) == 0 {
		return nil
	}
	_, err := c.callShards(ctx, readSchedule, requests)
	return err
}

func (c *Client) observeShardEvent(shard int, event uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shardEvents[shard] = max(c.shardEvents[shard], event)
}

// shardsAtEvent proposes commands with the hub's event, of which the aggregator may not have heard yet.
type shardsAtEvent struct {
	replica.Shards
	event uint32
}

func (s shardsAtEvent) GetCurrentEvent() uint32 { return max(s.Shards.GetCurrentEvent(), s.event) }
