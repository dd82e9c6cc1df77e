package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/consensus/logstore"
	"github.com/serinth-live/serinth/internal/transport"
)

// A snapshot has its own stream, so that it delays no heartbeat. The leader sends an offer, then the
// content of the snapshot's file in chunks. The follower answers kindStored once it has synced that file.
//
//	offer | group (4, little-endian) | term (8) | size of the file (8) |
const (
	snapshotService = "raft-snapshot"
	kindOffer       = 1
	kindChunk       = 2
	kindStored      = 3

	offerSize       = 20
	chunkSize       = 256 << 10
	maxSnapshotSize = 2 << 30
	// chunkTimeout limits each chunk, and storeTimeout the follower's sync.
	chunkTimeout = 5 * time.Second
	storeTimeout = 30 * time.Second
	// transferRetryDelay paces transfers to a follower that cannot store them.
	transferRetryDelay = 200 * time.Millisecond
)

type capture struct {
	group    *Group
	snapshot core.Snapshot
}

func (h *Host) storeCaptures() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case next := <-h.captures:
			err := h.storeSnapshot(next.group, next.snapshot, func(isStored bool) {
				h.node.FinishSnapshot(next.group.id, next.snapshot.SnapshotHeader, len(next.snapshot.Data), isStored)
			})
			if err != nil && !errors.Is(err, ErrStopped) {
				h.env.Logger.Warn("the Raft log cannot be compacted", "error", err)
			}
		}
	}
}

// storeSnapshot saves snapshot and calls finish under the mutex, unless group has been removed.
func (h *Host) storeSnapshot(group *Group, snapshot core.Snapshot, finish func(isStored bool)) error {
	h.storageMutex.Lock()
	defer h.storageMutex.Unlock()
	if h.ctx.Err() != nil || h.GetGroup(group.id) != group {
		return ErrStopped
	}
	err := h.store.SaveSnapshot(group.id, snapshot)
	if err != nil {
		h.metrics.failedWrites.Inc()
	} else {
		h.metrics.storedSnapshots.Inc()
	}
	h.updateNode(func() { finish(err == nil) })
	return err
}

func (h *Host) transferSnapshot(transfer core.SnapshotTransfer) {
	result := core.TransferUnavailable
	snapshot, file, err := h.store.LoadSnapshot(transfer.Group)
	if err == nil && snapshot.Position.Index <= transfer.MaxIndex {
		result = core.TransferDelivered
		if err = h.sendSnapshot(transfer, file); err != nil {
			result = core.TransferFailed
		}
	}
	if err != nil && h.ctx.Err() == nil {
		h.env.Logger.Warn("snapshot transfer failed", "group", transfer.Group, "peer", h.getName(transfer.Peer), "error", err)
		_ = async.Sleep(h.ctx, transferRetryDelay)
	}
	h.updateNode(func() { h.node.FinishTransfer(transfer, result) })
}

func (h *Host) sendSnapshot(transfer core.SnapshotTransfer, file []byte) error {
	member, isKnown := h.resolveMember(h.getName(transfer.Peer))
	if !isKnown {
		return errors.New("the peer's address is unknown")
	}
	conn, err := h.endpoint.Dial(h.ctx, member, snapshotService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	offer := binary.LittleEndian.AppendUint32(nil, uint32(transfer.Group))
	conn.Write(kindOffer, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(offer, transfer.Term), uint64(len(file))))
	for chunk := range slices.Chunk(file, chunkSize) {
		if err := errors.Join(conn.SetWriteDeadline(time.Now().Add(chunkTimeout)), conn.Send(kindChunk, chunk)); err != nil {
			return err
		}
	}
	_, err = receiveKind(conn, kindStored, storeTimeout)
	return err
}

func receiveKind(conn *transport.Conn, expectedKind byte, timeout time.Duration) ([]byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	kind, payload, err := conn.Receive()
	if err == nil && kind != expectedKind {
		err = fmt.Errorf("message from %s has kind %d, expected %d", conn.Peer(), kind, expectedKind)
	}
	return payload, err
}

func (h *Host) receiveSnapshot(_ context.Context, conn *transport.Conn) error {
	offer, err := receiveKind(conn, kindOffer, chunkTimeout)
	if err != nil {
		return err
	} else if len(offer) != offerSize {
		return h.refuseMessage(conn, fmt.Errorf("snapshot offer has %d bytes, expected %d", len(offer), offerSize))
	}
	id, term, size := GroupID(binary.LittleEndian.Uint32(offer)), binary.LittleEndian.Uint64(offer[4:]), binary.LittleEndian.Uint64(offer[12:])
	group := h.GetGroup(id)
	if group == nil {
		return fmt.Errorf("snapshot of group %d: %w", id, ErrUnknownGroup)
	} else if size > maxSnapshotSize {
		return h.refuseMessage(conn, fmt.Errorf("snapshot has %d bytes, limit %d", size, maxSnapshotSize))
	}
	file := make([]byte, 0, size)
	for uint64(len(file)) < size {
		chunk, err := receiveKind(conn, kindChunk, chunkTimeout)
		if err != nil {
			return err
		}
		file = append(file, chunk...)
	}
	snapshot, err := logstore.DecodeSnapshot(id, file)
	if err == nil && term < max(1, snapshot.Position.Term) {
		err = fmt.Errorf("snapshot of term %d was sent in term %d", snapshot.Position.Term, term)
	}
	if err != nil {
		return h.refuseMessage(conn, err)
	}
	err = h.storeSnapshot(group, snapshot, func(isStored bool) {
		if isStored {
			h.node.ReceiveSnapshot(getNodeID(conn.Peer()), id, term, snapshot)
		}
	})
	if err != nil {
		return err
	}
	h.env.Logger.Info("received snapshot", "group", id, "index", snapshot.Position.Index, "bytes", len(file), "peer", conn.Peer())
	return conn.Send(kindStored)
}
