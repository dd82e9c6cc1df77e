package control

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/internal/async"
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
		if async.Sleep(ctx, retryDelay) != nil {
			return false
		}
	}
	return true
}
