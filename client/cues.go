package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// CueLayer is one effect on the whole venue or on some sections. docs/effects.md lists each effect's parameters.
type CueLayer struct {
	Effect   string         `json:"effect,omitempty"`
	Params   map[string]any `json:"params,omitzero"`
	Sections []string       `json:"sections,omitempty"`
	Opacity  *float64       `json:"opacity,omitempty"`
	Blend    string         `json:"blend,omitempty"`
}

// CueRequest is one effect, a list of layers, or an effect with layers above it.
type CueRequest struct {
	Effect      string         `json:"effect,omitempty"`
	Params      map[string]any `json:"params,omitzero"`
	Sections    []string       `json:"sections,omitempty"`
	Opacity     *float64       `json:"opacity,omitempty"`
	Blend       string         `json:"blend,omitempty"`
	Layers      []CueLayer     `json:"layers,omitempty"`
	IsExclusive bool           `json:"exclusive,omitempty"`
	FadeSeconds float64        `json:"fade,omitempty"`
}

// Cue is the record of a fired cue.
type Cue struct {
	ID uint64 `json:"id" doc:"1 for the first cue, then consecutive"`
	CueRequest
	StartFrame uint32 `json:"start_frame"`
	Revision   uint32 `json:"revision" doc:"The cue's index in the control log"`
	Seed       uint32 `json:"seed" doc:"Seeds the cue's random effects"`
	Number     string `json:"number,omitempty" doc:"The cue's number, if a show fired it"`
}

// CuePage is part of the fired cues, in firing order.
type CuePage struct {
	Cues      []Cue  `json:"cues"`
	NextAfter uint64 `json:"next_after,omitempty" doc:"The parameter after for the next page. Absent on the last page"`
}

// FireCue starts a cue and returns once it is durable. Calls with the same idempotencyKey fire it once,
// so a caller can repeat a call that timed out. An empty key is replaced with a random one.
func (c *Client) FireCue(ctx context.Context, idempotencyKey string, request CueRequest) (Cue, error) {
	return doJSON[Cue](ctx, c, Request{Method: http.MethodPost, Path: "/v1/cues", Body: request, IdempotencyKey: idempotencyKey})
}

// GetCuePage reads, linearizably, up to limit cues whose IDs are above afterID.
func (c *Client) GetCuePage(ctx context.Context, afterID uint64, limit int) (CuePage, error) {
	query := url.Values{"after": {strconv.FormatUint(afterID, 10)}, "limit": {strconv.Itoa(limit)}}
	return doJSON[CuePage](ctx, c, Request{Path: "/v1/cues", Query: query})
}

// ListCues reads all fired cues, page by page. It includes every cue that was acknowledged before the call.
func (c *Client) ListCues(ctx context.Context) ([]Cue, error) {
	const pageSize = 1000
	cues := []Cue{}
	for afterID := uint64(0); ; {
		page, err := c.GetCuePage(ctx, afterID, pageSize)
		if err != nil {
			return nil, err
		}
		if cues, afterID = append(cues, page.Cues...), page.NextAfter; afterID == 0 {
			return cues, nil
		}
	}
}

// GetTimeline decodes the renderer's input, as one hub has it, into timeline. It needs no quorum.
// The format is for diagnosis and may change between versions.
func (c *Client) GetTimeline(ctx context.Context, timeline any) error {
	return c.Do(ctx, Request{Path: "/v1/timeline"}, timeline)
}

// GetFrame reads the output for the current frame: red, green and blue for each seat, in the seat file's order.
func (c *Client) GetFrame(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/frame"})
}
