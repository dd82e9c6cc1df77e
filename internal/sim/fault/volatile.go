package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/serinth-live/serinth/internal/platform"
)

// volatileFS passes every change to the real directory, and remembers how to undo it until it is synced.
// What an earlier process left unsynced counts as durable.
type volatileFS struct {
	platform.FS
	root string
	// linkDirectory, beside root, holds hard links to the files that unsynced entries replaced.
	linkDirectory string

	mutex sync.Mutex
	// links maps each name whose entry is unsynced to a link to its durable file, or to "" if it had none.
	links       map[string]string
	dirtyFiles  map[uint64]*dirtyFile // By inode number.
	changeCount uint64
}

// dirtyFile is a file with unsynced writes. Its handle stays valid through renames.
type dirtyFile struct {
	handle  *os.File
	records []undoRecord
}

type undoRecord struct {
	change       uint64
	size, offset int64
	overwritten  []byte
}

func newVolatileFS(inner platform.FS, root string) *volatileFS {
	return &volatileFS{
		FS: inner, root: root, linkDirectory: filepath.Clean(root) + ".unsynced",
		links: map[string]string{}, dirtyFiles: map[uint64]*dirtyFile{},
	}
}

// saveEntry records the durable state of a directory entry before it changes. It requires v.mutex.
func (v *volatileFS) saveEntry(name string) error {
	name = filepath.Clean(name)
	if _, isSaved := v.links[name]; isSaved {
		return nil
	}
	info, err := os.Lstat(filepath.Join(v.root, name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		v.links[name] = ""
		return nil
	case err != nil || info.IsDir(): // A directory cannot be linked, so its removal counts as durable.
		return err
	}
	v.changeCount++
	link := filepath.Join(v.linkDirectory, strconv.Itoa(os.Getpid())+"-"+strconv.FormatUint(v.changeCount, 10))
	if err := errors.Join(os.MkdirAll(v.linkDirectory, 0o700), os.Link(filepath.Join(v.root, name), link)); err != nil {
		return err
	}
	v.links[name] = link
	return nil
}

func (v *volatileFS) isMissing(name string) bool {
	_, err := os.Lstat(filepath.Join(v.root, name))
	return errors.Is(err, fs.ErrNotExist)
}

func (v *volatileFS) Rename(oldName, newName string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := errors.Join(v.saveEntry(oldName), v.saveEntry(newName)); err != nil {
		return err
	}
	return v.FS.Rename(oldName, newName)
}

func (v *volatileFS) Remove(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.saveEntry(name); err != nil {
		return err
	}
	return v.FS.Remove(name)
}

func (v *volatileFS) MkdirAll(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for directory := filepath.Clean(name); v.isMissing(directory) && directory != "."; directory = filepath.Dir(directory) {
		if err := v.saveEntry(directory); err != nil {
			return err
		}
	}
	return v.FS.MkdirAll(name)
}

func (v *volatileFS) SyncDirectory(name string) error {
	if err := v.FS.SyncDirectory(name); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var err error
	for entry, link := range v.links {
		if filepath.Dir(entry) == filepath.Clean(name) {
			delete(v.links, entry)
			if link != "" {
				err = errors.Join(err, os.Remove(link))
			}
		}
	}
	return err
}

// dropUnsynced restores the directory to its durable state. It keeps v.mutex for good,
// so that no later write or sync returns: the caller must end the process.
func (v *volatileFS) dropUnsynced() error {
	v.mutex.Lock()
	var errs []error
	for _, file := range v.dirtyFiles {
		for _, record := range slices.Backward(file.records) {
			_, err := file.handle.WriteAt(record.overwritten, record.offset)
			errs = append(errs, err, file.handle.Truncate(record.size))
		}
	}
	for name, link := range v.links {
		if link == "" {
			errs = append(errs, os.RemoveAll(filepath.Join(v.root, name)))
		} else if err := os.Rename(link, filepath.Join(v.root, name)); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err) // A missing parent was itself unsynced, and has been removed.
		}
	}
	return errors.Join(append(errs, os.RemoveAll(v.linkDirectory))...)
}
