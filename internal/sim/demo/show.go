package demo

import (
	"context"
	_ "embed" // For the show.
	"fmt"
	"math"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

const (
	// arenaCoreCount is the number of cores that the simulated arena needs.
	arenaCoreCount = 4
	// bandsPerCore sizes the crowd on a smaller machine, and leaves time for the browser.
	bandsPerCore = 6000
)

// NewScenario returns the arena, or on fewer than four cores a smaller bowl of the same density.
func NewScenario(coreCount int) (s *scenario.Scenario, isReduced bool) {
	s = scenario.NewDefault()
	s.Name = "demo"
	if coreCount >= arenaCoreCount {
		return s, false
	}
	share := float64(coreCount*bandsPerCore) / float64(s.Venue.BandCount)
	s.Venue.BandCount = coreCount * bandsPerCore
	s.Venue.GatewayCount = int(math.Ceil(share * float64(s.Venue.GatewayCount)))
	s.Venue.DiameterM = math.Round(math.Sqrt(share) * s.Venue.DiameterM)
	return s, true
}

//go:embed show.yaml
var loopingShow []byte

// StartLoopingShow loads the built-in show and fires its first cue. The hubs then play it in a loop.
func StartLoopingShow(ctx context.Context, api *client.Client) error {
	_, err := api.PutShowFile(ctx, loopingShow)
	if err == nil {
		_, err = api.Go(ctx, "", "")
	}
	if err != nil {
		return fmt.Errorf("start the looping show: %w", err)
	}
	return nil
}
