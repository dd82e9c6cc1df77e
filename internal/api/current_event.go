package api

import (
	"cmp"
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
)

// getNewestEvent returns the newest event of which this hub has heard. Only a read of the shards shows that it is current.
func (o totalsOperations) getNewestEvent() uint32 {
	return max(o.machine.GetNewestEvent(), o.reader.GetShardEvent())
}

// resolveEvent replaces [client.CurrentEvent] with the result of getNewestEvent, and refuses an event that has not started.
func (s *Server) resolveEvent(ctx context.Context, event uint32, getNewestEvent func() uint32) (uint32, error) {
	if event > getNewestEvent() { // Another hub may just have acknowledged its start.
		if err := s.machine.ReadBarrier(ctx); err != nil {
			return 0, err
		}
	}
	current := getNewestEvent()
	if event > current {
		return 0, huma.Error404NotFound(fmt.Sprintf("event %d does not exist; the current event is %d", event, current))
	}
	return cmp.Or(event, current), nil
}

// readEvent calls read, which must read the shards, with the number of the requested event, and returns that number.
// The start of an event is acknowledged only once every shard has it, and each reply names its shard's event.
// A hub that is behind therefore notices it without the control log, and calls read again.
func (o totalsOperations) readEvent(ctx context.Context, requestedEvent uint32, read func(event uint32) error) (uint32, error) {
	for {
		event, err := o.resolveEvent(ctx, requestedEvent, o.getNewestEvent)
		if err == nil {
			err = read(event)
		}
		if err != nil || requestedEvent != client.CurrentEvent || o.reader.GetShardEvent() <= event {
			return event, err
		}
	}
}

// readEventOfAllShards is readEvent for a read of every shard. It completes the start of an event that some shards
// still lack, so that no later read on another hub returns the earlier one.
func (o totalsOperations) readEventOfAllShards(ctx context.Context, requestedEvent uint32, read func(event uint32) error) (uint32, error) {
	event, err := o.readEvent(ctx, requestedEvent, read)
	if err == nil && requestedEvent == client.CurrentEvent {
		err = o.reader.AdvanceEvent(ctx, event)
	}
	return event, err
}
