package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
)

// firstRoutesTimeout covers one round trip on a link with seconds of delay.
const firstRoutesTimeout = 10 * time.Second

var (
	errStalled  = errors.New("aggregator does not answer")
	errReplaced = errors.New("a newer stream reaches the same aggregator")
)

// connection is the shell's handle on the goroutines of one link.
type connection struct {
	close     context.CancelCauseFunc
	hasOutbox async.Signal
}

// runConnection serves one stream to aggregator, direct or relayed, until it fails.
func (f *Forwarder) runConnection(ctx context.Context, conn *transport.Conn, aggregator config.Name) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { conn.Close() })

	dialedAt := time.Now()
	timeout := time.AfterFunc(firstRoutesTimeout, func() { cancel(errStalled) })
	kind, payload, err := conn.Receive()
	timeout.Stop()
	if err != nil {
		return err
	}
	handle := &connection{close: cancel, hasOutbox: async.NewSignal()}
	f.mutex.Lock()
	link := f.router.addLink(aggregator.Index(), time.Since(dialedAt))
	for previous, replaced := range f.connections {
		if previous.aggregatorIndex == link.aggregatorIndex {
			replaced.close(errReplaced)
		}
	}
	f.connections[link] = handle
	f.mutex.Unlock()

	var writer sync.WaitGroup
	writer.Go(func() { cancel(f.writeBatches(ctx, conn, link, handle)) })
	for err == nil {
		if err = f.handleMessage(link, kind, payload); err == nil {
			kind, payload, err = conn.Receive()
		}
	}
	cancel(err)
	f.mutex.Lock()
	f.router.removeLink(link)
	delete(f.connections, link)
	f.mutex.Unlock()
	writer.Wait()
	return context.Cause(ctx)
}

func (f *Forwarder) handleMessage(from *link, kind byte, payload []byte) error {
	switch kind {
	case ingest.KindVerdicts:
		var buffer [4]ingest.VerdictRun
		batchID, runs, err := ingest.ParseVerdicts(buffer[:0], payload)
		if err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.router.handleVerdicts(f.getElapsed(), from, batchID, runs)
	case ingest.KindRoutes:
		routes, err := ingest.ParseRoutes(payload)
		if err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.router.handleRoutes(f.getElapsed(), from, routes)
		f.wakeWriters()
		return nil
	default:
		return fmt.Errorf("ingest stream has a message of unknown kind %d", kind)
	}
}

// writeBatches has a goroutine of its own, so that an aggregator that does not read delays no other.
func (f *Forwarder) writeBatches(ctx context.Context, conn *transport.Conn, link *link, handle *connection) error {
	var batches []ingest.Batch
	var header []byte
	for handle.hasOutbox.Wait(ctx) {
		f.mutex.Lock()
		batches, link.outbox = link.outbox, batches[:0]
		f.mutex.Unlock()
		for _, batch := range batches {
			header = batch.AppendHeader(header[:0])
			conn.Write(ingest.KindBatch, header, batch.Copies)
		}
		clear(batches)
		if err := conn.Flush(); err != nil {
			return err
		}
	}
	return nil
}
