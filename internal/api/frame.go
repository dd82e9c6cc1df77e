package api

import (
	"context"
	"errors"
	"sync"

	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

type frameOutput struct {
	ContentType string `header:"Content-Type"`
	Frame       uint32 `header:"Serinth-Frame" doc:"The frame's number"`
	Revision    uint32 `header:"Serinth-Revision" doc:"The last control log index that affects the frame"`
	Body        []byte
}

// frameCache renders each frame at most once, however many clients ask for it.
type frameCache struct {
	mutex    sync.Mutex
	renderer *render.Renderer
	output   *frameOutput
}

// AddFrameOperations adds the current output.
func (s *Server) AddFrameOperations(playback *show.Playback, renderers *render.Cache, clock *venueclock.Service) {
	cache := &frameCache{}
	Register(s, Operation{
		Route: "GET /v1/frame", ID: "getFrame", Summary: "Read the current frame: red, green and blue for each seat", ContentType: binaryType,
	}, func(ctx context.Context, _ *struct{}) (*frameOutput, error) {
		loaded, err := s.machine.WaitForVenue(ctx)
		if err != nil {
			return nil, err
		}
		return cache.getCurrentFrame(renderers.Get(loaded.Venue), playback, clock)
	})
}

func (c *frameCache) getCurrentFrame(renderer *render.Renderer, playback *show.Playback, clock *venueclock.Service) (*frameOutput, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.renderer != renderer {
		c.renderer, c.output = renderer, nil
	}
	reading := clock.Read()
	if !reading.IsSynchronized {
		return nil, errors.New("this hub's venue clock is not synchronised")
	}
	timeline, frame := playback.GetTimeline(), radio.GetFrameAt(reading.Time)
	if revision := timeline.GetRevision(frame); c.output == nil || c.output.Frame != frame || c.output.Revision != revision {
		scene, err := c.renderer.Prepare(timeline, frame)
		if err != nil {
			return nil, err
		}
		c.output = &frameOutput{binaryType, frame, revision, scene.RenderAll()}
	}
	return c.output, nil
}
