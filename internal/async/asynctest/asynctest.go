// Package asynctest runs and awaits goroutines in tests that use real time.
package asynctest

import (
	"context"
	"sync"
	"testing"
	"time"
)

const pollInterval = 2 * time.Millisecond

// WaitUntil polls isDone until it is true, and fails the test after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}

// StartWorker calls run until stop is called or the test ends. An error from run fails the test.
func StartWorker(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); worker.Wait() }
	t.Cleanup(stop)
	return stop
}
