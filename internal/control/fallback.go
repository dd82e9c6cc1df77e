package control

import (
	"context"
	"errors"
	"time"

	"github.com/serinth-live/serinth/internal/config"
)

// fallbackDelay is how long callFirstAvailable waits for one hub before it also asks the next.
const fallbackDelay = 250 * time.Millisecond

// callFirstAvailable returns the first successful result of call. It starts the next hub's call
// when one fails or after fallbackDelay, and leaves the earlier calls running.
func callFirstAvailable[R any](ctx context.Context, hubs []config.Member, call func(context.Context, config.Member) (R, error)) (R, error) {
	type reply struct {
		value R
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(hubs))
	var failures []error
	for startedCount := 0; len(failures) < len(hubs); {
		if startedCount < len(hubs) {
			hub := hubs[startedCount]
			startedCount++
			go func() {
				value, err := call(ctx, hub)
				replies <- reply{value, err}
			}()
		}
		select {
		case r := <-replies:
			if r.err == nil {
				return r.value, nil
			}
			failures = append(failures, r.err)
		case <-time.After(fallbackDelay):
		}
	}
	var zero R
	return zero, errors.Join(append([]error{errors.New("no other hub answered")}, failures...)...)
}
