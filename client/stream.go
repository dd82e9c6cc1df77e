package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"iter"
	"strconv"
	"time"
)

const (
	// streamTimeout is the silence after which a stream moves to the next hub. Hubs send at least twice a second.
	streamTimeout      = 1500 * time.Millisecond
	maxStreamEventSize = 16 << 20
)

// StreamTotals yields the current event's totals until the loop ends, and moves to another hub when
// its hub fails or falls silent. The last pair has an error if ctx ends or a hub refuses the request.
func (c *Client) StreamTotals(ctx context.Context) iter.Seq2[Totals, error] {
	return streamEvents[Totals](ctx, c, "/v1/totals/stream")
}

// StreamLeaderboard yields the current event's limit highest bands, at most 100, as [Client.StreamTotals] does totals.
func (c *Client) StreamLeaderboard(ctx context.Context, limit int) iter.Seq2[Leaderboard, error] {
	return streamEvents[Leaderboard](ctx, c, "/v1/leaderboard/stream?limit="+strconv.Itoa(limit))
}

func streamEvents[T any](ctx context.Context, c *Client, path string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for hub := int(c.preferredHub.Load()); ; hub = (hub + 1) % len(c.options.URLs) {
			err := c.readEvents(ctx, hub, path, func(data []byte) (bool, error) {
				var event T
				if err := json.Unmarshal(data, &event); err != nil {
					return false, err
				}
				return yield(event, nil), nil
			})
			if err == nil {
				return
			}
			if IsRefusal(err) || c.isSingleAttempt || !sleepUnlessDone(ctx, minRetryDelay) {
				var zero T
				yield(zero, cmp.Or(ctx.Err(), err))
				return
			}
		}
	}
}

// readEvents passes the data of each server-sent event to handle. It returns nil only if handle returns false.
func (c *Client) readEvents(ctx context.Context, hub int, path string, handle func(data []byte) (bool, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(streamTimeout, cancel)
	defer timeout.Stop()
	encoded, err := c.encodeRequest(Request{Path: path})
	if err != nil {
		return err
	}
	response, err := c.sendToHub(ctx, hub, encoded)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	scanner := bufio.NewScanner(response.Body)
	scanner.Buffer(nil, maxStreamEventSize)
	for scanner.Scan() {
		if data, isData := bytes.CutPrefix(scanner.Bytes(), []byte("data: ")); isData {
			timeout.Stop()
			if shouldContinue, err := handle(data); !shouldContinue {
				return err
			}
			timeout.Reset(streamTimeout)
		}
	}
	return cmp.Or(scanner.Err(), io.ErrUnexpectedEOF)
}

// sleepUnlessDone reports whether delay passed before ctx ended.
func sleepUnlessDone(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
