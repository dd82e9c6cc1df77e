package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/simtest"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// copyDisks copies the data directories of stopped nodes. The returned function puts the copies back and starts those nodes.
func (c *changingCluster) copyDisks(names ...config.Name) func() {
	copies := c.t.TempDir()
	for _, name := range names {
		if err := os.CopyFS(filepath.Join(copies, string(name)), os.DirFS(c.nodes[name].DataDirectory)); err != nil {
			c.t.Fatal(err)
		}
	}
	return func() {
		for _, name := range names {
			directory := c.nodes[name].DataDirectory
			if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(filepath.Join(copies, string(name))))); err != nil {
				c.t.Fatal(err)
			}
			c.startNode(name, "")
		}
	}
}

// recoverCluster confirms the plan once it has action for the control log and all six shards.
func (c *changingCluster) recoverCluster(action, expectedRisk string) {
	c.t.Helper()
	c.recoverGroups(7, action, expectedRisk)
}

func (c *changingCluster) recoverGroups(groupCount int, action, expectedRisk string) {
	c.t.Helper()
	simtest.WaitUntil(c.t, func(ctx context.Context) error {
		plan, err := c.hubs.PlanRecovery(ctx)
		if steps, _ := json.Marshal(plan.Steps); err != nil || strings.Count(string(steps), `"`+action+`"`) != groupCount {
			return fmt.Errorf("plan is %+v with error %w, expected %d steps %s", plan, err, groupCount, action)
		}
		return nil
	})
	c.runCommand(2, "read it first", "recover --confirm 0")
	planID := regexp.MustCompile(`--confirm (\w+)`).FindStringSubmatch(c.runCommand(0, expectedRisk, "recover"))[1]
	c.runCommand(0, "Recovery has started", "recover --confirm %s", planID)
}

// startEvent requires the next event to have expectedNumber, and the bands to report for it.
func (c *changingCluster) startEvent(expectedNumber uint32) {
	c.t.Helper()
	if err := c.hubs.Do(c.t.Context(), client.Request{Method: "POST", Path: "/v1/events", Body: struct{}{}}, nil); err != nil {
		c.t.Fatal(err)
	}
	if event := c.readTotals(client.CurrentEvent, 500).Event; event != expectedNumber {
		c.t.Errorf("event is %d, expected %d", event, expectedNumber)
	}
}

func TestRebuildFromAnOldDiskPassesWhatTheBandsHaveSeen(t *testing.T) {
	c := startChangingCluster(t)
	servers, survivors := []config.Name{"hub/0", "hub/1", "hub/2", "aggregator/0", "aggregator/1", "aggregator/2"}, []config.Name{"hub/0", "aggregator/0"}
	c.showColor([3]byte{255, 0, 0})
	simtest.WaitUntil(t, func(ctx context.Context) error { // Only a majority need have the cue until hub/0 has answered a linearizable read.
		_, err := c.hubs.ForHub(0).GetPlayback(ctx)
		return err
	})
	c.readTotals(client.CurrentEvent, 500)
	c.killNodes(servers...)
	startOldDisks := c.copyDisks(survivors...)
	for _, name := range servers { // The cold start moves the frames beyond the lease on the copy.
		c.startNode(name, "")
	}
	c.showColor([3]byte{0, 255, 0})
	c.startEvent(2)

	c.killNodes(servers...)
	startOldDisks()
	c.recoverCluster("rebuild", "a new event starts")
	c.waitForColor(t, [3]byte{255, 0, 0})
	if totals := c.readTotals(client.CurrentEvent, 500); totals.Event != 11 {
		t.Errorf("event is %d, expected 11", totals.Event)
	}

	// A sole voter cannot tell its disk from a copy, so after a restart it waits for the operator again.
	c.killNodes(survivors...)
	for _, name := range survivors {
		c.startNode(name, "")
	}
	c.recoverCluster("rebuild", "a new event starts")
	c.addNode("replace hub/1 hub/3") // The change cannot end while hub/2 is missing, but the clock must get a master.
	c.showColor([3]byte{0, 0, 255})
}

// This is the runbook's procedure for a machine that does not boot.
func TestTwoMachinesRestartAfterTheThirdIsRemoved(t *testing.T) {
	c := startChangingCluster(t)
	survivors := []config.Name{"hub/0", "hub/1", "aggregator/0", "aggregator/1"}
	restartSurvivors := func() {
		c.killNodes(survivors...)
		for _, name := range survivors {
			c.startNode(name, "")
		}
	}
	c.readTotals(client.CurrentEvent, 500)
	c.killNodes("hub/2", "aggregator/2")
	restartSurvivors()
	c.runCommand(1, "\nhub/2 ", "status --wait 100ms") // The table, with a row for the missing node.
	c.recoverCluster("skip_wait", "nothing is lost unless")
	c.runCommand(0, "can be stopped", "remove hub/2")
	c.runCommand(0, "can be stopped", "remove aggregator/2")
	before := c.readTotals(client.CurrentEvent, 0)
	restartSurvivors()
	c.showColor([3]byte{0, 255, 0})
	if after := c.readTotals(client.CurrentEvent, 0); after.Event != before.Event || after.Reports < before.Reports {
		t.Errorf("totals went from %d reports in event %d to %d in event %d", before.Reports, before.Event, after.Reports, after.Event)
	}
}

func TestClusterContinuesAfterLosingOneTwoAndAllMachines(t *testing.T) {
	c := startChangingCluster(t)
	c.showColor([3]byte{255, 0, 0})
	backupPath := filepath.Join(t.TempDir(), "backup.zip")
	saved := c.readTotals(client.CurrentEvent, 1000)
	c.runCommand(0, "event 1, 6 shards", "backup %s", backupPath)
	c.runCommand(2, "already exists", "backup %s", backupPath)

	// After a power cut, machine 2 does not boot.
	before := c.readTotals(client.CurrentEvent, 0)
	c.killNodes("hub/0", "hub/1", "hub/2", "aggregator/0", "aggregator/1", "aggregator/2")
	for _, name := range []config.Name{"hub/0", "hub/1", "aggregator/0", "aggregator/1"} {
		c.startNode(name, "")
	}
	c.runCommand(1, "\nhub/2 ", "status --wait 100ms") // The table, with a row for the missing node.
	c.recoverCluster("skip_wait", "nothing is lost unless")
	if after := c.readTotals(client.CurrentEvent, 0); after.Reports < before.Reports {
		t.Errorf("reports fell from %d to %d", before.Reports, after.Reports)
	}
	c.showColor([3]byte{0, 255, 0})

	// Machine 1 fails too. Machine 2 then returns with its old disk, and must not bring back its old state.
	c.killNodes("hub/1", "aggregator/1")
	c.recoverCluster("rebuild", "totals may decrease")
	c.showColor([3]byte{0, 0, 255})
	for _, name := range []config.Name{"hub/1", "hub/2", "aggregator/2"} {
		c.startNode(name, "")
	}
	reissued := t.TempDir()
	c.runCommand(2, "not a member", "reissue aggregator/7")
	c.runCommand(0, "Move", "reissue aggregator/1 --output %s", reissued)
	c.startNode("aggregator/1", reissued)
	c.runCommand(0, "", "status --wait 1m")
	if cues, err := c.hubs.ForHub(2).ListCues(t.Context()); err != nil || len(cues) != 3 {
		t.Errorf("hub/2 lists %d cues with error %v, expected 3", len(cues), err)
	}
	c.startEvent(12) // The rebuild started event 11.
	if list, err := c.hubs.ListEvents(t.Context()); err != nil || len(list.Events) != 3 {
		t.Errorf("events are %+v with error %v, expected only 1, 11 and 12", list, err)
	}

	// Every machine is lost. Gateways and bands, which have seen later epochs, revisions and events, keep running.
	servers, restored := []config.Name{"hub/0", "hub/1", "hub/2", "aggregator/0", "aggregator/1", "aggregator/2"}, t.TempDir()
	c.killNodes(servers...)
	c.runCommand(0, "start with event 101", "restore %s --output %s", backupPath, restored)
	for _, name := range servers {
		c.startNode(name, filepath.Join(restored, name.DirectoryName()))
	}
	c.showColor([3]byte{255, 255, 0})
	if cues, err := c.hubs.ListCues(t.Context()); err != nil || len(cues) != 2 {
		t.Errorf("the restored cluster lists %d cues with error %v, expected the backup's and one more", len(cues), err)
	}
	if old := c.readTotals(1, 0); old.Reports < saved.Reports {
		t.Errorf("event 1 has %d reports, expected at least the %d from before the backup", old.Reports, saved.Reports)
	}
	if current := c.readTotals(101, 1000); current.Sections[0].Reports == 0 {
		t.Errorf("section totals are %+v, expected the backup's bindings", current.Sections)
	}
}

func TestShardsRebuiltFromAnOldDiskGetTheLaterBindingsAndContests(t *testing.T) {
	c := startChangingCluster(t)
	aggregators := []config.Name{"aggregator/0", "aggregator/1", "aggregator/2"}
	c.readTotals(client.CurrentEvent, 500)
	c.killNodes(aggregators...)
	startOldDisk := c.copyDisks("aggregator/0")
	for _, name := range aggregators {
		c.startNode(name, "")
	}
	table, err := c.hubs.ExportBindings(t.Context())
	if err == nil { // Only the first band keeps its seat.
		_, err = c.hubs.ImportBindings(t.Context(), client.BindingImport{CSV: bytes.Join(bytes.SplitAfter(table, []byte("\n"))[:2], nil), IsExclusive: true})
	}
	if err == nil {
		err = c.hubs.Do(t.Context(), client.Request{Method: "POST", Path: "/v1/contests", Body: struct{}{}}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	waitForScores := func() {
		simtest.WaitUntil(t, func(ctx context.Context) error {
			if standing, err := c.hubs.GetContest(ctx, 1, 1); err != nil || standing.Shakes == 0 {
				return fmt.Errorf("standing is %+v with error %w, expected some shakes", standing, err)
			}
			return nil
		})
	}
	waitForScores()

	c.killNodes(aggregators...)
	startOldDisk()
	c.recoverGroups(6, "rebuild", "totals may decrease")
	waitForScores()
	countSeatedReports := func(totals client.Totals) (count uint64) {
		for _, section := range totals.Sections {
			if section.Section != dedup.UnboundSection {
				count += section.Reports
			}
		}
		return count
	}
	simtest.WaitUntil(t, func(context.Context) error {
		before := c.readTotals(client.CurrentEvent, 0)
		after := c.readTotals(client.CurrentEvent, before.Reports+500)
		if count := countSeatedReports(after) - countSeatedReports(before); count > (after.Reports-before.Reports)/50 {
			return fmt.Errorf("%d of %d new reports count for a section, expected those of one band", count, after.Reports-before.Reports)
		}
		return nil
	})
}
