package demo

import (
	"context"
	"log/slog"
	"math"
	"strconv"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

const (
	// arenaCoreCount is the number of cores that the simulated arena needs.
	arenaCoreCount = 4
	// bandsPerCore sizes the crowd on a smaller machine, and leaves time for the browser.
	bandsPerCore = 6000
	cueInterval  = 6 * time.Second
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

var loopingCues = []client.CueRequest{
	{Effect: "wave"},
	{Effect: "rainbow", FadeSeconds: 1},
	{Effect: "text", FadeSeconds: 0.5},
	{Effect: "sparkle", FadeSeconds: 1},
	{Effect: "wave", FadeSeconds: 1, Params: map[string]any{"direction": "outward", "colors": []string{"#ff2d78", "#ffb000"}}},
	{Effect: "leaderboard", FadeSeconds: 1},
}

// PlayLoop fires the built-in cues in turn until ctx ends or an operator fires a cue of their own.
func PlayLoop(ctx context.Context, api *client.Client, logger *slog.Logger) {
	var lastID uint64
	for index := 0; ; index++ {
		if page, err := api.GetCuePage(ctx, lastID, 1); err == nil && len(page.Cues) > 0 {
			logger.Info("an operator fired a cue, so the looping show has stopped")
			return
		}
		// One key for all attempts keeps a cue that timed out from being taken for an operator's.
		for ctx.Err() == nil {
			cue, err := api.FireCue(ctx, "demo-"+strconv.Itoa(index), loopingCues[index%len(loopingCues)])
			if err == nil {
				lastID = cue.ID
				break
			} else if client.IsRefusal(err) {
				logger.Error("the hub refused a cue of the looping show", "error", err)
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(cueInterval):
		}
	}
}
