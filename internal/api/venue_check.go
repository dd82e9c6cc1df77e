package api

import (
	"cmp"
	"context"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// AddVenueCheckOperations adds the report of duplicates and coverage, for files and for the cluster's venue.
func (s *Server) AddVenueCheckOperations() {
	Register(s, Operation{
		Route: "POST /v1/venue/check", ID: "checkVenue", Summary: "Validate a venue and predict its coverage, without importing it",
		Class: ClassBulk, MaxBodySize: maxVenueBodySize, HasFileBody: true,
	}, func(_ context.Context, input *putVenueInput) (*Response[venue.Report], error) {
		model := cmp.Or(venue.RadioModel(input.Body.Radio), venue.DefaultRadioModel)
		v, err := parseVenue(input.Body)
		if err := cmp.Or(err, model.Validate()); err != nil {
			return nil, control.Reject(err)
		}
		return NewResponse(venue.NewReport(v, model)), nil
	})

	Register(s, Operation{Route: "GET /v1/venue/check", ID: "getVenueCheck", Summary: "Predict the coverage of the cluster's venue", Class: ClassBulk},
		func(ctx context.Context, _ *struct{}) (*Response[venue.Report], error) {
			loaded, err := s.machine.WaitForVenue(ctx)
			if err != nil {
				return nil, err
			}
			return NewResponse(venue.NewReport(loaded.Venue, loaded.Radio)), nil
		})
}
