package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// sourceEdit replaces text that occurs exactly once in a file of the product.
type sourceEdit struct{ path, text, replacement string }

// mutation is a defect that the checker must notice in a run of scenario.
type mutation struct {
	name, promise, scenario string
	edits                   []sourceEdit
}

const (
	mutationCues = "cues: [{at: 0s, effect: noise}, {at: 2s, effect: solid}, {at: 3s, effect: wave}]\n"
	plainShow    = simtest.SmallScenario + mutationCues + "duration: 5s\n"
	// Bands get frames but no usable beacons, for longer than their oscillators allow.
	holdoverShow = `name: holdover
venue: {diameter_m: 50, band_count: 500, gateway_count: 3}
bands: {clock_drift_ppm: 5000}
duration: 9s
events: [{at: 500ms, action: slow_link, target: [gateway/0, gateway/1, gateway/2], delay: 60ms}]
`
	steppedClockShow = plainShow + "events: [{at: 1s, action: step_clock, target: [gateway/0, gateway/1, gateway/2], offset: 60ms}]\n"
	powerCutShow     = plainShow + `events:
  - {at: 1s, action: slow_disk, target: [aggregator/0, aggregator/1, aggregator/2], delay: 1s, duration: 2s}
  - {at: 2500ms, action: power_loss, target: [aggregator/0, aggregator/1, aggregator/2], duration: 1s}
`
)

var mutations = []mutation{
	{"no deduplication", check.ExactlyOnce, plainShow, []sourceEdit{
		{"internal/uplink/dedup/filter.go", "if !isFound || verdict ==", "if true || !isFound || verdict =="},
		{"internal/uplink/dedup/window.go", "return isNew", "return true || isNew"},
	}},
	{"acknowledgement before commit", check.ExactlyOnce, powerCutShow, []sourceEdit{
		{"internal/uplink/dedup/filter.go", "return slot, verdictPending", "f.verdicts[slot] = VerdictAcknowledged; return slot, VerdictAcknowledged"},
	}},
	{"clock synchronisation disabled", check.PlayWindow, steppedClockShow, []sourceEdit{
		{"internal/venueclock/gatewayclock.go", "g.isContradicted = g.tracker.add(probe)",
			"if held := g.tracker.current; held.scale == probe.scale && held.getRadius() < time.Millisecond { probe.low, probe.high = held.low, held.high }; g.isContradicted = g.tracker.add(probe)"},
	}},
	{"band ignores its clock error", check.PlayWindow, holdoverShow, []sourceEdit{
		{"band/clock.go", "time.Duration(c.driftPPM)", "time.Duration(c.driftPPM); if now.Sub(s.at) > time.Second { drift = 0 }"},
	}},
	{"band repeats frames", check.FrameOrder, plainShow, []sourceEdit{
		{"band/playout.go", "Frame: slot.frame, Revision", "Frame: slot.frame &^ 1, Revision"},
	}},
	{"lost cue", check.CueDurability, plainShow, []sourceEdit{
		{"internal/downlink/show/state.go", "s.History, s.HistorySize = append(", "if cue.ID == 2 { s.History = nil }; s.History, s.HistorySize = append("},
	}},
	{"totals step back", check.TotalsMonotonic, plainShow, []sourceEdit{
		{"internal/api/totals.go", "Shakes: sums.Shakes,", "Shakes: sums.Shakes - sums.Shakes/2*(sums.Reports%2),"},
	}},
	{"slow commits", check.TotalsLag, plainShow, []sourceEdit{
		{"internal/uplink/ingest/committer.go", "c.replicas.Propose(proposals...)", "time.AfterFunc(2500*time.Millisecond, func() { c.replicas.Propose(proposals...) })"},
	}},
	{"uncounted refusals", check.DropAccounting, plainShow, []sourceEdit{
		{"internal/uplink/dedup/filter.go", "case GetShard(", "case bandID%50 == 0 || GetShard("},
		{"internal/uplink/dedup/counters.go", "event.counts.Refused += ", "_ = "},
	}},
}

// buildMutant builds serinth with edits applied through an overlay, so that the product needs no switch for them.
func buildMutant(t *testing.T, edits []sourceEdit) string {
	t.Helper()
	replacements := map[string]string{}
	for _, edit := range edits {
		path, err := filepath.Abs(filepath.Join("..", edit.path))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(path)
		if count := strings.Count(string(source), edit.text); err != nil || count != 1 {
			t.Fatalf("%s contains %q %d times, expected once (read error: %v); update the mutation", edit.path, edit.text, count, err)
		}
		replacements[path] = simtest.WriteFile(t, filepath.Base(path), strings.Replace(string(source), edit.text, edit.replacement, 1))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return simtest.GetBinary(t, "-overlay", simtest.WriteFile(t, "overlay.json", string(overlay)))
}

func TestCheckerFailsABrokenSystem(t *testing.T) {
	for _, defect := range mutations {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			path := simtest.WriteFile(t, "scenario.yaml", defect.scenario)
			result := simtest.RunCommand(t, buildMutant(t, defect.edits), "sim", "run", path, "--dir", t.TempDir(), "--json")
			var summary check.Summary
			if err := json.Unmarshal([]byte(result.Stdout), &summary); err != nil {
				t.Fatalf("exit status %d without a summary:\n%s", result.ExitCode, result.Stderr)
			}
			tally := summary.Promises[defect.promise]
			if result.ExitCode != 1 || tally.Violations == 0 {
				t.Fatalf("got exit status %d, expected 1 and a violation of %s:\n%s", result.ExitCode, defect.promise, result.Stderr)
			}
			t.Logf("%d violations of %s, such as: %s", tally.Violations, defect.promise, tally.Examples[0])
		})
	}
}

// The faults that expose the mutations must leave the real system without a violation.
func TestCheckerPassesTheIntactSystem(t *testing.T) {
	for name, scenario := range map[string]string{"holdover": holdoverShow + mutationCues, "stepped clocks": steppedClockShow, "power cut": powerCutShow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := simtest.WriteFile(t, "scenario.yaml", scenario)
			if result := simtest.RunCommand(t, simtest.GetBinary(t), "sim", "run", path, "--dir", t.TempDir()); result.ExitCode != 0 {
				t.Errorf("got exit status %d:\n%s%s", result.ExitCode, result.Stdout, result.Stderr)
			}
		})
	}
}
