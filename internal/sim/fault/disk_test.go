package fault

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/serinth-live/serinth/internal/platform"
)

func readTree(t *testing.T, root string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(root, name))
		contents[name] = string(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func writeText(fileSystem platform.FS, name string, flag int, text string, shouldSync bool) error {
	file, err := fileSystem.OpenFile(name, os.O_WRONLY|flag)
	if err != nil {
		return err
	}
	if _, err = file.Write([]byte(text)); err == nil && shouldSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	type tree = map[string]string
	unchanged := tree{"log": "old"}
	for name, test := range map[string]struct {
		change   func(platform.FS) error
		expected tree
	}{
		"unsynced append":    {func(f platform.FS) error { return writeText(f, "log", os.O_APPEND, "+", false) }, unchanged},
		"unsynced overwrite": {func(f platform.FS) error { return writeText(f, "log", 0, "newer", false) }, unchanged},
		"unsynced truncate":  {func(f platform.FS) error { return writeText(f, "log", os.O_TRUNC, "n", false) }, unchanged},
		"unsynced remove":    {func(f platform.FS) error { return f.Remove("log") }, unchanged},
		"unsynced entry":     {func(f platform.FS) error { return writeText(f, "new", os.O_CREATE, "n", true) }, unchanged},
		"synced, then unsynced append": {func(f platform.FS) error {
			return errors.Join(writeText(f, "log", os.O_APPEND, "1", true), writeText(f, "log", os.O_APPEND, "2", false))
		}, tree{"log": "old1"}},
		"unsynced rename": {func(f platform.FS) error {
			return errors.Join(writeText(f, "new", os.O_CREATE, "n", true), f.Rename("new", "log"))
		}, unchanged},
		"synced write after an unsynced rename": {func(f platform.FS) error {
			return errors.Join(f.Rename("log", "moved"), writeText(f, "moved", os.O_APPEND, "1", true))
		}, tree{"log": "old1"}},
		"synced rename of unsynced data": {func(f platform.FS) error {
			return errors.Join(writeText(f, "new", os.O_CREATE, "n", false), f.Rename("new", "log"), f.SyncDirectory("."))
		}, tree{"log": ""}},
		"replace": {func(f platform.FS) error { return platform.ReplaceFile(f, "log", []byte("new")) }, tree{"log": "new"}},
		"unsynced directory": {func(f platform.FS) error {
			return errors.Join(f.MkdirAll("a/b"), platform.ReplaceFile(f, "a/b/c", []byte("n")))
		}, unchanged},
		"synced directory": {func(f platform.FS) error {
			return errors.Join(f.MkdirAll("a"), f.SyncDirectory("."), platform.ReplaceFile(f, "a/c", []byte("n")))
		}, tree{"log": "old", "a/c": "n"}},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			inner := platform.DirectoryFS(root)
			volatile := newVolatileFS(inner, root)
			if err := errors.Join(writeText(inner, "log", os.O_CREATE, "old", false), test.change(volatile), volatile.dropUnsynced()); err != nil {
				t.Fatal(err)
			}
			if got := readTree(t, root); !maps.Equal(got, test.expected) {
				t.Errorf("got %q, expected %q", got, test.expected)
			}
		})
	}
}

func TestImpairedDiskDelaysSyncsAndFailsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conditions := diskConditions{syncDelay: time.Second}
		impaired := &impairedFS{platform.DirectoryFS(t.TempDir()), func() diskConditions { return conditions }}
		start := time.Now()
		if err := platform.ReplaceFile(impaired, "a", []byte("1")); err != nil || time.Since(start) != 2*time.Second {
			t.Errorf("got %v after %v, expected two syncs of 1s", err, time.Since(start))
		}
		conditions = diskConditions{isFull: true}
		if err := platform.ReplaceFile(impaired, "a", []byte("2")); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("got %v, expected ENOSPC", err)
		}
	})
}
