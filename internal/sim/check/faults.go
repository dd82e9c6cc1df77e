package check

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// recoveryTime is how long the cluster may take to recover after several machines were faulty at once.
const recoveryTime = 10 * second

// faultList is the faults of a run, with times from the show's start.
type faultList []world.Fault

func listFaults(r *run, external []scenario.Event) faultList {
	var faults faultList
	known := slices.Clone(r.observer.Faults)
	for _, usage := range r.usages {
		known = append(known, usage.Faults...)
	}
	isListed := map[string]bool{}
	for _, fault := range known {
		if key := fmt.Sprint(fault.Event, fault.Nodes); !isListed[key] {
			isListed[key] = true
			fault.Start, fault.End = fault.Start-r.observer.ShowStart, fault.End-r.observer.ShowStart
			faults = append(faults, fault)
		}
	}
	for _, event := range external {
		nodes := r.observer.Scenario.ResolveTargets(event.Targets, "")
		faults = append(faults, world.NewFault(event, nodes, int64(event.At), world.Never))
	}
	slices.SortStableFunc(faults, compareBy(func(fault world.Fault) int64 { return fault.Start }))
	return faults
}

// countFaultyMachines counts hub N and aggregator N as one machine, and each gateway as another.
func (l faultList) countFaultyMachines(at int64) int {
	machines := map[string]bool{}
	for _, fault := range l {
		for _, node := range fault.Nodes {
			if fault.Action.IsNodeFault() && fault.IsActive(at) {
				if node.Role() == config.RoleGateway {
					machines[string(node)] = true
				} else {
					machines[strconv.Itoa(node.Index())] = true
				}
			}
		}
	}
	return len(machines)
}

// hasOverlap reports whether several machines were faulty, or recovering from that, between from and until.
func (l faultList) hasOverlap(from, until int64) bool {
	from -= recoveryTime
	return l.countFaultyMachines(from) > 1 || slices.ContainsFunc(l, func(fault world.Fault) bool {
		return from <= fault.Start && fault.Start <= until && l.countFaultyMachines(fault.Start) > 1
	})
}

func (l faultList) wasKilled(name config.Name) bool {
	return slices.ContainsFunc(l, func(fault world.Fault) bool { return fault.Action.IsKill() && fault.HasNode(name) })
}
