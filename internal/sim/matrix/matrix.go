// Package matrix generates one scenario for every action on every kind of target, and judges
// the summaries of such runs against the limits that hold through a single fault.
package matrix

import (
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/venue"
)

const (
	showDuration = 16 * time.Second
	faultStart   = 3 * time.Second
	// faultDuration exceeds the 5 s after which a silent TCP connection fails.
	faultDuration = 6 * time.Second
)

// variant is an event without its time and target.
type variant struct {
	name  string
	event scenario.Event
}

var (
	nodeVariants = []variant{
		{"kill", scenario.Event{Action: scenario.ActionKill, Disk: scenario.DiskKeep}},
		{"power-loss", scenario.Event{Action: scenario.ActionPowerLoss}},
		{"pause", scenario.Event{Action: scenario.ActionPause}},
		{"partition", scenario.Event{Action: scenario.ActionPartition}},
		{"partition-one-way", scenario.Event{Action: scenario.ActionPartition, OneWay: true}},
		{"slow-link", scenario.Event{Action: scenario.ActionSlowLink, Delay: 800 * time.Millisecond}},
		{"lossy-link", scenario.Event{Action: scenario.ActionSlowLink, Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.1}},
		{"step-clock-back", scenario.Event{Action: scenario.ActionStepClock, Offset: -time.Hour}},
	}
	// A gateway has no disk, and only its monotonic clock steps.
	serverVariants = append([]variant{
		{"kill-empty", scenario.Event{Action: scenario.ActionKill, Disk: scenario.DiskEmpty}},
		{"kill-stale", scenario.Event{Action: scenario.ActionKill, Disk: scenario.DiskStale}},
		{"kill-corrupt", scenario.Event{Action: scenario.ActionKill, Disk: scenario.DiskCorrupt}},
		{"slow-disk", scenario.Event{Action: scenario.ActionSlowDisk, Delay: 1500 * time.Millisecond}},
		{"full-disk", scenario.Event{Action: scenario.ActionFullDisk}},
	}, nodeVariants...)
	gatewayVariants = append([]variant{
		{"step-clock-ahead", scenario.Event{Action: scenario.ActionStepClock, Offset: 30 * time.Millisecond}},
		{"reboot-bands", scenario.Event{Action: scenario.ActionRebootBands, Count: 8000, Burst: true}},
		{"replay-reports", scenario.Event{Action: scenario.ActionReplayReports, Age: 10 * time.Second}},
	}, nodeVariants...)
	sectionVariants = []variant{{"scale-reports", scenario.Event{Action: scenario.ActionScaleReports, Factor: 25}}}
)

// cues fire before the fault, as it starts, during it, as it ends and after it.
var cues = []scenario.Cue{
	{At: 0, Effect: "noise"},
	{At: faultStart, Effect: "solid", Params: map[string]any{"color": "#ff2000"}},
	{At: faultStart + 1500*time.Millisecond, Effect: "noise"},
	{At: faultStart + faultDuration, Effect: "solid", Params: map[string]any{"color": "#0040ff"}},
	{At: faultStart + faultDuration + 1500*time.Millisecond, Effect: "noise"},
}

// ListScenarios returns the matrix. Each scenario is named LAYOUT_TARGET_FAULT.
func ListScenarios() ([]*scenario.Scenario, error) {
	var scenarios []*scenario.Scenario
	for _, layout := range []venue.Shape{venue.ShapeBowl, venue.ShapeIrregular} {
		base := scenario.NewPeakArena()
		base.Duration, base.Venue.Layout, base.Cues = showDuration, layout, cues
		built, err := base.BuildVenue()
		if err != nil {
			return nil, err
		}
		seatCounts := venue.NewReport(built, base.Radio.GetModel()).Coverage.NearestSeatCounts
		busiestGateway := config.NewName(config.RoleGateway, slices.Index(seatCounts, slices.Max(seatCounts)))
		for _, kind := range []struct {
			name     string
			target   scenario.Target
			variants []variant
		}{
			{"leader", scenario.TargetLeader, serverVariants},
			{"hub", "hub/1", serverVariants},
			{"aggregator", "aggregator/1", serverVariants},
			{"machine", "machine/0", serverVariants},
			{"gateway", scenario.Target(busiestGateway), gatewayVariants},
			{"section", scenario.Target("section/" + built.Sections[0]), sectionVariants},
		} {
			for _, fault := range kind.variants {
				s, event := *base, fault.event
				event.At, event.Targets = faultStart, scenario.Targets{kind.target}
				if !event.Action.IsInstant() {
					event.Duration = faultDuration
				}
				s.Name, s.Events = fmt.Sprintf("%s_%s_%s", layout, kind.name, fault.name), []scenario.Event{event}
				scenarios = append(scenarios, &s)
			}
		}
	}
	return scenarios, nil
}
