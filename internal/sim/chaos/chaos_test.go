package chaos

import (
	"reflect"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

func TestDrawsAreValidRepeatableAndSurvivable(t *testing.T) {
	base := scenario.NewPeakArena()
	base.Venue.BandCount = 100
	actions, overlapCount := map[scenario.Action]bool{}, 0
	for seed := range uint64(50) {
		s, err := DrawScenario(base, seed)
		if err != nil {
			t.Fatal(err)
		}
		again, _ := DrawScenario(base, seed)
		text, err := again.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if parsed, _, err := scenario.Parse("chaos.yaml", text); err != nil || !reflect.DeepEqual(parsed, s) {
			t.Fatalf("seed %d: the saved scenario differs from the drawn one: %v\n%s", seed, err, text)
		}
		damagedMachines := map[int]bool{}
		for index, event := range s.Events {
			actions[event.Action] = true
			if index > 0 && event.At < s.Events[index-1].At+s.Events[index-1].Duration {
				overlapCount++
			}
			if event.At+event.Duration > s.Duration-quietPeriod || event.Duration == 0 && !event.Action.IsInstant() {
				t.Errorf("seed %d: %+v reaches into the quiet period", seed, event)
			}
			if event.Disk != "" && event.Disk != scenario.DiskKeep {
				for _, name := range s.ResolveTargets(event.Targets, "") {
					damagedMachines[name.Index()] = true
				}
			}
		}
		if len(damagedMachines) > 1 {
			t.Errorf("seed %d destroys data on the machines %v", seed, damagedMachines)
		}
	}
	if len(actions) != 11 || overlapCount < 200 {
		t.Errorf("got %d actions and %d overlaps, expected all 11 and at least 200", len(actions), overlapCount)
	}
}

func TestRecoveryNeedsPictureAndTotals(t *testing.T) {
	healthy := check.Second{WorstSectionShare: 1, LagMaxMS: 100, Copies: 1}
	if err := CheckRecovery(&check.Summary{Seconds: []check.Second{{}, healthy, healthy, healthy}}); err != nil {
		t.Error(err)
	}
	for _, broken := range []check.Second{{WorstSectionShare: 0.9, Copies: 1}, {WorstSectionShare: 1, LagMaxMS: 2001, Copies: 1}, {WorstSectionShare: 1}} {
		if CheckRecovery(&check.Summary{Seconds: slices.Concat([]check.Second{broken}, []check.Second{healthy, healthy})}) == nil {
			t.Errorf("%+v counts as recovered", broken)
		}
	}
}
