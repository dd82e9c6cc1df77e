// Package chaos draws random, overlapping faults for a scenario, and judges the recovery from them.
//
// A draw is a function of the seed and the base scenario. Every fault is drawn to end before a quiet
// period at the end of the show, in which the cluster must recover unaided. Faults that destroy data hit only one
// machine in a run, because no system keeps what a majority of its disks has lost.
package chaos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

const (
	// quietPeriod is the end of the show, for which no fault is drawn. One that waits for a leader can still reach it.
	quietPeriod = 15 * time.Second
	// MinDuration is the shortest show that has room for faults.
	MinDuration = quietPeriod + 5*time.Second

	firstFaultTime   = time.Second
	meanFaultGap     = 1500 * time.Millisecond
	minFaultDuration = 100 * time.Millisecond
	maxFaultDuration = 8 * time.Second
	meanCueGap       = time.Second
	// lastCueMargin leaves the last cue time to appear.
	lastCueMargin = 2 * time.Second
)

// DrawScenario returns base with the given seed, and with random cues and events in place of its own.
func DrawScenario(base *scenario.Scenario, seed uint64) (*scenario.Scenario, error) {
	if base.Duration < MinDuration {
		return nil, fmt.Errorf("duration is %v, expected at least %v, of which the last %v have no fault", base.Duration, MinDuration, quietPeriod)
	}
	s := *base
	s.Name, s.Seed, s.Cues, s.Events = fmt.Sprintf("%s-chaos-%d", base.Name, seed), seed, nil, nil
	d := drawer{scenario: &s, random: rand.New(rand.NewPCG(seed, 0))}
	d.expendableMachine = d.random.IntN(s.CountMachines())
	faultsEnd := s.Duration - quietPeriod
	for at := firstFaultTime; at+minFaultDuration < faultsEnd; at += d.drawGap(meanFaultGap) {
		s.Events = append(s.Events, d.drawEvent(at, min(faultsEnd-at, d.drawDuration(minFaultDuration, maxFaultDuration))))
	}
	for at := time.Duration(0); at < s.Duration-lastCueMargin; at += meanCueGap/2 + d.drawGap(meanCueGap/2) {
		s.Cues = append(s.Cues, d.drawCue(at))
	}
	return &s, nil
}

type drawer struct {
	scenario *scenario.Scenario
	random   *rand.Rand
	// expendableMachine is the only machine whose disks may be emptied, rolled back or corrupted.
	expendableMachine int
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (d *drawer) drawGap(mean time.Duration) time.Duration {
	return time.Duration(d.random.ExpFloat64() * float64(mean)).Round(time.Millisecond)
}

func (d *drawer) drawDuration(shortest, longest time.Duration) time.Duration {
	return (shortest + time.Duration(d.random.Int64N(int64(longest-shortest)))).Round(time.Millisecond)
}

func (d *drawer) drawCue(at time.Duration) scenario.Cue {
	cue := scenario.Cue{At: at, Effect: drawChoice(d.random, "noise", "noise", "solid", "wave", "rainbow")}
	if cue.Effect == "solid" {
		cue.Params = map[string]any{"color": fmt.Sprintf("#%06x", d.random.IntN(1<<24))}
	}
	return cue
}

func (d *drawer) drawNode(role config.Role) scenario.Target {
	return scenario.Target(config.NewName(role, d.random.IntN(d.scenario.CountNodes(role))))
}

func getMachine(index int) scenario.Target { return scenario.Target(fmt.Sprintf("machine/%d", index)) }

// drawServer returns a target that has a disk.
func (d *drawer) drawServer() scenario.Target {
	return drawChoice(d.random, scenario.TargetLeader, d.drawNode(config.RoleHub), d.drawNode(config.RoleAggregator), getMachine(d.random.IntN(d.scenario.CountMachines())))
}

func (d *drawer) drawTarget() scenario.Target {
	if d.random.IntN(4) == 0 {
		return d.drawNode(config.RoleGateway)
	}
	return d.drawServer()
}

// drawExpendable returns the expendable machine or one of its nodes.
func (d *drawer) drawExpendable() scenario.Target {
	machine := getMachine(d.expendableMachine)
	choices := []scenario.Target{machine}
	for _, name := range d.scenario.ResolveTargets(scenario.Targets{machine}, "") {
		choices = append(choices, scenario.Target(name))
	}
	return drawChoice(d.random, choices...)
}

// drawPowerCut returns one target, or every machine at once in one case of four.
func (d *drawer) drawPowerCut() scenario.Targets {
	if d.random.IntN(4) != 0 {
		return scenario.Targets{d.drawTarget()}
	}
	var targets scenario.Targets
	for index := range d.scenario.CountMachines() {
		targets = append(targets, getMachine(index))
	}
	return targets
}

func (d *drawer) drawEvent(at, duration time.Duration) scenario.Event {
	random, gateway := d.random, scenario.Targets{d.drawNode(config.RoleGateway)}
	event := scenario.Event{At: at, Duration: duration, Targets: scenario.Targets{d.drawTarget()}}
	event.Action = drawChoice(random,
		scenario.ActionKill, scenario.ActionKill, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionPowerLoss,
		scenario.ActionPause, scenario.ActionPause, scenario.ActionPartition, scenario.ActionPartition, scenario.ActionSlowLink,
		scenario.ActionSlowDisk, scenario.ActionFullDisk, scenario.ActionStepClock,
		scenario.ActionRebootBands, scenario.ActionScaleReports, scenario.ActionReplayReports)
	switch event.Action {
	case scenario.ActionKill:
		if event.Disk = drawChoice(random, scenario.DiskKeep, scenario.DiskKeep, scenario.DiskEmpty, scenario.DiskStale, scenario.DiskCorrupt); event.Disk != scenario.DiskKeep {
			event.Targets = scenario.Targets{d.drawExpendable()}
		}
	case scenario.ActionPowerLoss:
		event.Targets = d.drawPowerCut()
	case scenario.ActionPartition:
		event.OneWay = random.IntN(2) == 0
	case scenario.ActionSlowLink:
		event.Delay, event.Jitter = d.drawDuration(5*time.Millisecond, time.Second), d.drawDuration(0, 50*time.Millisecond)
		event.Loss = drawChoice(random, 0, 0.01, 0.2)
	case scenario.ActionSlowDisk:
		event.Targets, event.Delay = scenario.Targets{d.drawServer()}, d.drawDuration(10*time.Millisecond, 2*time.Second)
	case scenario.ActionFullDisk:
		event.Targets = scenario.Targets{d.drawServer()}
	case scenario.ActionStepClock:
		event.Offset = drawChoice[time.Duration](random, -1, 1) * drawChoice(random, 30*time.Millisecond, time.Second, time.Hour)
	case scenario.ActionRebootBands:
		event.Targets, event.Count, event.Burst = gateway, 1+random.IntN(1+d.scenario.Venue.BandCount/8), true
	case scenario.ActionScaleReports:
		event.Targets, event.Factor = nil, 1.25
	case scenario.ActionReplayReports:
		event.Targets, event.Age = gateway, d.drawDuration(time.Second, 20*time.Second)
	}
	if event.Action.IsInstant() {
		event.Duration = 0
	}
	return event
}
