package check

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"sync"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// firedCue is the history of one of the scenario's cues. Its times count from the show's start.
type firedCue struct {
	Request                     scenario.Cue
	SubmittedAt, AcknowledgedAt int64
	IsAcknowledged              bool
	ID                          uint64
	StartFrame, Revision        uint32
	Error                       string `json:",omitempty"`
}

// FireCues sends each of the scenario's cues at its time, and returns when all are answered or ctx ends.
func FireCues(ctx context.Context, w *world.World) error {
	api, err := connectHubs(w)
	if err != nil {
		return err
	}
	defer api.Close()
	var once sync.Once
	fireCues(ctx, api, func(cue *firedCue) {
		if !cue.IsAcknowledged && ctx.Err() == nil {
			once.Do(func() { err = fmt.Errorf("cue %s at %v: %s", cue.Request.Effect, cue.Request.At, cue.Error) })
		}
	})
	return err
}

// fireCues calls record, concurrently, with each cue once it is answered. A cue does not wait for an earlier one.
func fireCues(ctx context.Context, api hubs, record func(*firedCue)) {
	var requests sync.WaitGroup
	defer requests.Wait()
	w := api.world
	if w.WaitForPhase(ctx, world.PhaseShow) != nil {
		return
	}
	start := w.GetState().ShowStart
	for index, request := range w.Scenario.Cues {
		if w.WaitUntil(ctx, start+int64(request.At)) != nil {
			return
		}
		requests.Go(func() {
			cue := &firedCue{Request: request, SubmittedAt: w.Now() - start}
			key := fmt.Sprintf("%s-%d-%d", w.RunID, start, index)
			if reply, err := api.FireCue(ctx, key, client.CueRequest{Effect: request.Effect, Params: request.Params}); err != nil {
				cue.Error = err.Error()
			} else {
				cue.IsAcknowledged, cue.AcknowledgedAt = true, w.Now()-start
				cue.ID, cue.StartFrame, cue.Revision = reply.ID, reply.StartFrame, reply.Revision
			}
			record(cue)
		})
	}
}

// checkCueList checks that a linearizable list, whose read began after acknowledged were, holds each of them once and unchanged.
func checkCueList(tally *Tally, acknowledged []*firedCue, listed []client.Cue) {
	byID := map[uint64][]client.Cue{}
	for _, cue := range listed {
		byID[cue.ID] = append(byID[cue.ID], cue)
	}
	for _, cue := range acknowledged {
		if matches := byID[cue.ID]; cue.IsAcknowledged {
			tally.expect(len(matches) == 1 && matches[0].StartFrame == cue.StartFrame && matches[0].Effect == cue.Request.Effect && hasParams(matches[0].Params, cue.Request.Params),
				"cue %d (%s, start frame %d) was acknowledged, but the log has %+v", cue.ID, cue.Request.Effect, cue.StartFrame, matches)
		}
	}
}

// hasParams reports whether listed has each of the sent parameters, compared as JSON values.
func hasParams(listed, sent map[string]any) bool {
	var expected map[string]any
	if encoded, err := json.Marshal(sent); err != nil || json.Unmarshal(encoded, &expected) != nil {
		return false
	}
	for name, value := range expected {
		if actual, exists := listed[name]; !reflect.DeepEqual(actual, value) && (exists || !reflect.ValueOf(value).IsZero()) {
			return false
		}
	}
	return true
}
