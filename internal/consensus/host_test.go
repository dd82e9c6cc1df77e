package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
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
