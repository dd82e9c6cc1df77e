package control

import (
	"context"
	"time"
)

const retryDelay = 100 * time.Millisecond

// withCancelOnClose returns a context that also ends when closed is closed.
func withCancelOnClose(ctx context.Context, closed <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// retryUntilSuccess calls attempt until it returns nil, and reports whether it did so before ctx ended.
func retryUntilSuccess(ctx context.Context, attempt func(context.Context) error) bool {
	for attempt(ctx) != nil {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(retryDelay):
		}
	}
	return true
}
