package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/bench"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

func TestBenchIngestIsExactAndCleansUp(t *testing.T) {
	binary, directory := simtest.GetBinary(t), t.TempDir()
	runBench := func(arguments string) simtest.Result {
		return simtest.RunCommand(t, binary, append([]string{"bench", "ingest", "--json", "--dir", directory}, strings.Fields(arguments)...)...)
	}
	for _, arguments := range []string{"--bands 3 --duration 300ms", "--bands 2000 --duration 300ms --rate 20000"} {
		var result bench.Result
		run := runBench(arguments)
		if err := json.Unmarshal([]byte(run.Stdout), &result); err != nil || run.ExitCode != 0 || !result.Exact || result.CopiesPerCPUSecond <= 0 {
			t.Errorf("%s gave %+v", arguments, run)
		}
	}
	if run := runBench("--bands 0"); run.ExitCode != 2 || !strings.Contains(run.Stderr, "band count is 0") {
		t.Errorf("--bands 0 gave %+v", run)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("directory still has %v, %v", entries, err)
	}
}

func TestBenchFailoverIsExactThroughKills(t *testing.T) {
	runBench := func(arguments string) simtest.Result {
		return simtest.RunCommand(t, simtest.GetBinary(t), append([]string{"bench", "failover", "--json", "--dir", t.TempDir()}, strings.Fields(arguments)...)...)
	}
	var result bench.FailoverResult
	run := runBench("--aggregators 4 --gateways 12 --bands 5000 --rate 20000 --duration 4s --kills 2")
	if err := json.Unmarshal([]byte(run.Stdout), &result); err != nil || run.ExitCode != 0 || !result.Exact || result.Kills < 1 || result.Terms < 2 || result.LagMaxMs <= 0 || result.TotalsReadMaxMs <= 0 {
		t.Errorf("two kills gave %+v", run)
	}
	for arguments, message := range map[string]string{"--kills 31": "--kills is 31", "--rate 0": "--rate is 0", "--aggregators 2": "aggregator count is 2", "--gateways 9": "gateway count is 9"} {
		if run := runBench(arguments); run.ExitCode != 2 || !strings.Contains(run.Stderr, message) {
			t.Errorf("%s gave %+v", arguments, run)
		}
	}
}
