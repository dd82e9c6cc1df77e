package supervisor

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/internal/config"
)

// assignCores returns the CPU affinity of each local node, or nil if the scenario pins nothing.
func (m *Machine) assignCores(members []config.Member) (map[config.Name]*unix.CPUSet, error) {
	coresPerMachine := m.options.Scenario.Cluster.CoresPerMachine
	if coresPerMachine == 0 {
		return nil, nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	assignment, pinnedCount := divideCores(members, cores, coresPerMachine)
	if pinnedCount > len(cores) {
		m.options.Logger.Warn("cores_per_machine needs more cores than are available, so machines share them", "needed", pinnedCount, "available", len(cores))
	}
	return assignment, nil
}

// divideCores gives the hub and the aggregator of each machine the same coresPerMachine cores,
// and all other nodes the remaining cores, if there are any.
func divideCores(members []config.Member, cores []int, coresPerMachine int) (assignment map[config.Name]*unix.CPUSet, pinnedCount int) {
	selectCores := func(first, count int) *unix.CPUSet {
		var set unix.CPUSet
		for index := range count {
			set.Set(cores[(first+index)%len(cores)])
		}
		return &set
	}
	assignment = map[config.Name]*unix.CPUSet{}
	var machines []int
	var others []config.Name
	for _, member := range members {
		name := member.Name
		if name.Role() != config.RoleHub && name.Role() != config.RoleAggregator {
			others = append(others, name)
			continue
		}
		if !slices.Contains(machines, name.Index()) {
			machines = append(machines, name.Index())
		}
		assignment[name] = selectCores(slices.Index(machines, name.Index())*coresPerMachine, coresPerMachine)
	}
	if pinnedCount = len(machines) * coresPerMachine; pinnedCount < len(cores) {
		for _, name := range others {
			assignment[name] = selectCores(pinnedCount, len(cores)-pinnedCount)
		}
	}
	return assignment, pinnedCount
}
