// Package memoryfs is a [platform.FS] for tests that loses unsynced data, tears writes and fails on demand.
// It is not safe for concurrent use.
package memoryfs

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"syscall"
	"testing/fstest"

	"github.com/serinth-live/serinth/internal/platform"
)

// FS holds its files in memory.
type FS struct {
	names, syncedNames map[string]*inode
	// operationsLeft is the number of changes and syncs that still succeed. Negative means all.
	operationsLeft int
}

type inode struct {
	data []byte
	// unsynced holds the writes since the last sync, oldest first.
	unsynced []write
}

type write struct {
	offset int
	// replaced is the earlier content of the range, which is shorter than size if the file grew.
	replaced []byte
	size     int
}

// copyAfterPowerLoss undoes a random range of each unsynced write, so a later part may survive an earlier one.
func (n *inode) copyAfterPowerLoss(random *rand.Rand) []byte {
	data := slices.Clone(n.data)
	for _, w := range slices.Backward(n.unsynced) {
		before := append(slices.Clone(w.replaced), make([]byte, w.size-len(w.replaced))...)
		a, b := random.IntN(w.size+1), random.IntN(w.size+1)
		if random.IntN(2) == 0 {
			a, b = 0, w.size*random.IntN(2)
		}
		copy(data[w.offset+min(a, b):], before[min(a, b):max(a, b)])
	}
	return data
}

// New returns an empty file system.
func New() *FS {
	return &FS{names: map[string]*inode{}, syncedNames: map[string]*inode{}, operationsLeft: -1}
}

// FailAfter makes every change or sync fail after the next count. A negative count ends the failure.
func (f *FS) FailAfter(count int) { f.operationsLeft = count }

func (f *FS) startOperation() error {
	if f.operationsLeft == 0 {
		return syscall.ENOSPC
	} else if f.operationsLeft > 0 {
		f.operationsLeft--
	}
	return nil
}

// SetFile durably sets the content of name, and keeps data.
func (f *FS) SetFile(name string, data []byte) {
	f.names[name] = &inode{data: data}
	f.syncedNames[name] = f.names[name]
}

// GetFile returns a copy of the content of name, or nil.
func (f *FS) GetFile(name string) []byte {
	if node := f.names[name]; node != nil {
		return slices.Clone(node.data)
	}
	return nil
}

// CopyAfterPowerLoss returns what a power loss could leave: each unsynced
// name change is kept or lost, and each unsynced write is kept, lost or torn.
func (f *FS) CopyAfterPowerLoss(random *rand.Rand) *FS {
	survivor, all := New(), maps.Clone(f.names)
	maps.Copy(all, f.syncedNames)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if node := []*inode{f.names[name], f.syncedNames[name]}[random.IntN(2)]; node != nil {
			survivor.SetFile(name, node.copyAfterPowerLoss(random))
		}
	}
	return survivor
}

// OpenFile implements [platform.FS].
func (f *FS) OpenFile(name string, flag int) (platform.File, error) {
	if flag&os.O_TRUNC != 0 {
		if err := f.startOperation(); err != nil {
			return nil, err
		}
		f.names[name] = &inode{}
	}
	node := f.names[name]
	if node == nil {
		return nil, fs.ErrNotExist
	}
	return &file{fileSystem: f, node: node, reader: bytes.NewReader(node.data)}, nil
}

// Rename implements [platform.FS].
func (f *FS) Rename(oldName, newName string) error {
	err := f.startOperation()
	if err == nil {
		f.names[newName] = f.names[oldName]
		delete(f.names, oldName)
	}
	return err
}

// Remove implements [platform.FS].
func (f *FS) Remove(name string) error {
	err := f.startOperation()
	if err == nil {
		delete(f.names, name)
	}
	return err
}

// ReadDir implements [platform.FS].
func (f *FS) ReadDir(name string) ([]fs.DirEntry, error) {
	files := fstest.MapFS{name: {Mode: fs.ModeDir}}
	for fileName := range f.names {
		files[fileName] = &fstest.MapFile{}
	}
	return files.ReadDir(name)
}

// MkdirAll implements [platform.FS]. Directories are implicit.
func (*FS) MkdirAll(string) error { return nil }

// SyncDirectory implements [platform.FS].
func (f *FS) SyncDirectory(directory string) error {
	if err := f.startOperation(); err != nil {
		return err
	}
	maps.DeleteFunc(f.syncedNames, func(name string, _ *inode) bool { return path.Dir(name) == directory })
	for name, node := range f.names {
		if path.Dir(name) == directory {
			f.syncedNames[name] = node
		}
	}
	return nil
}

// file implements the methods that package logstore calls. The others panic.
type file struct {
	platform.File
	fileSystem *FS
	node       *inode
	reader     *bytes.Reader
}

func (f *file) Read(buffer []byte) (int, error) { return f.reader.Read(buffer) }

func (f *file) Write(data []byte) (int, error) { return f.WriteAt(data, int64(len(f.node.data))) }

// WriteAt stores half of data when it fails.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.fileSystem.startOperation()
	if err != nil {
		data = data[:len(data)/2]
	}
	node := f.node
	replaced := slices.Clone(node.data[offset:min(len(node.data), int(offset)+len(data))])
	node.unsynced = append(node.unsynced, write{int(offset), replaced, len(data)})
	node.data = append(node.data, data[copy(node.data[offset:], data):]...)
	return len(data), err
}

func (f *file) Sync() error {
	err := f.fileSystem.startOperation()
	if err == nil {
		f.node.unsynced = nil
	}
	return err
}

func (f *file) Stat() (fs.FileInfo, error) {
	return fstest.MapFS{"file": {Data: f.node.data}}.Stat("file")
}

func (*file) Close() error { return nil }
