package fault

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/serinth-live/serinth/internal/platform"
)

// volatileFile is an open file of a volatileFS.
type volatileFile struct {
	platform.File
	fileSystem *volatileFS
	// handle reads the bytes that a write replaces, which File cannot if it is write-only.
	handle   *os.File
	inode    uint64
	isAppend bool
	position int64
}

func (v *volatileFS) OpenFile(name string, flag int) (platform.File, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if flag&os.O_CREATE != 0 && v.isMissing(name) {
		if err := v.saveEntry(name); err != nil {
			return nil, err
		}
	}
	inner, err := v.FS.OpenFile(name, flag&^os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	info, err := inner.Stat()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	file := &volatileFile{File: inner, fileSystem: v, inode: info.Sys().(*syscall.Stat_t).Ino, isAppend: flag&os.O_APPEND != 0}
	if file.handle, err = os.Open(filepath.Join(v.root, name)); err == nil && flag&os.O_TRUNC != 0 {
		err = file.truncateLocked(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// saveRange records the file's size and the bytes from offset to end before they change.
// It requires the file system's mutex.
func (f *volatileFile) saveRange(offset, end int64) error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	overwritten := make([]byte, max(0, min(end, info.Size())-offset))
	if _, err := f.handle.ReadAt(overwritten, offset); err != nil {
		return err
	}
	v := f.fileSystem
	dirty := v.dirtyFiles[f.inode]
	if dirty == nil {
		handle, err := os.OpenFile("/proc/self/fd/"+strconv.Itoa(int(f.handle.Fd())), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		dirty = &dirtyFile{handle: handle}
		v.dirtyFiles[f.inode] = dirty
	}
	v.changeCount++
	dirty.records = append(dirty.records, undoRecord{v.changeCount, info.Size(), offset, overwritten})
	return nil
}

func (f *volatileFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.position += int64(count)
	return count, err
}

func (f *volatileFile) Write(data []byte) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	end := f.position + int64(len(data))
	if f.isAppend {
		end = 0 // An append overwrites nothing.
	}
	if err := f.saveRange(f.position, end); err != nil {
		return 0, err
	}
	count, err := f.File.Write(data)
	f.position += int64(count)
	return count, err
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.saveRange(offset, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *volatileFile) Truncate(size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return f.truncateLocked(size)
}

func (f *volatileFile) truncateLocked(size int64) error {
	if err := f.saveRange(size, math.MaxInt64); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// Sync makes only the writes that preceded the call durable.
func (f *volatileFile) Sync() error {
	v := f.fileSystem
	v.mutex.Lock()
	lastChange := v.changeCount
	v.mutex.Unlock()
	if err := f.File.Sync(); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	dirty := v.dirtyFiles[f.inode]
	if dirty == nil {
		return nil
	}
	dirty.records = slices.DeleteFunc(dirty.records, func(record undoRecord) bool { return record.change <= lastChange })
	if len(dirty.records) > 0 {
		return nil
	}
	delete(v.dirtyFiles, f.inode)
	return dirty.handle.Close()
}

func (f *volatileFile) Close() error {
	f.handle.Close()
	return f.File.Close()
}
