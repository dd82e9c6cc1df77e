package supervisor

import (
	"bytes"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

func TestFaultsAreDerivedOnceWhenTheirTargetsAreKnown(t *testing.T) {
	s := scenario.NewDefault()
	s.Events = []scenario.Event{
		{At: 10, Action: scenario.ActionPause, Targets: scenario.Targets{scenario.TargetLeader}, Duration: 5},
		{At: 20, Action: scenario.ActionKill, Targets: scenario.Targets{"machine/1"}},
	}
	m := &Machine{options: Options{Scenario: s}, World: world.New(&world.Manifest{Scenario: s})}
	schedule, leaders := world.NewState().Schedule, map[int]world.Leader{0: {Name: "hub/2", At: 112}}
	m.applyDecisions(schedule, nil)
	schedule.ShowStart, schedule.ShowEnd = 100, 200
	m.applyDecisions(schedule, nil)
	m.applyDecisions(schedule, leaders)
	m.applyDecisions(schedule, leaders)
	faults := m.World.GetState().Faults
	if len(faults) != 2 {
		t.Fatalf("got %+v, expected two faults", faults)
	}
	if kill := faults[0]; kill.Start != 120 || kill.End != world.Never || !slices.Equal(kill.Nodes, []config.Name{"hub/1", "aggregator/1"}) {
		t.Errorf("got %+v, expected a lasting kill of machine 1 from 120", kill)
	}
	if pause := faults[1]; pause.Start != 112 || pause.End != 117 || !slices.Equal(pause.Nodes, []config.Name{"hub/2"}) {
		t.Errorf("got %+v, expected a pause of hub/2 from 112 to 117", pause)
	}
}

func TestLastingKillEndsWithShowOnlyIfItCanCostQuorum(t *testing.T) {
	newKill := func(at, duration time.Duration, target scenario.Target) scenario.Event {
		return scenario.Event{At: at, Duration: duration, Action: scenario.ActionKill, Targets: scenario.Targets{target}}
	}
	const showEnd = 1000
	for name, test := range map[string]struct {
		other       scenario.Event
		expectedEnd int64
	}{
		"same machine":    {newKill(60, 0, "aggregator/0"), world.Never},
		"gateway":         {newKill(60, 0, "gateway/1"), world.Never},
		"earlier restart": {newKill(10, 10, "hub/1"), world.Never},
		"later restart":   {newKill(60, 10, "hub/1"), showEnd},
		"leader":          {newKill(10, 0, scenario.TargetLeader), showEnd},
	} {
		s := scenario.NewDefault()
		s.Events = []scenario.Event{newKill(50, 0, "hub/0"), test.other}
		if got := deriveFaults(s, world.NewState(), world.Schedule{ShowEnd: showEnd}, nil)[0].End; got != test.expectedEnd {
			t.Errorf("%s: the kill ends at %d, expected %d", name, got, test.expectedEnd)
		}
	}
}

func TestMachinesShareCoresOnlyWithThemselves(t *testing.T) {
	members := []config.Member{{Name: "hub/0"}, {Name: "hub/1"}, {Name: "aggregator/1"}, {Name: "gateway/0"}}
	assignment, _ := divideCores(members, []int{4, 5, 6, 7, 9}, 2)
	for name, expected := range map[config.Name][]int{"hub/0": {4, 5}, "hub/1": {6, 7}, "aggregator/1": {6, 7}, "gateway/0": {9}} {
		set := assignment[name]
		if set.Count() != len(expected) || slices.ContainsFunc(expected, func(core int) bool { return !set.IsSet(core) }) {
			t.Errorf("%s does not have exactly the cores %v", name, expected)
		}
	}
}

func TestCorruptionHitsDataAndNotPreallocatedSpace(t *testing.T) {
	const usedSize = 1000
	path := filepath.Join(t.TempDir(), "log")
	original := append(bytes.Repeat([]byte{0x55}, usedSize), make([]byte, 1<<20)...)
	if err := os.WriteFile(path, original, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := corruptFiles(filepath.Dir(path), rand.New(rand.NewPCG(1, 1))); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	flipCount := 0
	for index := range usedSize {
		flipCount += bits.OnesCount8(data[index] ^ original[index])
	}
	if flipCount != flippedBitsPerFile || len(data) != len(original) {
		t.Errorf("got %d flipped bits in the data and %d bytes, expected %d and %d", flipCount, len(data), flippedBitsPerFile, len(original))
	}
}

func TestNodeThatExitsDuringSetupFailsTheRunWithItsLog(t *testing.T) {
	s, built, err := scenario.Parse("s.yaml", []byte("{name: a, venue: {band_count: 10, gateway_count: 1}}"))
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(t.TempDir(), "serinth")
	if err := os.WriteFile(executable, []byte("#!/bin/sh\necho \"no such role: $1\" >&2\nexit 7\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	options := Options{Scenario: s, Venue: built, Directory: t.TempDir(), Executable: executable, SetupTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	for range 2 { // The second run shows that the first released and marked its directory.
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "exit status 7") || !strings.Contains(err.Error(), "no such role") {
			t.Errorf("got %v, expected the node's exit status and log", err)
		}
	}
}
