package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/transport"
)

// Each node dials one stream to each peer, and only sends on it. The first message lists the addresses
// that the sender knows, which a node with an empty disk needs in order to reach voters that joined later.
const (
	messageService = "raft"
	kindMembers    = 1
	kindEnvelopes  = 2

	// A message ends with the first envelope that takes it beyond targetMessageSize.
	targetMessageSize = 256 << 10
	maxMessageSize    = targetMessageSize + 2*MaxProposalSize
	// maxQueuedCount bounds the envelopes that wait for a peer. Newer ones are dropped. Raft's flow control bounds their entries.
	maxQueuedCount = 8192
	// peerReviewInterval is how often a peer's address is resolved again.
	peerReviewInterval = 500 * time.Millisecond
	// maxIdleReviewCount is the number of reviews without an envelope after which a peer is forgotten.
	maxIdleReviewCount = 60
)

// peer is the outgoing stream to one node. The host's mutex guards its other fields.
type peer struct {
	id                       core.NodeID
	sendSignal, redialSignal async.Signal
	queue                    []core.Envelope
	isConnected              bool
	idleReviewCount          int
}

// enqueueEnvelope requires the mutex. Raft and probes repeat what is dropped.
func (h *Host) enqueueEnvelope(envelope core.Envelope) {
	p := h.peers[envelope.Peer]
	if p == nil {
		p = &peer{id: envelope.Peer, sendSignal: async.NewSignal(), redialSignal: async.NewSignal()}
		h.peers[p.id] = p
		h.workers.Go(func() { h.maintainPeer(p) })
	}
	switch p.idleReviewCount = 0; {
	case !p.isConnected:
		h.metrics.droppedDisconnected.Inc()
	case len(p.queue) >= maxQueuedCount:
		h.metrics.droppedQueueFull.Inc()
	default:
		if p.queue = append(p.queue, envelope); len(p.queue) == 1 {
			p.sendSignal.Notify()
		}
	}
}

// maintainPeer keeps a stream to the peer's current address for as long as the peer is in use.
func (h *Host) maintainPeer(p *peer) {
	var address string
	stopStream := func() {}
	defer func() { stopStream() }()
	ticker := time.NewTicker(peerReviewInterval)
	defer ticker.Stop()
	for {
		if member, isKnown := h.resolveMember(h.getName(p.id)); isKnown && member.Address != address {
			stopStream()
			address, stopStream = member.Address, h.startStream(p, member)
		}
		select {
		case <-h.ctx.Done():
			return
		case <-p.redialSignal:
			address = ""
		case <-ticker.C:
			if h.removeIdlePeer(p) {
				return
			}
		}
	}
}

func (h *Host) removeIdlePeer(p *peer) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if p.idleReviewCount++; p.idleReviewCount < maxIdleReviewCount {
		return false
	}
	delete(h.peers, p.id)
	return true
}

// startStream returns a function that closes the stream and waits for its goroutine.
func (h *Host) startStream(p *peer, member config.Member) func() {
	ctx, cancel := context.WithCancel(h.ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		h.endpoint.Maintain(ctx, member, messageService, func(ctx context.Context, conn *transport.Conn) error {
			return h.sendEnvelopes(ctx, p, conn)
		})
	}()
	return func() { cancel(); <-stopped }
}

func (h *Host) encodeKnownMembers() ([]byte, error) {
	h.mutex.Lock()
	ids := append(slices.Collect(maps.Keys(h.peers)), h.id)
	h.mutex.Unlock()
	var members []config.Member
	for _, id := range ids {
		if member, isKnown := h.resolveMember(h.getName(id)); isKnown {
			members = append(members, member)
		}
	}
	return cbor.Marshal(members)
}

func (h *Host) sendEnvelopes(ctx context.Context, p *peer, conn *transport.Conn) error {
	members, err := h.encodeKnownMembers()
	if err != nil {
		return err
	}
	if err := conn.Send(kindMembers, members); err != nil {
		return err
	}
	h.updateNode(func() { p.isConnected = true })
	defer h.updateNode(func() { p.isConnected, p.queue = false, nil })
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { // The peer sends nothing, so this reveals a closed stream without waiting for a write to fail.
		_, _, err := conn.Receive()
		cancel(err)
	}()
	var envelopes []core.Envelope
	var buffer []byte
	for p.sendSignal.Wait(ctx) {
		h.mutex.Lock()
		envelopes, p.queue = p.queue, envelopes[:0]
		h.mutex.Unlock()
		for i, envelope := range envelopes {
			if buffer, err = appendEnvelope(buffer, envelope); err != nil {
				return err
			}
			if len(buffer) >= targetMessageSize || i == len(envelopes)-1 {
				if err := conn.Send(kindEnvelopes, buffer); err != nil {
					return err
				}
				buffer = buffer[:0]
			}
		}
		if clear(envelopes); cap(buffer) > 8*targetMessageSize {
			buffer = nil
		}
	}
	return context.Cause(ctx)
}

func (h *Host) refuseMessage(conn *transport.Conn, err error) error {
	h.metrics.refusedMessages.Inc()
	h.env.Logger.Warn("refused a Raft message", "peer", conn.Peer(), "error", err)
	return err
}

func (h *Host) receiveEnvelopes(_ context.Context, conn *transport.Conn) error {
	from := getNodeID(conn.Peer())
	if from == h.id {
		return h.refuseMessage(conn, fmt.Errorf("another node has this node's name %s", conn.Peer()))
	}
	defer h.updateNode(func() { h.node.ReportDisconnected(from) })
	conn.SetMaxMessageSize(maxMessageSize)
	var envelopes []core.Envelope
	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return err
		}
		switch kind {
		case kindMembers:
			err = h.learnMembers(from, payload)
		case kindEnvelopes:
			envelopes, err = parseEnvelopes(envelopes[:0], payload, from, h.id)
		default:
			err = fmt.Errorf("unexpected message kind %d", kind)
		}
		if err != nil {
			return h.refuseMessage(conn, err)
		}
		isAccepted := h.updateNode(func() {
			now := h.env.Clock.Now()
			for _, envelope := range envelopes {
				h.node.Receive(now, envelope)
			}
		})
		if !isAccepted {
			return ErrStopped
		}
		clear(envelopes)
		envelopes = envelopes[:0]
	}
}

// learnMembers also ends the redial backoff towards the sender, which has shown that it is running.
func (h *Host) learnMembers(from core.NodeID, payload []byte) error {
	var members []config.Member
	if err := cbor.Unmarshal(payload, &members); err != nil {
		return fmt.Errorf("decode member list: %w", err)
	}
	h.updateNode(func() {
		for _, member := range members {
			if h.checkName(member.Name) == nil {
				h.learnedMembers[member.Name] = member
			}
		}
		if p := h.peers[from]; p != nil && !p.isConnected {
			p.redialSignal.Notify()
		}
	})
	return nil
}
