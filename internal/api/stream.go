package api

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/control"
)

const (
	eventStreamType = "text/event-stream"
	// streamInterval is the time between the reads that all streams of a hub share.
	streamInterval = 100 * time.Millisecond
	// streamHeartbeatInterval is the longest silence of a stream.
	streamHeartbeatInterval = 500 * time.Millisecond
	// staleAge is the age beyond which a stream marks its totals as stale.
	staleAge = time.Second
)

// totalsEvent is one read of the totals, encoded once for all streams.
type totalsEvent struct {
	// startedAt is when the read began. The totals include everything acknowledged before it.
	startedAt   time.Duration
	encodeFresh func() ([]byte, error)
	encodeStale func() ([]byte, error)
}

// totalsBroadcast reads the totals periodically while there is a stream, so that the shards' load does not depend on the number of screens.
type totalsBroadcast struct {
	totalsOperations
	latest *control.Value[*totalsEvent]

	mutex       sync.Mutex
	streamCount int
	isPolling   bool
}

func (o totalsOperations) addStreamOperation() {
	broadcast := &totalsBroadcast{totalsOperations: o, latest: control.NewValue[*totalsEvent](nil)}
	Register(o.Server, Operation{
		Route: "GET /v1/totals/stream", ID: "streamTotals", Summary: "Stream the current event's totals", ContentType: eventStreamType, Class: ClassStream,
	}, func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
		// A shared read may have begun before this request, and could be lower than what the client has seen elsewhere.
		first, err := broadcast.readEvent(ctx)
		if err != nil {
			return nil, err
		}
		return &huma.StreamResponse{Body: func(ctx huma.Context) { broadcast.serveStream(ctx, first) }}, nil
	})
}

func (b *totalsBroadcast) readEvent(ctx context.Context) (*totalsEvent, error) {
	ctx, cancel := context.WithTimeout(ctx, classLimits[ClassRead].timeout)
	defer cancel()
	startedAt := b.env.Clock.Now()
	totals, err := b.readTotals(ctx, client.CurrentEvent)
	newEncoder := func(isStale bool) func() ([]byte, error) {
		return sync.OnceValues(func() ([]byte, error) {
			marked := totals
			marked.IsStale = isStale
			data, err := json.Marshal(marked)
			return fmt.Appendf(nil, "data: %s\n\n", data), err
		})
	}
	return &totalsEvent{startedAt, newEncoder(false), newEncoder(true)}, err
}

// serveStream sends first, and then the newest shared read. A slow client skips reads; nothing queues for it.
func (b *totalsBroadcast) serveStream(ctx huma.Context, first *totalsEvent) {
	defer b.addStream(ctx.Context())()
	ctx.SetHeader("Content-Type", eventStreamType)
	// Only a read that began after first had ended is certain not to be lower.
	current, firstEndedAt := first, b.env.Clock.Now()
	for {
		latest, changed := b.latest.Watch()
		if latest != nil && latest.startedAt > firstEndedAt {
			current = latest
		}
		if b.sendEvent(ctx, current) != nil {
			return
		}
		select {
		case <-ctx.Context().Done():
			return
		case <-changed:
		case <-time.After(streamHeartbeatInterval):
		}
	}
}

func (b *totalsBroadcast) sendEvent(ctx huma.Context, event *totalsEvent) error {
	encode := event.encodeFresh
	if b.env.Clock.Now()-event.startedAt > staleAge {
		encode = event.encodeStale
	}
	data, err := encode()
	if err != nil {
		return err
	}
	setWriteTimeout(ctx, writeTimeout)
	if _, err := ctx.BodyWriter().Write(data); err != nil {
		return err
	}
	return getResponseController(ctx).Flush()
}

// addStream starts polling if necessary. The returned function removes the stream.
func (b *totalsBroadcast) addStream(ctx context.Context) func() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.streamCount++; !b.isPolling {
		b.isPolling = true
		go b.pollTotals(context.WithoutCancel(ctx))
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.streamCount--
	}
}

func (b *totalsBroadcast) pollTotals(ctx context.Context) {
	ticker := time.NewTicker(streamInterval)
	defer ticker.Stop()
	for range ticker.C {
		b.mutex.Lock()
		isPolling := b.streamCount > 0
		b.isPolling = isPolling
		b.mutex.Unlock()
		if !isPolling {
			return
		}
		if event, err := b.readEvent(ctx); err == nil { // After a failure the streams mark their last totals as stale.
			b.latest.Set(event)
		}
	}
}
