package supervisor

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/uplink/forward"
)

const (
	// settleDuration lets the gateways' last drop counters reach the totals.
	settleDuration = 500 * time.Millisecond
	// quietLeadCount times the phase lead is how long the uplink must be idle if outcomes are missing:
	// 3 s on one machine, and 30 s on several, whose crowds can be far behind.
	quietLeadCount = 10
	drainTimeout   = time.Minute
	// finishTimeout limits the wait for results.
	finishTimeout = 3 * time.Minute
)

// scheduleFinish waits until the uplink is idle after the show, and announces the finish phase.
func (m *Machine) scheduleFinish(ctx context.Context) error {
	if err := m.World.WaitForPhase(ctx, world.PhaseDrain); err != nil {
		return err
	}
	m.options.Logger.Info("show has ended; draining the uplink")
	drainCtx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := m.waitForDrain(drainCtx); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		m.options.Logger.Warn("totals are still changing or unreadable, or a gateway still holds reports", "after", drainTimeout)
	}
	m.updateSchedule(func(schedule *world.Schedule, _ map[int]world.Leader) {
		schedule.FinishStart = m.World.Now() + int64(localPhaseLead)
	})
	return nil
}

// waitForDrain returns when the totals are constant and every copy has an outcome. The copies of a killed
// gateway never get one, so it also returns after a longer quiet period in which no gateway holds a copy
// and no crowd has reports left to send.
func (m *Machine) waitForDrain(ctx context.Context) error {
	var lastCount uint64
	lastChange, quietDuration := time.Now(), time.Duration(quietLeadCount*m.getPhaseLead())
	return pollUntil(ctx, func() bool {
		ctx, cancel := context.WithTimeout(ctx, progressInterval)
		defer cancel()
		totals, err := m.API.GetTotals(ctx, client.CurrentEvent)
		if count := totals.Reports + totals.Dropped + totals.Refused; err != nil || count != lastCount {
			lastCount, lastChange = count, time.Now()
		}
		if time.Since(lastChange) < settleDuration {
			return false
		}
		if len(m.listMachines(func(status world.Status, isConnected bool) bool { return isConnected && !status.IsDrained })) == 0 {
			return true
		}
		isCrowdLate := len(m.listMachines(func(status world.Status, isConnected bool) bool { return isConnected && !status.IsSilent })) > 0
		if cluster, err := m.API.GetCluster(ctx); err != nil || isCrowdLate || slices.ContainsFunc(cluster.Nodes, hasQueuedCopies) {
			lastChange = time.Now()
		}
		return time.Since(lastChange) >= quietDuration
	})
}

func hasQueuedCopies(node client.Node) bool {
	var details struct {
		Uplink forward.Status `json:"uplink"`
	}
	return node.IsUp && json.Unmarshal(node.Details, &details) == nil && details.Uplink.Queued > 0
}

// scheduleStop waits until every connected machine has written its results, and announces the end.
func (m *Machine) scheduleStop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	err := m.waitForProblems(ctx, "results", func() []string {
		return m.listMachines(func(status world.Status, isConnected bool) bool { return isConnected && !status.IsFinished })
	})
	m.announceStop()
	return err
}

// announceStop tells the other machines to stop, and gives them time to hear it.
func (m *Machine) announceStop() {
	m.updateSchedule(func(schedule *world.Schedule, _ map[int]world.Leader) { schedule.Stop = m.World.Now() })
	ctx, cancel := context.WithTimeout(m.linkCtx, 2*stopTimeout)
	defer cancel()
	_ = pollUntil(ctx, func() bool { // A machine that misses the announcement has its own timeout.
		return len(m.listMachines(func(_ world.Status, isConnected bool) bool { return isConnected })) == 1
	})
}
