package totals

import (
	"context"
	"fmt"
	"sync"
)

// sharedRead is one read and the callers that wait for it.
type sharedRead[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// ReadSharer runs at most one read at a time for each key. Callers that arrive meanwhile share the next read.
// Unlike singleflight, it never joins a read in flight, which could return a value older than the call.
type ReadSharer[K comparable, V any] struct {
	read func(context.Context, K) (V, error)

	mutex sync.Mutex
	// next has a key while a read for it runs. The value is nil until somebody waits for the following one.
	next map[K]*sharedRead[V]
}

// NewReadSharer returns a sharer of read, which must time out by itself: no caller's context ends it.
func NewReadSharer[K comparable, V any](read func(context.Context, K) (V, error)) *ReadSharer[K, V] {
	return &ReadSharer[K, V]{read: read, next: map[K]*sharedRead[V]{}}
}

// Read returns the result of a read for key that starts after this call. The caller must not modify it.
func (s *ReadSharer[K, V]) Read(ctx context.Context, key K) (V, error) {
	s.mutex.Lock()
	awaited, isRunning := s.next[key]
	if awaited == nil {
		awaited = &sharedRead[V]{done: make(chan struct{})}
		s.next[key] = awaited
	}
	s.mutex.Unlock()
	if !isRunning {
		go s.runReads(context.WithoutCancel(ctx), key)
	}
	select {
	case <-awaited.done:
		return awaited.value, awaited.err
	case <-ctx.Done():
		var zero V
		return zero, fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(ctx))
	}
}

func (s *ReadSharer[K, V]) runReads(ctx context.Context, key K) {
	for {
		s.mutex.Lock()
		current := s.next[key]
		if current == nil {
			delete(s.next, key)
			s.mutex.Unlock()
			return
		}
		s.next[key] = nil
		s.mutex.Unlock()
		current.value, current.err = s.read(ctx, key)
		close(current.done)
	}
}
