package world

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

func newTestWorld() *World { return New(&Manifest{RunID: "run", Scenario: scenario.NewDefault()}) }

func TestFaultBounds(t *testing.T) {
	const start, showEnd = 100, 1000
	for name, test := range map[string]struct {
		event       scenario.Event
		expectedEnd int64
	}{
		"timed":               {scenario.Event{Action: scenario.ActionPause, Duration: 50}, 150},
		"beyond the show":     {scenario.Event{Action: scenario.ActionKill, Duration: 5000}, showEnd},
		"pause without end":   {scenario.Event{Action: scenario.ActionPause}, showEnd},
		"kill without return": {scenario.Event{Action: scenario.ActionKill}, Never},
		"instant":             {scenario.Event{Action: scenario.ActionStepClock}, start},
	} {
		if got := NewFault(test.event, nil, start, showEnd); got.Start != start || got.End != test.expectedEnd {
			t.Errorf("%s: got %d to %d, expected %d to %d", name, got.Start, got.End, start, test.expectedEnd)
		}
	}
}

func TestGetPhase(t *testing.T) {
	schedule := Schedule{ShowStart: 10, ShowEnd: 20, FinishStart: 30, Stop: Never}
	for at, expected := range map[int64]Phase{9: PhaseSetup, 10: PhaseShow, 19: PhaseShow, 20: PhaseDrain, 30: PhaseFinish} {
		if got := schedule.GetPhase(at); got != expected {
			t.Errorf("at %d: got phase %d, expected %d", at, got, expected)
		}
	}
}

func TestNodeClockDriftsWithinBoundAndInverts(t *testing.T) {
	w := newTestWorld()
	const at, elapsed = int64(900 * time.Hour), 100 * time.Second
	drifts := map[time.Duration]bool{}
	for index := range 20 {
		clock := w.NewNodeClock(config.NewName(config.RoleGateway, index))
		drift := clock.GetLocalTime(at+int64(elapsed)) - clock.GetLocalTime(at) - elapsed
		if drifts[drift] = true; drift.Abs() > 5*time.Millisecond {
			t.Errorf("gateway %d drifts %v in %v, expected at most 50 ppm", index, drift, elapsed)
		}
		if difference := time.Duration(clock.GetReferenceTime(clock.GetLocalTime(at)) - at); difference.Abs() > 2 {
			t.Errorf("gateway %d: the inverse is off by %v", index, difference)
		}
	}
	if len(drifts) != 20 {
		t.Errorf("got %d distinct drifts, expected 20", len(drifts))
	}
}

func TestStepMovesMonotonicClockOfGatewayOnly(t *testing.T) {
	w := newTestWorld()
	hub, gateway, at := w.NewNodeClock("hub/0"), w.NewNodeClock("gateway/0"), w.Now()
	hubLocal, gatewayLocal, hubWall := hub.GetLocalTime(at), gateway.GetLocalTime(at), hub.Wall()
	step := scenario.Event{Action: scenario.ActionStepClock, Offset: time.Hour}
	w.Update(func(state *State) {
		state.Faults = []Fault{NewFault(step, []config.Name{"hub/0", "gateway/0"}, at, Never)}
	})
	if hubStep, gatewayStep := hub.GetLocalTime(at)-hubLocal, gateway.GetLocalTime(at)-gatewayLocal; hubStep != 0 || gatewayStep != time.Hour {
		t.Errorf("monotonic clocks stepped by %v and %v, expected 0 and 1h", hubStep, gatewayStep)
	}
	if wallStep := hub.Wall().Sub(hubWall); wallStep < time.Hour {
		t.Errorf("wall clock stepped by %v, expected 1h", wallStep)
	}
}

// startServer returns the path of the manifest of w, which a server streams until stop is called.
func startServer(t *testing.T, w *World) (path string, server *Server, stop func()) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	w.SupervisorAddress, path = listener.Addr().String(), filepath.Join(t.TempDir(), "world.json")
	if err := w.Write(path); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	server = NewServer(w)
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return path, server, stop
}

func TestChildFollowsStateReportsStatusAndEndsWithSupervisor(t *testing.T) {
	parent := newTestWorld()
	path, server, stop := startServer(t, parent)
	ctx, child, err := Join(t.Context(), path, "crowd/0")
	if err != nil {
		t.Fatal(err)
	}
	parent.Update(func(state *State) { state.ShowStart = parent.Now() })
	if err := child.WaitForPhase(ctx, PhaseShow); err != nil {
		t.Fatal(err)
	}
	child.ReportStatus(Status{IsReady: true})
	for deadline := time.Now().Add(time.Minute); ; <-time.After(time.Millisecond) {
		if status, _ := server.GetStatus("crowd/0"); status.IsReady {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the status did not arrive")
		}
	}
	stop()
	if err := child.WaitForPhase(ctx, PhaseStop); err == nil {
		t.Error("the child's context did not end with the supervisor")
	}
}

func TestServerRefusesAnotherRun(t *testing.T) {
	parent := newTestWorld()
	path, _, _ := startServer(t, parent)
	other := *parent.Manifest
	other.RunID = "other"
	if err := other.Write(path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Join(t.Context(), path, "hub/0"); err == nil {
		t.Error("a process of another run joined")
	}
}
