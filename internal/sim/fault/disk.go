package fault

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/serinth-live/serinth/internal/platform"
)

// diskConditions describes a node's disk. The zero value is a healthy disk.
type diskConditions struct {
	syncDelay time.Duration
	isFull    bool
}

// impairedFS delays syncs and fails writes while its conditions say so.
type impairedFS struct {
	platform.FS
	getConditions func() diskConditions
}

func (f *impairedFS) OpenFile(name string, flag int) (platform.File, error) {
	file, err := f.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	return &impairedFile{file, name, f.getConditions}, nil
}

func (f *impairedFS) SyncDirectory(name string) error {
	time.Sleep(f.getConditions().syncDelay)
	return f.FS.SyncDirectory(name)
}

type impairedFile struct {
	platform.File
	name          string
	getConditions func() diskConditions
}

func (f *impairedFile) checkSpace() error {
	if f.getConditions().isFull {
		return &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return nil
}

func (f *impairedFile) Write(data []byte) (int, error) {
	if err := f.checkSpace(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *impairedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkSpace(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *impairedFile) Sync() error {
	time.Sleep(f.getConditions().syncDelay)
	return f.File.Sync()
}
