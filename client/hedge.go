package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"
)

const (
	// maxAttemptCount bounds the concurrent copies of a request, and so the load that hedging adds.
	// With two hubs silent, the third copy still goes out.
	maxAttemptCount = 3
	minRetryDelay   = 20 * time.Millisecond
	maxRetryDelay   = 200 * time.Millisecond
)

// hubAttempts is the state of one request at one hub.
type hubAttempts struct {
	isInFlight bool
	retryAt    time.Time
	retryDelay time.Duration
	lastError  error
}

type attemptResult struct {
	hub  int
	body []byte
	err  error
}

// sendHedged calls attempt on successive hubs until one succeeds or refuses. The next attempt starts
// when one fails or after hedgeDelay, and earlier attempts keep running, since a slow hub may still win.
func (c *Client) sendHedged(ctx context.Context, hedgeDelay time.Duration, attempt func(context.Context, int) ([]byte, error)) ([]byte, error) {
	if c.isSingleAttempt {
		return attempt(ctx, 0)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hubs := make([]hubAttempts, len(c.options.URLs))
	results := make(chan attemptResult, maxAttemptCount)
	nextHub, inFlightCount, hedgeAt := int(c.preferredHub.Load()), 0, time.Time{}
	for {
		var due <-chan time.Time
		if hub, isFound := selectHub(hubs, nextHub); isFound && inFlightCount < maxAttemptCount {
			if delay := max(time.Until(hedgeAt), time.Until(hubs[hub].retryAt)); delay > 0 {
				due = time.After(delay)
			} else {
				hubs[hub].isInFlight = true
				nextHub, inFlightCount, hedgeAt = hub+1, inFlightCount+1, time.Now().Add(hedgeDelay)
				go func() {
					body, err := attempt(ctx, hub)
					results <- attemptResult{hub, body, err}
				}()
				continue
			}
		}
		select {
		case <-ctx.Done():
			return nil, c.describeFailures(ctx.Err(), hubs)
		case <-due:
		case result := <-results:
			if result.err == nil || IsRefusal(result.err) {
				c.preferredHub.Store(int32(result.hub))
				return result.body, result.err
			}
			if ctx.Err() == nil {
				hubs[result.hub].recordFailure(result.err)
			}
			if isEveryHubUntrusted(hubs) {
				return nil, result.err
			}
			inFlightCount, hedgeAt = inFlightCount-1, time.Time{}
		}
	}
}

// selectHub returns the idle hub that may be tried soonest, searching from first.
func selectHub(hubs []hubAttempts, first int) (selected int, isFound bool) {
	for offset := range hubs {
		hub := (first + offset) % len(hubs)
		if !hubs[hub].isInFlight && (!isFound || hubs[hub].retryAt.Before(hubs[selected].retryAt)) {
			selected, isFound = hub, true
		}
	}
	return selected, isFound
}

func (h *hubAttempts) recordFailure(err error) {
	h.isInFlight, h.lastError = false, err
	h.retryDelay = min(max(2*h.retryDelay, minRetryDelay), maxRetryDelay)
	h.retryAt = time.Now().Add(h.retryDelay)
}

// isEveryHubUntrusted reports whether every hub's certificate failed verification, which no retry repairs.
func isEveryHubUntrusted(hubs []hubAttempts) bool {
	for _, hub := range hubs {
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](hub.lastError); !isUntrusted {
			return false
		}
	}
	return true
}

func (c *Client) describeFailures(cause error, hubs []hubAttempts) error {
	for index, hub := range hubs {
		if hub.lastError != nil {
			cause = fmt.Errorf("%w; %s: %w", cause, c.options.URLs[index], hub.lastError)
		} else if hub.isInFlight {
			cause = fmt.Errorf("%w; %s: no response", cause, c.options.URLs[index])
		}
	}
	return cause
}
