package e2e

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// newCommandRunner returns a function that runs an operator command on cluster, checks it, and returns its standard output.
func newCommandRunner(t *testing.T, cluster *simtest.Cluster) func(expectedExitCode int, expectedText, arguments string) string {
	binary := simtest.GetBinary(t)
	return func(expectedExitCode int, expectedText, arguments string) string {
		t.Helper()
		result := simtest.RunCommand(t, binary, append(strings.Fields(arguments), "--dir", cluster.Directory)...)
		if result.ExitCode != expectedExitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
			t.Fatalf("serinth %s gave %+v, expected exit code %d and %q", arguments, result, expectedExitCode, expectedText)
		}
		return result.Stdout
	}
}

func TestOperatorCommands(t *testing.T) {
	runCommand := newCommandRunner(t, simtest.StartCluster(t, simtest.SmallScenario))
	runCommand(0, "3 gateways", "cluster status --wait 1m")

	runCommand(0, "Cue 1 starts", "cue fire wave colors=#f00,#00f speed=0.5 --fade 2s --key first")
	runCommand(0, "Cue 1 starts", "cue fire wave colors=#f00,#00f speed=0.5 --fade 2s --key first")
	runCommand(0, `"id":2`, "cue fire text text=2027 --json")
	runCommand(2, "already used", "cue fire noise --key first")
	runCommand(2, "params.color", "cue fire solid color=red")
	runCommand(2, "NAME=VALUE", "cue fire solid red")
	if listing := runCommand(0, `{"text":"2027"}`, "cue list"); strings.Count(listing, "\n") != 3 {
		t.Errorf("expected a header and two cues:\n%s", listing)
	}

	simtest.WaitUntil(t, func(context.Context) error {
		var totals client.Totals
		if err := json.Unmarshal([]byte(runCommand(0, "", "totals --json")), &totals); err != nil || totals.BandsSeen != 500 || totals.Shakes == 0 {
			return fmt.Errorf("totals are %+v with error %w", totals, err)
		}
		return nil
	})
	runCommand(0, "SECTION", "totals --sections")
	runCommand(2, "event 9 does not exist", "totals --event 9")
	runCommand(0, "\n1 ", "leaderboard --limit 1")
	if rows, err := csv.NewReader(strings.NewReader(runCommand(0, "band_id,", "totals export"))).ReadAll(); err != nil || len(rows) != 501 {
		t.Errorf("export has %d rows and error %v, expected a header and 500 bands", len(rows), err)
	}
}
