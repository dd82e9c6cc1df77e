package async

import (
	"context"
	"slices"
	"sync"
)

// WorkerSet runs one goroutine for each key of a changing list. It is not safe for concurrent use.
type WorkerSet[K comparable] struct {
	run     func(context.Context, K)
	cancels map[K]context.CancelFunc
	workers sync.WaitGroup
}

// NewWorkerSet returns an empty set whose workers call run, which must return when its context ends.
func NewWorkerSet[K comparable](run func(context.Context, K)) *WorkerSet[K] {
	return &WorkerSet[K]{run: run, cancels: map[K]context.CancelFunc{}}
}

// SetKeys starts a worker under ctx for each new key. It cancels those of all other keys, without waiting for them.
func (s *WorkerSet[K]) SetKeys(ctx context.Context, keys []K) {
	for key, cancel := range s.cancels {
		if !slices.Contains(keys, key) {
			cancel()
			delete(s.cancels, key)
		}
	}
	for _, key := range keys {
		if s.cancels[key] == nil {
			workerCtx, cancel := context.WithCancel(ctx)
			s.cancels[key] = cancel
			s.workers.Go(func() { s.run(workerCtx, key) })
		}
	}
}

// Close cancels all workers and waits for them.
func (s *WorkerSet[K]) Close() {
	s.SetKeys(context.Background(), nil)
	s.workers.Wait()
}
