package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	flippedBitsPerFile = 3
	maxCopyAttempts    = 10
)

// getCopyTime returns when the stale copy for event is made: half-way from the show's start to the event.
func getCopyTime(state *world.State, event scenario.Event) int64 {
	return state.ShowStart + int64(event.At)/2
}

func (n *node) getStaleCopyPath(event scenario.Event) string {
	return filepath.Join(n.directory, "stale-"+event.At.String())
}

// saveStaleCopy copies the data directory of the running node, as a backup tool would.
// It starts again if the node removes a file meanwhile.
func (n *node) saveStaleCopy(event scenario.Event) error {
	path := n.getStaleCopyPath(event)
	err := fs.ErrNotExist
	for attempt := 0; attempt < maxCopyAttempts && errors.Is(err, fs.ErrNotExist); attempt++ {
		err = errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(n.getDataDirectory())))
	}
	if err != nil {
		return fmt.Errorf("make the stale copy of the data directory: %w", err)
	}
	return nil
}

// changeDisk applies the disk mode of a kill to the stopped node.
func (n *node) changeDisk(fault world.Fault) (err error) {
	directory := n.getDataDirectory()
	switch fault.Disk {
	case scenario.DiskEmpty:
		err = errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
	case scenario.DiskStale:
		err = errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(n.getStaleCopyPath(fault.Event))))
	case scenario.DiskCorrupt:
		err = corruptFiles(directory, n.machine.World.NewRandom(fmt.Sprintf("corrupt %s %v", n.Name, fault.At)))
	}
	if err != nil {
		return fmt.Errorf("apply disk mode %s: %w", fault.Disk, err)
	}
	return nil
}

// corruptFiles flips bits in every file under directory. It ignores trailing zeros, where a
// preallocated log holds no data.
func corruptFiles(directory string, random *rand.Rand) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		usedSize := len(bytes.TrimRight(data, "\x00"))
		if err != nil || usedSize == 0 {
			return err
		}
		for range flippedBitsPerFile {
			data[random.IntN(usedSize)] ^= 1 << random.IntN(8)
		}
		return os.WriteFile(path, data, 0o600)
	})
}
