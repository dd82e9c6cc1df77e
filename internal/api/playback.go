package api

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// PlaybackStatus is the desk's status, with what only the answering hub knows.
type PlaybackStatus struct {
	show.Status
	Frame      uint32 `json:"frame" doc:"The frame that is playing, or 0 if the hub's clock is not synchronised."`
	IsLimiting bool   `json:"flash_limiting" doc:"The flash limiter is holding the picture."`
}

// playbackOperations are the buttons and faders of the desk.
type playbackOperations struct {
	server    *Server
	playback  *show.Playback
	renderers *render.Cache
	clock     *venueclock.Service
}

// AddPlaybackOperations adds running the show, the grand master, blackout and the flash limiter.
func (s *Server) AddPlaybackOperations(playback *show.Playback, renderers *render.Cache, clock *venueclock.Service) {
	o := playbackOperations{s, playback, renderers, clock}
	Register(s, Operation{Route: "GET /v1/playback", ID: "getPlayback", Summary: "Read the position in the show and the output's switches, linearizably"},
		func(ctx context.Context, _ *struct{}) (*Response[PlaybackStatus], error) {
			err := s.machine.ReadBarrier(ctx)
			return o.describeStatus(playback.Get().GetStatus(), err)
		})
	addButton(o, Operation{Route: "POST /v1/playback/go", ID: "go", Summary: "Fire the next cue, or resume after a stop"}, playback.Go)
	addButton(o, Operation{Route: "POST /v1/playback/back", ID: "back", Summary: "Restore the cue before the current one"}, playback.Back)
	addButton(o, Operation{Route: "POST /v1/playback/stop", ID: "stop", Summary: "Freeze fades and the wait for the next cue"}, playback.Stop)
	addControl(o, Operation{Route: "POST /v1/playback/goto", ID: "goToCue", Summary: "Restore a cue's complete look"}, playback.GoTo)
	addControl(o, Operation{Route: "PUT /v1/playback/master", ID: "putMaster", Summary: "Move the grand master"}, playback.SetMaster)
	addControl(o, Operation{Route: "PUT /v1/playback/blackout", ID: "putBlackout", Summary: "Switch blackout"}, playback.SetBlackout)
	addControl(o, Operation{Route: "PUT /v1/playback/flash-limiter", ID: "putFlashLimiter", Summary: "Switch the flash limiter"}, playback.SetLimiter)
}

// addControl adds a command whose body is required.
func addControl[C any](o playbackOperations, operation Operation, submit show.Submitter[C, show.Status]) {
	Register(o.server, operation, func(ctx context.Context, input *struct {
		Idempotent
		Body C
	}) (*Response[PlaybackStatus], error) {
		return o.describeStatus(submit(ctx, input.IdempotencyKey, input.Body))
	})
}

// addButton adds a command whose body is optional.
func addButton[C any](o playbackOperations, operation Operation, submit show.Submitter[C, show.Status]) {
	Register(o.server, operation, func(ctx context.Context, input *struct {
		Idempotent
		AgeMS uint32 `header:"Request-Age-Ms" doc:"Milliseconds since the request's first attempt, so that a retry of a double press is still recognised as one"`
		Body  *C
	}) (*Response[PlaybackStatus], error) {
		if input.Body == nil {
			input.Body = new(C)
		}
		reading := o.clock.Read()
		if issuedAt := reading.Time.Add(-time.Duration(input.AgeMS) * time.Millisecond); reading.IsSynchronized && issuedAt > 0 {
			ctx = control.WithIssueTime(ctx, issuedAt)
		}
		return o.describeStatus(submit(ctx, input.IdempotencyKey, *input.Body))
	})
}

func (o playbackOperations) describeStatus(status show.Status, err error) (*Response[PlaybackStatus], error) {
	if err != nil {
		return nil, err
	}
	described := PlaybackStatus{Status: status}
	if reading := o.clock.Read(); reading.IsSynchronized {
		described.Frame = radio.GetFrameAt(reading.Time)
		if loaded := o.server.machine.LoadedVenue.Get(); loaded != nil {
			described.IsLimiting = o.renderers.Get(loaded.Venue).IsLimiting(o.playback.GetTimeline(), described.Frame)
		}
	}
	return NewResponse(described), nil
}
