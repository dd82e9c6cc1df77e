package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/placement"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

const showCues = `cues:
  - {at: 0s, effect: noise}
  - {at: 2s, effect: solid, params: {color: "#ff0000"}}
  - {at: 4s, effect: wave}
`

// checkPromisesHeld parses the summary that a command printed with --json, and fails the test
// unless every promise was checked and none was violated.
func checkPromisesHeld(t *testing.T, result simtest.Result) *check.Summary {
	t.Helper()
	var summary check.Summary
	if err := json.Unmarshal([]byte(result.Stdout), &summary); err != nil || result.ExitCode != 0 {
		t.Fatalf("got exit status %d and JSON error %v, expected 0 and none:\n%s", result.ExitCode, err, result.Stderr)
	}
	for _, name := range []string{"exactly_once", "play_window", "frame_order", "cue_durability", "totals_monotonic", "totals_lag", "drop_accounting"} {
		if tally := summary.Promises[name]; tally == nil || tally.Checked == 0 || tally.Violations != 0 {
			t.Errorf("%s: got %+v, expected checks and no violation", name, tally)
		}
	}
	return &summary
}

func runScenario(t *testing.T, text string) (summary *check.Summary, directory string) {
	t.Helper()
	directory = t.TempDir()
	path := simtest.WriteFile(t, "scenario.yaml", text)
	return checkPromisesHeld(t, simtest.RunCommand(t, simtest.GetBinary(t), "sim", "run", path, "--dir", directory, "--json")), directory
}

func TestSimRunWritesResultsThroughTheThreeFailures(t *testing.T) {
	summary, directory := runScenario(t, simtest.SmallScenario+showCues+`duration: 8s
events:
  - {at: 1s, action: kill, target: aggregator/0, duration: 1s}
  - {at: 3s, action: slow_link, target: gateway/0, delay: 800ms, duration: 2s}
  - {at: 6s, action: kill, target: gateway/1, duration: 500ms}
  - {at: 6500ms, action: reboot_bands, target: gateway/1, count: 100}
  - {at: 7s, action: replay_reports, target: gateway/2, age: 5s}
`)
	if summary.Frames.OnTimeShare == 0 || summary.Cues.Acknowledged != 3 {
		t.Errorf("got %+v and %+v, expected played frames and 3 acknowledged cues", summary.Frames, summary.Cues)
	}
	for _, role := range []config.Role{config.RoleHub, config.RoleAggregator, config.RoleGateway, config.RoleCrowd} {
		if summary.CPUSeconds[role] <= 0 || summary.MaxRSSMiB[role] <= 0 {
			t.Errorf("%s: got %v CPU seconds and %v MiB, expected both above 0", role, summary.CPUSeconds[role], summary.MaxRSSMiB[role])
		}
	}
	for _, name := range []string{"summary.json", "report.html", "ledger.csv", "bands.csv", "cluster.json"} {
		if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", name, err)
		}
	}
}

// findPortRange returns the first of count consecutive free loopback ports.
func findPortRange(t *testing.T, count int) int {
	t.Helper()
	var reservation placement.Reservation
	t.Cleanup(func() { reservation.Close() })
	first, err := reservation.AllocateRange(count)
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func TestSimNodeOnFiveHostsMerges(t *testing.T) {
	const hostCount = 5
	binary, root, basePort := simtest.GetBinary(t), t.TempDir(), strconv.Itoa(findPortRange(t, 14))
	hosts := simtest.WriteFile(t, "hosts", strings.Repeat("127.0.0.1\n", hostCount))
	path := simtest.WriteFile(t, "scenario.yaml", simtest.SmallScenario+showCues+`duration: 6s
events: [{at: 2s, action: power_loss, target: hub/leader, duration: 2s}]
`)
	var machines sync.WaitGroup
	var directories []string
	for index := range hostCount {
		directory := filepath.Join(root, strconv.Itoa(index))
		directories = append(directories, directory)
		machines.Go(func() {
			result := simtest.RunCommand(t, binary, "sim", "node", path, "--hosts", hosts, "--index", strconv.Itoa(index), "--base-port", basePort, "--dir", directory)
			if result.ExitCode != 0 {
				t.Errorf("host %d: got exit status %d:\n%s", index, result.ExitCode, result.Stderr)
			}
		})
	}
	machines.Wait()
	summary := checkPromisesHeld(t, simtest.RunCommand(t, binary, append([]string{"sim", "merge", "--json"}, directories...)...))
	if summary.ClockErrorMS <= 0 {
		t.Errorf("got a reference clock error of %v ms, expected a measured one", summary.ClockErrorMS)
	}
	if result := simtest.RunCommand(t, binary, append([]string{"sim", "merge"}, directories[:hostCount-1]...)...); result.ExitCode == 0 {
		t.Errorf("a merge without one crowd's result succeeded:\n%s", result.Stdout)
	}
}

func TestSimRunRefusesBadInput(t *testing.T) {
	valid := simtest.WriteFile(t, "valid.yaml", simtest.SmallScenario)
	foreignFile := simtest.WriteFile(t, "bands.csv", "someone's data")
	for name, test := range map[string]struct{ path, directory, expected string }{
		"unknown key":       {simtest.WriteFile(t, "s.yaml", "name: a\nsede: 2\n"), t.TempDir(), `s.yaml:2: unknown key "sede"`},
		"missing file":      {filepath.Join(t.TempDir(), "none.yaml"), t.TempDir(), "none.yaml: no such file"},
		"foreign directory": {valid, filepath.Dir(foreignFile), "contains bands.csv, which no earlier run wrote"},
	} {
		result := simtest.RunCommand(t, simtest.GetBinary(t), "sim", "run", test.path, "--dir", test.directory)
		if result.ExitCode != 2 || !strings.Contains(result.Stderr, test.expected) {
			t.Errorf("%s: got exit status %d and %q, expected 2 and %q", name, result.ExitCode, result.Stderr, test.expected)
		}
	}
	if data, err := os.ReadFile(foreignFile); string(data) != "someone's data" {
		t.Errorf("the foreign file has changed to %q: %v", data, err)
	}
}
