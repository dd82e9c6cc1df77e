package api

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

const yamlType = "application/yaml"

// EffectList names every effect and its parameters.
type EffectList struct {
	Effects []EffectDescription `json:"effects"`
}

// EffectDescription is one entry of an [EffectList].
type EffectDescription struct {
	Name   show.Effect `json:"name"`
	Params []string    `json:"params"`
}

// AddShowOperations adds reading and replacing the show, as JSON and as a YAML file.
func (s *Server) AddShowOperations(playback *show.Playback) {
	readShow := func(ctx context.Context) (*show.Show, error) {
		if err := s.machine.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		if loaded := playback.Get().Show; loaded != nil {
			return loaded, nil
		}
		return nil, huma.Error404NotFound("no show is loaded")
	}

	Register(s, Operation{Route: "GET /v1/show", ID: "getShow", Summary: "Read the show, linearizably"},
		func(ctx context.Context, _ *struct{}) (*Response[*show.Show], error) {
			loaded, err := readShow(ctx)
			return NewResponse(loaded), err
		})

	Register(s, Operation{Route: "GET /v1/show.yaml", ID: "getShowFile", Summary: "Read the show as a file", ContentType: yamlType},
		func(ctx context.Context, _ *struct{}) (*RawResponse, error) {
			loaded, err := readShow(ctx)
			if err != nil {
				return nil, err
			}
			data, err := loaded.EncodeYAML()
			return &RawResponse{yamlType, data}, err
		})

	Register(s, Operation{Route: "PUT /v1/show", ID: "putShow", Summary: "Replace the show", MaxBodySize: show.MaxShowFileSize},
		func(ctx context.Context, input *struct {
			Idempotent
			Body show.Show
		}) (*Response[show.Status], error) {
			status, err := playback.LoadShow(ctx, input.IdempotencyKey, input.Body)
			return NewResponse(status), err
		})

	Register(s, Operation{Route: "PUT /v1/show.yaml", ID: "putShowFile", Summary: "Replace the show from a file", MaxBodySize: show.MaxShowFileSize},
		func(ctx context.Context, input *struct {
			Idempotent
			RawBody []byte `contentType:"application/yaml"`
		}) (*Response[show.Status], error) {
			parsed, err := show.ParseShow(input.RawBody)
			if err != nil {
				return nil, control.Reject(err)
			}
			status, err := playback.LoadShow(ctx, input.IdempotencyKey, *parsed)
			return NewResponse(status), err
		})

	Register(s, Operation{Route: "GET /v1/effects", ID: "listEffects", Summary: "List the effects and their parameters"},
		func(context.Context, *struct{}) (*Response[EffectList], error) {
			var list EffectList
			for _, effect := range show.ListEffects() {
				list.Effects = append(list.Effects, EffectDescription{effect, effect.ListParams()})
			}
			return NewResponse(list), nil
		})
}
