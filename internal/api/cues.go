package api

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

// maxCueBodySize bounds what one cue adds to the replicated state.
const maxCueBodySize = 64 << 10

type fireCueInput struct {
	Idempotent
	Body show.CueRequest
}

type listCuesInput struct {
	After uint64 `query:"after" doc:"Return only cues with a higher ID"`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"100000"`
}

// AddCueOperations adds firing and listing cues, and the timeline that they produce.
func (s *Server) AddCueOperations(playback *show.Playback) {
	Register(s, Operation{
		Route: "POST /v1/cues", ID: "fireCue", Summary: "Fire a cue", Status: http.StatusCreated, MaxBodySize: maxCueBodySize,
	}, func(ctx context.Context, input *fireCueInput) (*Response[client.Cue], error) {
		cue, err := playback.FireCue(ctx, input.IdempotencyKey, input.Body)
		if err != nil {
			return nil, err
		}
		described, err := describeCue(cue)
		return NewResponse(described), err
	})

	Register(s, Operation{Route: "GET /v1/cues", ID: "listCues", Summary: "List the fired cues in order, linearizably"},
		func(ctx context.Context, input *listCuesInput) (*Response[client.CuePage], error) {
			if err := s.machine.ReadBarrier(ctx); err != nil {
				return nil, err
			}
			page, err := describeCuePage(playback.Get().ListCues(input.After, input.Limit+1), input.Limit)
			return NewResponse(page), err
		})

	Register(s, Operation{Route: "GET /v1/timeline", ID: "getTimeline", Summary: "Read the renderer's input as this hub has it"},
		func(context.Context, *struct{}) (*Response[*show.Timeline], error) {
			return NewResponse(playback.GetTimeline()), nil
		})
}

// describeCuePage returns the first limit of cues. A further cue shows that there is a next page.
func describeCuePage(cues []show.Cue, limit int) (client.CuePage, error) {
	page := client.CuePage{Cues: make([]client.Cue, min(len(cues), limit))}
	if len(cues) > limit {
		page.NextAfter = cues[limit-1].ID
	}
	for index := range page.Cues {
		var err error
		if page.Cues[index], err = describeCue(cues[index]); err != nil {
			return page, err
		}
	}
	return page, nil
}

// describeCue converts through JSON, which turns the typed parameters into the client's map.
func describeCue(cue show.Cue) (client.Cue, error) {
	described := client.Cue{CueRequest: client.CueRequest{Params: map[string]any{}}}
	data, err := json.Marshal(cue)
	if err == nil {
		err = json.Unmarshal(data, &described)
	}
	return described, err
}
