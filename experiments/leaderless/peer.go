package leaderless

import (
	"context"
	"maps"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	peerService = "leaderless"
	// heartbeatInterval equals Raft's, so that the two designs idle at a similar cost.
	heartbeatInterval = 40 * time.Millisecond
	// suspicionTimeout is the age of the last answered probe beyond which a peer counts as failed.
	// A wrong suspicion only sends reports to two nodes for a moment, so it can be shorter than an election timeout.
	suspicionTimeout = 100 * time.Millisecond
	// relayDelay lets an origin deliver its own entries before another node does.
	relayDelay           = 100 * time.Millisecond
	maxMessageEntryCount = 64
	maxMessageSize       = 64 << 20
)

// offer is what the dialer of a stream sends.
type offer struct {
	_ struct{} `cbor:",toarray"`
	// Probe is the time of the sender's last heartbeat or read barrier.
	Probe   time.Duration
	Entries []entry
}

// progress is what the listener sends, at first and after each probe or sync.
type progress struct {
	_                struct{} `cbor:",toarray"`
	Probe            time.Duration
	Received, Synced vector
	IsCaughtUp       bool
}

// peer is what a node knows from its stream to another.
type peer struct {
	config.Member
	progress
	// initial is what the peer had when the stream opened, or nil while there is no stream.
	initial vector
}

func sendValue(conn *transport.Conn, value any) error {
	payload, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return conn.Send(0, payload)
}

// receiveValues passes each message to handle, under the node's mutex. When the stream fails, the returned context ends.
func receiveValues[T any](ctx context.Context, n *node, conn *transport.Conn, handle func(T)) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	conn.SetMaxMessageSize(maxMessageSize)
	go func() {
		defer close(stopped)
		for {
			var value T
			_, payload, err := conn.Receive()
			if err == nil {
				err = cbor.Unmarshal(payload, &value)
			}
			if err != nil {
				cancel(err)
				return
			}
			n.update(func() { handle(value) })
		}
	}()
	return ctx, func() { conn.Close(); <-stopped }
}

func (n *node) servePeer(ctx context.Context, conn *transport.Conn) error {
	var probe time.Duration
	ctx, stop := receiveValues(ctx, n, conn, func(received offer) {
		probe = received.Probe
		for _, offered := range received.Entries {
			n.addEntry(loggedEntry{entry: offered, receivedAt: n.env.Clock.Now()})
		}
	})
	defer stop()
	var sent progress
	for {
		err := n.waitUntil(ctx, func() bool {
			if sent.Synced != nil && sent.Probe == probe && sent.Synced.covers(n.synced) {
				return false
			}
			sent = progress{Probe: probe, Received: maps.Clone(n.received), Synced: n.synced, IsCaughtUp: n.isCaughtUp}
			return true
		})
		if err == nil {
			err = sendValue(conn, sent)
		}
		if err != nil {
			return err
		}
	}
}

func (n *node) feedPeer(ctx context.Context, p *peer, conn *transport.Conn) error {
	feed := feedCursor{delivered: vector{}}
	ctx, stop := receiveValues(ctx, n, conn, func(received progress) {
		if p.progress = received; p.initial == nil {
			p.initial = received.Received
		}
		for origin, sequence := range received.Received {
			feed.delivered[origin] = max(feed.delivered[origin], sequence)
		}
	})
	defer n.update(func() { p.initial, p.progress = nil, progress{} })
	defer stop()
	var sent offer
	for {
		err := n.waitUntil(ctx, func() bool {
			if p.initial == nil {
				return false
			}
			isProbeDue := sent.Probe != n.probe
			sent = offer{Probe: n.probe, Entries: feed.takeEntries(n.log, n.origin, n.env.Clock.Now())}
			return isProbeDue || len(sent.Entries) > 0
		})
		if err == nil {
			err = sendValue(conn, sent)
		}
		if err != nil {
			return err
		}
	}
}

// feedCursor is the position of one stream in the log.
type feedCursor struct {
	// delivered is what the peer has or has been sent. It includes every entry before position.
	delivered vector
	position  int
}

// takeEntries returns the peer's next missing entries in log order: the origin's at once, and others after relayDelay.
func (f *feedCursor) takeEntries(log []loggedEntry, origin uint64, now time.Duration) (entries []entry) {
	for _, logged := range log[f.position:] {
		if len(entries) == maxMessageEntryCount {
			break
		} else if f.delivered.isNext(logged.entry) && (logged.Origin == origin || now-logged.receivedAt >= relayDelay) {
			entries = append(entries, logged.entry)
			f.delivered[logged.Origin] = logged.Sequence
		}
	}
	for f.position < len(log) && f.delivered.contains(log[f.position].entry) {
		f.position++
	}
	return entries
}
