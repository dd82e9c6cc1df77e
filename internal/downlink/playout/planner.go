package playout

import (
	"context"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/plan"
)

// runPlanner keeps the plan in step with the venue and with the gateways' outages while this hub leads.
func (s *Service) runPlanner(ctx context.Context) {
	ticker := time.NewTicker(control.StatusInterval)
	defer ticker.Stop()
	var outages outageTracker
	var trackedVenueVersion uint32
	for {
		loaded, venueChanged := s.machine.LoadedVenue.Watch()
		state, now := s.Plan.Get(), s.env.Clock.Now()
		var err error
		switch {
		case loaded == nil || loaded.Version < state.VenueVersion:
		case loaded.Version > state.VenueVersion:
			err = s.publishPlan(ctx, loaded, nil)
		case loaded.Version != trackedVenueVersion:
			outages, trackedVenueVersion = newOutageTracker(len(loaded.Venue.Gateways), state.DownGateways, now), loaded.Version
		default:
			if downGateways := outages.update(s.machine.Nodes.GetLocalStatuses(), now); !slices.Equal(downGateways, state.DownGateways) {
				err = s.publishPlan(ctx, loaded, downGateways)
			}
		}
		if ctx.Err() != nil {
			return
		}
		s.planFailure.record(s.env.Logger, "cannot publish a transmit plan", err)
		select {
		case <-ctx.Done():
			return
		case <-venueChanged:
		case <-ticker.C:
		}
	}
}

func (s *Service) publishPlan(ctx context.Context, loaded *control.LoadedVenue, downGateways []int) error {
	startedAt := time.Now()
	input := plan.Input{Venue: loaded.Venue, Tiling: loaded.Tiling, Model: loaded.Radio, DownGateways: downGateways}
	p, err := plan.Compute(ctx, input)
	if err != nil {
		return err
	}
	data, err := p.Encode()
	if err != nil {
		return err
	}
	hash, err := s.machine.Blobs.Put(ctx, data)
	if err != nil {
		return err
	}
	summary := PlanSummary{Hash: hash, VenueVersion: loaded.Version, DownGateways: downGateways, Forecast: p.GetForecast(input)}
	if _, err := s.setPlan.Submit(ctx, "", summary); err != nil {
		return err
	}
	s.env.Logger.Info("published a transmit plan", "down_gateways", downGateways, "forecast", summary.Forecast, "duration", time.Since(startedAt))
	return nil
}
