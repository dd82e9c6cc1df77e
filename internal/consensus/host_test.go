package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/platform"
)

// commitEntries appends count distinct entries to group id and to entries.
func (c *testCluster) commitEntries(id GroupID, entries []string, count int) []string {
	c.t.Helper()
	for range count {
		entry := fmt.Sprintf("entry %d of group %d", len(entries), id)
		c.commitEntry(id, entry)
		entries = append(entries, entry)
	}
	return entries
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestGroupsSurviveRestartOfAllNodes(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, voterCount, 2).startAll()
			first, second := c.commitEntries(0, nil, 60), c.commitEntries(1, nil, 3)
			for index := range voterCount {
				c.stopNode(index)
			}
			c.startAll()
			c.checkEntries(0, first)
			c.checkEntries(1, second)
		})
	}
}

func TestLeaderRejoinsWithLostDisk(t *testing.T) {
	for name, damageDirectory := range map[string]func(directory, backup string) error{
		"kept":  func(_, _ string) error { return nil },
		"empty": func(directory, _ string) error { return os.RemoveAll(directory) },
		"stale": func(directory, backup string) error {
			if err := os.RemoveAll(directory); err != nil {
				return err
			}
			return os.CopyFS(directory, os.DirFS(backup))
		},
		"corrupt log":      func(directory, _ string) error { return flipBit(filepath.Join(directory, "raft", "log")) },
		"corrupt snapshot": func(directory, _ string) error { return flipBit(filepath.Join(directory, "raft", "snapshot-0")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup := newTestCluster(t, 3, 1).startAll(), t.TempDir()
			entries := c.commitEntries(0, nil, 5)
			checkNoError(t, os.CopyFS(backup, os.DirFS(c.stopNode(0))))
			c.startNode(0)
			entries = c.commitEntries(0, entries, 60)
			c.checkEntries(0, entries)
			checkNoError(t, damageDirectory(c.stopNode(0), backup))
			entries = c.commitEntries(0, entries, 3)
			c.startNode(0)
			c.checkEntries(0, entries)
			c.stopNode(1) // The recovered node is now part of every quorum.
			c.checkEntries(0, c.commitEntries(0, entries, 3))
		})
	}
}

func flipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[42] ^= 4
	return os.WriteFile(path, content, 0o600)
}

func TestRefusedProposalsChangeNothing(t *testing.T) {
	c := newTestCluster(t, 3, 1).startAll()
	entries := c.commitEntries(0, nil, 1)
	propose := func(host *Host, proposal Proposal) error {
		result := make(chan error, 1)
		proposal.Done = func(_ any, err error) { result <- err }
		host.Propose(proposal)
		return <-result
	}
	host := c.running[0].Host
	for name, test := range map[string]struct {
		proposal     Proposal
		expectedText string
	}{
		"unknown group": {Proposal{Group: 9, Data: []byte("x")}, "no replica"},
		"another term":  {Proposal{Term: 1, Data: []byte("x")}, "not the leader"},
		"empty":         {Proposal{}, "has 0 bytes"},
		"too large":     {Proposal{Data: make([]byte, MaxProposalSize+1)}, "expected 1 to"},
	} {
		if err := propose(host, test.proposal); err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%s: got error %v, expected %q", name, err, test.expectedText)
		}
	}
	c.checkEntries(0, entries)
	c.waitUntil("a refusal names the leader", func() bool {
		notLeader, isNotLeader := errors.AsType[*NotLeaderError](propose(c.running[1].Host, Proposal{Term: 1, Data: []byte("x")}))
		return isNotLeader && notLeader.Leader != "" && c.running[notLeader.Leader.Index()].GetGroup(0).GetStatus().IsLeader
	})
	c.stopNode(0)
	if err := propose(host, Proposal{Data: []byte("x")}); !errors.Is(err, ErrStopped) {
		t.Errorf("a stopped host gave error %v, expected %v", err, ErrStopped)
	}
}

func TestLargeSnapshotReachesEmptyNodeAndBoundsTheLog(t *testing.T) {
	c := newTestCluster(t, 3, 1).startAll()
	var entries []string
	for index := range 24 {
		entries = append(entries, fmt.Sprint(index, strings.Repeat("x", 1<<18)))
		c.commitEntry(0, entries[index])
	}
	logPath := filepath.Join(c.running[0].env.Config.DataDirectory, "raft", "log")
	c.waitUntil("the log is smaller than its entries", func() bool {
		info, err := os.Stat(logPath)
		return err == nil && info.Size() < 23<<18
	})
	checkNoError(t, os.RemoveAll(c.stopNode(2)))
	c.startNode(2)
	c.checkEntries(0, entries)
}

func TestBackupContinuesOnAnEmptyCluster(t *testing.T) {
	c := newTestCluster(t, 3, 1).startAll()
	entries := c.commitEntries(0, nil, 3)
	backup, err := c.running[1].GetGroup(0).TakeBackup(c.ctx)
	checkNoError(t, err)
	c.commitEntry(0, "after the backup")
	for index := range c.voters {
		directory := c.stopNode(index)
		checkNoError(t, os.RemoveAll(directory))
		checkNoError(t, WriteRestoredGroups(platform.DirectoryFS(directory), map[GroupID]RestoredGroup{0: {backup, Membership{Voters: c.voters}}}))
	}
	c.startAll()
	c.checkEntries(0, c.commitEntries(0, entries, 1))
}

// Callers reuse their buffers, which relies on the library's copy of each proposal.
func TestProposalBorrowsItsData(t *testing.T) {
	c := newTestCluster(t, 3, 1).startAll()
	c.callLeader(0, func(group *Group) error {
		data, result := []byte("original"), make(chan error, 1)
		group.host.Propose(Proposal{Data: data, Done: func(_ any, err error) { result <- err }})
		copy(data, "replaced")
		return <-result
	})
	c.checkEntries(0, []string{"original"})
}
