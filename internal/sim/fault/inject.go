package fault

import (
	"context"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// Inject gives env its simulated clock, and wraps its network and its file system if a fault of
// the run can target them. A node that no such fault targets pays nothing.
func Inject(ctx context.Context, w *world.World, env *platform.Environment) {
	node := &target{w, env.Config.Name}
	env.Clock = w.NewNodeClock(node.name)
	if w.IsDemo || node.isTargetOf(scenario.ActionPartition, scenario.ActionSlowLink) {
		env.Network = &network{env.Network, node.getLinkConditions}
	}
	if node.isTargetOf(scenario.ActionPowerLoss) {
		volatile := newVolatileFS(env.FS, env.Config.DataDirectory)
		env.FS = volatile
		go node.watchPowerLoss(ctx, w.Now(), func() {
			if err := volatile.dropUnsynced(); err != nil {
				env.Logger.Error("simulated power loss could not drop the unsynced writes", "error", err)
			}
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process can always signal itself.
		})
	}
	if node.isTargetOf(scenario.ActionSlowDisk, scenario.ActionFullDisk) {
		env.FS = &impairedFS{env.FS, node.getDiskConditions}
	}
}

// target is one node's view of the run's faults.
type target struct {
	world *world.World
	name  config.Name
}

func (t *target) isTargetOf(actions ...scenario.Action) bool {
	return slices.ContainsFunc(t.world.Scenario.Events, func(event scenario.Event) bool {
		return slices.Contains(actions, event.Action) && t.world.Scenario.CanTarget(event, t.name)
	})
}

func (t *target) iterateActiveFaults(yield func(*world.Fault) bool) {
	faults, now := t.world.GetState().Faults, t.world.Now()
	for index := range faults {
		if fault := &faults[index]; fault.IsActive(now) && fault.HasNode(t.name) && !yield(fault) {
			return
		}
	}
}

// getLinkConditions combines overlapping faults as links in series.
func (t *target) getLinkConditions(isSending bool) linkConditions {
	var conditions linkConditions
	for fault := range t.iterateActiveFaults {
		switch {
		case fault.Action == scenario.ActionPartition && (isSending || !fault.OneWay):
			conditions.loss = 1
		case fault.Action == scenario.ActionSlowLink:
			conditions.delay += fault.Delay
			conditions.jitter += fault.Jitter
			conditions.loss = 1 - (1-conditions.loss)*(1-fault.Loss)
		}
	}
	return conditions
}

func (t *target) getDiskConditions() diskConditions {
	var conditions diskConditions
	for fault := range t.iterateActiveFaults {
		if fault.Action == scenario.ActionSlowDisk || fault.Action == scenario.ActionFullDisk {
			conditions.syncDelay += fault.Delay
			conditions.isFull = conditions.isFull || fault.Action == scenario.ActionFullDisk
		}
	}
	return conditions
}

// watchPowerLoss calls cutPower at the start of each power loss later than processStart.
func (t *target) watchPowerLoss(ctx context.Context, processStart int64, cutPower func()) {
	t.world.WatchFaults(ctx, func(_ int, fault world.Fault) {
		if fault.Action == scenario.ActionPowerLoss && fault.HasNode(t.name) && fault.End > processStart {
			time.AfterFunc(time.Duration(fault.Start-t.world.Now()), cutPower)
		}
	})
}
