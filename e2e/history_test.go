package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// cueModel is a list of colours. An input that is not empty fires that colour and gives the cue's ID; the empty one lists.
var cueModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input == "" {
			return output == state, state
		}
		next := state.(string) + input.(string)
		return output == uint64(strings.Count(next, "#")), next
	},
}

// counterModel is a counter that others increase at any time.
var counterModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, _, output any) (bool, any) { return output.(uint64) >= state.(uint64), output },
}

// history records what clients send to and get from every hub. The cluster must have no earlier cue.
type history struct {
	t         *testing.T
	startedAt time.Time
	stopped   chan struct{}
	clients   sync.WaitGroup
	stop      func()

	mutex         sync.Mutex
	cues, reports []porcupine.Operation
	firedCount    int
	reportCount   uint64
}

// recordHistory fires cues through any hub of api, and reads cues and totals from each, until check is called.
func recordHistory(t *testing.T, api *client.Client) *history {
	h := &history{t: t, startedAt: time.Now(), stopped: make(chan struct{})}
	h.stop = sync.OnceFunc(func() { close(h.stopped); h.clients.Wait() })
	t.Cleanup(h.stop)
	sequence := 0
	h.startClient(&h.cues, simtest.Timeout, func(ctx context.Context) (any, any, error) {
		sequence++
		color := fmt.Sprintf("#%06x", sequence)
		cue, err := api.FireCue(ctx, color, client.CueRequest{Effect: "solid", Params: map[string]any{"color": color}})
		if err != nil {
			t.Errorf("fire %s: %v", color, err)
		}
		return color, cue.ID, err
	})
	for index := range api.GetHubCount() {
		hub := api.ForHub(index)
		h.startClient(&h.cues, time.Second, func(ctx context.Context) (any, any, error) {
			cues, err := hub.ListCues(ctx)
			var colors strings.Builder
			for _, cue := range cues {
				fmt.Fprint(&colors, cue.Params["color"])
			}
			return "", colors.String(), err
		})
		h.startClient(&h.reports, time.Second, func(ctx context.Context) (any, any, error) {
			totals, err := hub.GetTotals(ctx, client.CurrentEvent)
			return nil, totals.Reports, err
		})
	}
	return h
}

// startClient repeats call, and records those calls that succeed.
func (h *history) startClient(operations *[]porcupine.Operation, timeout time.Duration, call func(context.Context) (input, output any, err error)) {
	h.clients.Go(func() {
		for {
			select {
			case <-h.stopped:
				return
			case <-time.After(100 * time.Millisecond):
			}
			ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
			calledAt := time.Since(h.startedAt)
			input, output, err := call(ctx)
			if cancel(); err != nil {
				continue
			}
			h.mutex.Lock()
			*operations = append(*operations, porcupine.Operation{Input: input, Output: output, Call: int64(calledAt), Return: int64(time.Since(h.startedAt))})
			if input == nil {
				h.reportCount = max(h.reportCount, output.(uint64))
			} else if input != "" {
				h.firedCount++
			}
			h.mutex.Unlock()
		}
	})
}

// waitForProgress returns once more cues have been fired and more reports counted.
func (h *history) waitForProgress() {
	h.t.Helper()
	getCounts := func() (int, uint64) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.firedCount, h.reportCount
	}
	firedBefore, reportsBefore := getCounts()
	simtest.WaitUntil(h.t, func(context.Context) error {
		if fired, reports := getCounts(); fired < firedBefore+3 || reports < reportsBefore+1000 {
			return fmt.Errorf("only %d more cues and %d more reports", fired-firedBefore, reports-reportsBefore)
		}
		return nil
	})
}

// check ends the recording and requires both histories to be linearizable.
func (h *history) check() {
	h.t.Helper()
	h.waitForProgress()
	h.stop()
	if !slices.ContainsFunc(h.cues, func(operation porcupine.Operation) bool { return operation.Input == "" }) {
		h.t.Error("no listing of cues succeeded")
	}
	if !porcupine.CheckOperations(cueModel, h.cues) {
		h.t.Errorf("the history of %d cue operations is not linearizable", len(h.cues))
	}
	if !porcupine.CheckOperations(counterModel, h.reports) {
		h.t.Errorf("the history of %d reads of totals is not linearizable", len(h.reports))
	}
}
