package supervisor

import (
	"context"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// injectionLead gives every process time to learn of an injected fault before it starts.
const injectionLead = 100 * time.Millisecond

// applyDecisions publishes the coordinator's schedule and leaders to this machine's processes,
// together with the faults that follow from them and the scenario.
func (m *Machine) applyDecisions(schedule world.Schedule, leaders map[int]world.Leader) {
	m.World.Update(func(state *world.State) {
		state.Faults = append(state.Faults, deriveFaults(m.options.Scenario, state, schedule, leaders)...)
		state.Schedule, state.Leaders = schedule, leaders
	})
}

// deriveFaults returns the faults that schedule and leaders determine and that previous did not.
func deriveFaults(s *scenario.Scenario, previous *world.State, schedule world.Schedule, leaders map[int]world.Leader) []world.Fault {
	var faults []world.Fault
	for index, event := range s.Events {
		leader, isResolved := leaders[index]
		_, wasResolved := previous.Leaders[index]
		start := leader.At
		if !hasLeaderTarget(event) {
			start = schedule.ShowStart + int64(event.At)
			isResolved, wasResolved = schedule.ShowStart != world.Never, previous.ShowStart != world.Never
		}
		if isResolved && !wasResolved {
			fault := world.NewFault(event, s.ResolveTargets(event.Targets, leader.Name), start, schedule.ShowEnd)
			if fault.End == world.Never && canCostQuorum(s, event) {
				fault.End = schedule.ShowEnd // Without a quorum, no promise could be checked.
			}
			faults = append(faults, fault)
		}
	}
	return faults
}

// canCostQuorum reports whether processes of more than one hub machine are down, or have to
// start, from the time of a lasting kill on. A node that starts waits for every voter.
func canCostQuorum(s *scenario.Scenario, kill scenario.Event) bool {
	machines := map[int]bool{}
	for index, event := range s.Events {
		stopsProcess := event.Action.IsKill() || event.Action == scenario.ActionFullDisk
		if !stopsProcess || event.Duration > 0 && event.At+event.Duration < kill.At {
			continue
		}
		// Any hub can be the leader, so it counts as a machine of its own.
		for _, name := range s.ResolveTargets(event.Targets, config.NewName(config.RoleHub, s.CountMachines()+index)) {
			if name.Role() != config.RoleGateway {
				machines[name.Index()] = true
			}
		}
	}
	return len(machines) > 1
}

func hasLeaderTarget(event scenario.Event) bool {
	return slices.Contains(event.Targets, scenario.TargetLeader)
}

func (m *Machine) addFault(fault world.Fault) {
	m.World.Update(func(state *world.State) { state.Faults = append(state.Faults, fault) })
}

// Inject fires an event that is not in the scenario, on a run with one machine. It ignores event.At.
// In a demo it supports every action but power_loss, slow_disk, full_disk and a stale disk, which
// a node prepares for when it starts.
func (m *Machine) Inject(ctx context.Context, event scenario.Event) (world.Fault, error) {
	var leader config.Name
	if hasLeaderTarget(event) {
		var err error
		if leader, err = m.findLeader(ctx); err != nil {
			return world.Fault{}, err
		}
	}
	state, start := m.World.GetState(), m.World.Now()+int64(injectionLead)
	event.At = time.Duration(start - state.ShowStart)
	fault := world.NewFault(event, m.options.Scenario.ResolveTargets(event.Targets, leader), start, state.ShowEnd)
	m.addFault(fault)
	return fault, nil
}

// logFaults logs each fault when it starts, until ctx ends.
func (m *Machine) logFaults(ctx context.Context) error {
	m.World.WatchFaults(ctx, func(_ int, fault world.Fault) {
		m.tasks.Go(func() {
			if m.World.WaitUntil(ctx, fault.Start) == nil {
				m.options.Logger.Info("event", "at", fault.At.Round(time.Millisecond), "action", fault.Action, "nodes", fault.Nodes, "duration", fault.Duration)
			}
		})
	})
	return nil
}
