package api

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input"
	"github.com/serinth-live/serinth/internal/downlink/render"
)

type setInputsInput struct {
	Idempotent
	Body client.InputSettings
}

// AddInputOperations adds the settings, status and patch of the lighting inputs.
func (s *Server) AddInputOperations(service *input.Service, renderers *render.Cache) {
	Register(s, Operation{Route: "GET /v1/inputs", ID: "getInputs", Summary: "Read the settings of the lighting inputs"},
		func(ctx context.Context, _ *struct{}) (*Response[client.InputSettings], error) {
			err := s.machine.ReadBarrier(ctx)
			return NewResponse(service.State.Get().Settings), err
		})
	Register(s, Operation{Route: "PUT /v1/inputs", ID: "setInputs", Summary: "Replace the settings of the lighting inputs"},
		func(ctx context.Context, request *setInputsInput) (*Response[client.InputSettings], error) {
			settings, err := service.SetSettings(ctx, request.IdempotencyKey, request.Body)
			return NewResponse(settings), err
		})
	Register(s, Operation{Route: "GET /v1/inputs/status", ID: "getInputReport", Summary: "Read each lighting source's rate and errors"},
		func(ctx context.Context, _ *struct{}) (*Response[client.InputReport], error) {
			return NewResponse(service.ReadReport(ctx)), nil
		})
	Register(s, Operation{Route: "GET /v1/inputs/patch.csv", ID: "exportPatch", Summary: "Export each seat's universe and channel", Class: ClassBulk, ContentType: csvType},
		func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
			if err := s.machine.ReadBarrier(ctx); err != nil {
				return nil, err
			}
			loaded, err := s.machine.WaitForVenue(ctx)
			if err != nil {
				return nil, err
			}
			return s.newCSVResponse(input.PatchColumns, func(writeRow func(...string) error) error {
				return input.WritePatch(service.State.Get().Settings, loaded.Venue, renderers.Get(loaded.Venue), writeRow)
			}), nil
		})
}
