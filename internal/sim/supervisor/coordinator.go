package supervisor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	// A phase is announced this long before it starts. A first packet between machines can take seconds.
	localPhaseLead  = 300 * time.Millisecond
	remotePhaseLead = 3 * time.Second
	// leaderLead is how long before a hub/leader event the leader is looked up.
	leaderLead = 100 * time.Millisecond
	// progressInterval is the period of the log line that says what the coordinator waits for.
	progressInterval  = 5 * time.Second
	maxListedProblems = 5
)

func (m *Machine) getPhaseLead() int64 {
	if len(m.options.Hosts) > 1 {
		return int64(remotePhaseLead)
	}
	return int64(localPhaseLead)
}

// updateSchedule publishes a change of the schedule. Only the coordinator calls it.
func (m *Machine) updateSchedule(change func(*world.Schedule, map[int]world.Leader)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.World.GetState()
	schedule, leaders := state.Schedule, map[int]world.Leader{}
	maps.Copy(leaders, state.Leaders)
	change(&schedule, leaders)
	m.applyDecisions(schedule, leaders)
}

// scheduleShow loads the venue, waits for the cluster and the bands, and announces the show.
func (m *Machine) scheduleShow(ctx context.Context, encodedVenue []byte) error {
	s := m.options.Scenario
	if err := m.waitForMachines(ctx, "machines to start", func(_ world.Status, isConnected bool) bool { return isConnected }); err != nil {
		return err
	}
	request := client.VenueRequest{Encoded: encodedVenue, Radio: client.RadioModel(s.Radio.GetModel())}
	if _, err := m.API.PutVenue(ctx, request); err != nil {
		return explainError(ctx, "load the venue", err)
	}
	if err := m.API.SetReportInterval(ctx, s.Bands.ReportInterval); err != nil {
		return explainError(ctx, "set the report interval", err)
	}
	if err := m.uploadMedia(ctx); err != nil {
		return explainError(ctx, "upload the media", err)
	}
	if err := m.setInputs(ctx); err != nil {
		return explainError(ctx, "set the inputs", err)
	}
	if err := m.waitForProblems(ctx, "the cluster", func() []string { return m.listClusterProblems(ctx) }); err != nil {
		return err
	}
	if err := m.waitForMachines(ctx, "bands to synchronise", func(status world.Status, _ bool) bool { return status.IsReady }); err != nil {
		return err
	}
	m.updateSchedule(func(schedule *world.Schedule, _ map[int]world.Leader) {
		schedule.ShowStart = m.World.Now() + m.getPhaseLead()
		schedule.HubClockError = m.getHubClockError()
		if !m.options.IsDemo {
			schedule.ShowEnd = schedule.ShowStart + int64(s.Duration)
		}
	})
	for index, event := range s.Events {
		if hasLeaderTarget(event) {
			m.tasks.Go(func() { m.resolveLeader(m.ctx, index, event) })
		}
	}
	m.startTask(m.logFaults)
	return nil
}

// explainError prefers the reason for which ctx ended to the error that this caused in a request.
func explainError(ctx context.Context, operation string, err error) error {
	if cause := context.Cause(ctx); cause != nil {
		return fmt.Errorf("%s: %w (last error: %s)", operation, cause, err.Error())
	}
	return fmt.Errorf("%s: %w", operation, err)
}

func (m *Machine) listClusterProblems(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	cluster, err := m.API.GetCluster(ctx)
	if err != nil {
		return []string{err.Error()}
	} else if !cluster.IsReady {
		return append(cluster.Problems, "the cluster is not ready")
	}
	return nil
}

// waitForMachines waits until the status of each machine has satisfied isDone once. Among a
// thousand machines, there may be no instant at which all do.
func (m *Machine) waitForMachines(ctx context.Context, subject string, isDone func(status world.Status, isConnected bool) bool) error {
	pending := m.listMachines(func(world.Status, bool) bool { return true })
	return m.waitForProblems(ctx, subject, func() []string {
		done := m.listMachines(isDone)
		pending = slices.DeleteFunc(pending, func(name string) bool { return slices.Contains(done, name) })
		return pending
	})
}

// waitForProblems polls until listProblems returns none, and logs them while it waits.
func (m *Machine) waitForProblems(ctx context.Context, subject string, listProblems func() []string) error {
	var summary string
	lastLog := time.Now()
	err := pollUntil(ctx, func() bool {
		problems := listProblems()
		if ctx.Err() == nil {
			summary = strings.Join(problems[:min(len(problems), maxListedProblems)], "; ")
		}
		if len(problems) > 0 && time.Since(lastLog) >= progressInterval {
			lastLog = time.Now()
			m.options.Logger.Info("waiting for "+subject, "count", len(problems), "first", summary)
		}
		return len(problems) == 0
	})
	if err != nil {
		return fmt.Errorf("wait for %s (%s): %w", subject, summary, err)
	}
	return nil
}

// resolveLeader publishes the leader for one event. Without a leader, the event waits for one.
func (m *Machine) resolveLeader(ctx context.Context, index int, event scenario.Event) {
	start := m.World.GetState().ShowStart + int64(event.At)
	if m.World.WaitUntil(ctx, start-int64(leaderLead)) != nil {
		return
	}
	if leader, err := m.findLeader(ctx); err == nil {
		m.updateSchedule(func(_ *world.Schedule, leaders map[int]world.Leader) {
			leaders[index] = world.Leader{Name: leader, At: max(start, m.World.Now())}
		})
	}
}

// findLeader returns a hub that says itself that it leads the control log.
func (m *Machine) findLeader(ctx context.Context) (leader config.Name, err error) {
	err = pollUntil(ctx, func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		voterCount := m.plan.Cluster.VoterCount
		claims := make(chan config.Name, voterCount)
		for index := range voterCount {
			go func() {
				cluster, err := m.API.ForHub(index).GetCluster(ctx)
				if err != nil || cluster.Leader != cluster.Hub {
					cluster.Leader = ""
				}
				claims <- config.Name(cluster.Leader)
			}()
		}
		for count := 0; count < voterCount && leader == ""; count++ {
			leader = <-claims
		}
		return leader != ""
	})
	return leader, err
}
