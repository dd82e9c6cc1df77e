package supervisor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/refclock"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// redialInterval is the mean time between attempts to reach the coordinator.
const redialInterval = time.Second

// errStopped is the cause with which a machine ends when the coordinator announces the stop phase.
var errStopped = errors.New("the coordinator has ended the run")

func (m *Machine) getHostName(index int) string {
	return fmt.Sprintf("host %d (%s)", index, m.options.Hosts[index])
}

// getLocalStatus combines the statuses of this machine's crowds.
func (m *Machine) getLocalStatus() world.Status {
	m.mutex.Lock()
	status := world.Status{IsReady: true, IsSilent: true, IsDrained: true, IsFinished: m.isFinished, Failure: m.failure}
	m.mutex.Unlock()
	if state := m.World.GetState(); state.ShowStart == world.Never {
		status.ClockError = state.Reference.Error
	}
	for _, n := range m.nodes {
		if n.Name.Role() == config.RoleCrowd {
			crowd, _ := m.server.GetStatus(string(n.Name))
			status.IsReady = status.IsReady && crowd.IsReady
			status.IsSilent = status.IsSilent && crowd.IsSilent
			status.IsDrained = status.IsDrained && crowd.IsDrained
		}
	}
	return status
}

// listMachines returns the names of the machines that match. Only the coordinator knows their
// statuses. A failure that one reports before the show ends the run.
func (m *Machine) listMachines(isMatch func(status world.Status, isConnected bool) bool) []string {
	var names []string
	for index := range m.options.Hosts {
		name := m.getHostName(index)
		status, isConnected := m.server.GetStatus(name)
		if index == m.options.HostIndex {
			status, isConnected = m.getLocalStatus(), true
		} else if status.Failure != "" && m.World.GetState().ShowStart == world.Never {
			m.cancel(fmt.Errorf("%s: %s", name, status.Failure))
		}
		if isMatch(status, isConnected) {
			names = append(names, name)
		}
	}
	return names
}

func (m *Machine) getHubClockError() time.Duration {
	var largest time.Duration
	for _, placed := range m.plan.Nodes[:len(m.plan.Cluster.Hubs)] {
		status, _ := m.server.GetStatus(m.getHostName(placed.HostIndex))
		largest = max(largest, status.ClockError)
	}
	return largest
}

// connectMachines serves the reference clock on the coordinator. Any other machine
// waits until it has the coordinator's state and clock, and then keeps following both.
func (m *Machine) connectMachines(ctx context.Context) error {
	if len(m.options.Hosts) == 1 {
		return nil
	}
	if m.isCoordinator() {
		socket, err := net.ListenPacket("udp", config.GetListenAddress(m.plan.CoordinatorAddress))
		if err == nil {
			m.startTask(func(ctx context.Context) error { return refclock.Serve(ctx, socket, m.World) })
		}
		return err
	}
	m.options.Logger.Info("waiting for the coordinator", "address", m.plan.CoordinatorAddress)
	hasState, hasClock := make(chan struct{}), make(chan struct{})
	m.startLink(func(ctx context.Context) error { return m.followCoordinator(ctx, hasState) })
	m.startTask(func(ctx context.Context) error {
		refclock.Follow(ctx, m.plan.CoordinatorAddress, m.World, hasClock)
		return nil
	})
	for _, isReady := range []chan struct{}{hasState, hasClock} {
		select {
		case <-isReady:
		case <-ctx.Done():
			return fmt.Errorf("reach the coordinator at %s, which needs the same scenario, hosts, base port and secret: %w", m.plan.CoordinatorAddress, context.Cause(ctx))
		}
	}
	m.startLink(m.reportProgress)
	return nil
}

// followCoordinator applies the coordinator's decisions, reconnecting as needed, until the stop phase.
func (m *Machine) followCoordinator(ctx context.Context, hasState chan<- struct{}) error {
	for ctx.Err() == nil {
		err := m.World.Follow(ctx, m.plan.CoordinatorAddress, m.getHostName(m.options.HostIndex), func(state *world.State) {
			if state.Stop != world.Never {
				m.cancel(errStopped)
				return
			}
			m.applyDecisions(state.Schedule, state.Leaders)
			if hasState != nil {
				close(hasState)
				hasState = nil
			}
		})
		m.options.Logger.Debug("no connection to the coordinator", "error", err)
		if m.World.Now() > m.World.GetState().ShowEnd+int64(drainTimeout+finishTimeout) {
			return fmt.Errorf("the coordinator did not end the run: %w", err)
		}
		_ = async.Sleep(ctx, redialInterval/2+rand.N(redialInterval))
	}
	return nil
}

// announceFailure keeps the other machines from waiting for this one.
func (m *Machine) announceFailure(err error) {
	switch {
	case m.isCoordinator():
		m.announceStop()
	case m.World.GetState().ShowStart == world.Never && !errors.Is(err, errStopped):
		m.mutex.Lock()
		m.failure = err.Error()
		m.mutex.Unlock()
		time.Sleep(redialInterval) // The coordinator polls the statuses of connected machines.
	}
}

func (m *Machine) reportProgress(ctx context.Context) error {
	_ = pollUntil(ctx, func() bool { // Ends only with ctx.
		m.World.ReportStatus(m.getLocalStatus())
		return false
	})
	return nil
}
