package matrix

import (
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

func TestMatrixHasEveryActionAndValidScenarios(t *testing.T) {
	scenarios, err := ListScenarios()
	if err != nil {
		t.Fatal(err)
	}
	names, actions := map[string]bool{}, map[scenario.Action]bool{}
	for _, s := range scenarios {
		names[s.Name] = true
		action := s.Events[0].Action
		if actions[action] { // Parsing builds the venue, so one scenario of each action is parsed.
			continue
		}
		actions[action] = true
		text, err := s.Encode()
		if err == nil {
			_, _, err = scenario.Parse(s.Name, text)
		}
		if err != nil {
			t.Error(err)
		}
	}
	if len(actions) != 11 || len(names) != len(scenarios) {
		t.Errorf("got %d actions and %d names for %d scenarios, expected 11 actions and distinct names", len(actions), len(names), len(scenarios))
	}
}

func TestEachLimitIsEnforced(t *testing.T) {
	for expected, change := range map[string]func(*check.Summary){
		"":             func(s *check.Summary) { s.Name, s.Frames.MissingAtGateways = "bowl_hub_pause", 1 },
		"valid":        func(s *check.Summary) { s.IsValid = false },
		"lag":          func(s *check.Summary) { s.Uplink.LagMaxMS = 1001 },
		"go_to_light":  func(s *check.Summary) { s.Cues.Unlit = 1 },
		"section":      func(s *check.Summary) { s.Frames.WorstSectionSecondShare = 0.989 },
		"missing":      func(s *check.Summary) { s.Frames.MissingAtGateways = 1 },
		"EXACTLY_ONCE": func(s *check.Summary) { s.Promises = map[string]*check.Tally{check.ExactlyOnce: {Violations: 1}} },
	} {
		summary := &check.Summary{Name: "bowl_hub_kill-empty", IsValid: true}
		summary.Frames.WorstSectionSecondShare, summary.Uplink.LagMaxMS = 0.99, 1000
		change(summary)
		if got := strings.Join(listMisses(summary), " "); got != expected {
			t.Errorf("got the misses %q, expected %q", got, expected)
		}
	}
}
