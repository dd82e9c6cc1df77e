package control

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/platform"
)

const (
	hashPrefix = "sha256:"
	// blobDirectory carries the format version. A file's name is its checksum.
	blobDirectory = "blobs-v1"
)

// Hash is the SHA-256 of a blob. Its text form is "sha256:" and 64 hexadecimal digits.
type Hash [sha256.Size]byte

// IsZero reports whether h is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hashPrefix + hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error {
	digits, hasPrefix := strings.CutPrefix(string(text), hashPrefix)
	decoded, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(decoded) != len(h) {
		return fmt.Errorf("invalid blob hash %q: expected %q and 64 hexadecimal digits", text, hashPrefix)
	}
	*h = Hash(decoded)
	return nil
}

func (h Hash) getFileName() string { return path.Join(blobDirectory, hex.EncodeToString(h[:])) }

func (h Hash) verify(data []byte) error {
	if actual := Hash(sha256.Sum256(data)); actual != h {
		return fmt.Errorf("blob %s is damaged: its content has hash %s", h, actual)
	}
	return nil
}

// blobFiles is one hub's blobs on disk.
type blobFiles struct {
	env   *platform.Environment
	mutex sync.Mutex // Serialises changes to the directory. Guards the fields below.
	// lastUsedAt holds, by file name, when a blob was last written or found referenced.
	lastUsedAt map[string]time.Duration
	isClosed   bool
}

// close waits for a write in progress and refuses later ones, which a Put that has returned may still start.
func (f *blobFiles) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

func (f *blobFiles) read(hash Hash) ([]byte, error) {
	data, err := platform.ReadFile(f.env.FS, hash.getFileName())
	if err != nil {
		return nil, err
	}
	return data, hash.verify(data)
}

// write stores data durably. It also replaces an intact copy, which may not have been synced.
func (f *blobFiles) write(hash Hash, data []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	f.lastUsedAt[hash.getFileName()] = f.env.Clock.Now()
	return writeBlobFile(f.env.FS, hash, data)
}

func writeBlobFile(fileSystem platform.FS, hash Hash, data []byte) error {
	if err := fileSystem.MkdirAll(blobDirectory); err != nil {
		return err
	}
	if err := platform.ReplaceFile(fileSystem, hash.getFileName(), data); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(".")
}

// removeUnused deletes the files that have been neither written nor referenced for retention.
func (f *blobFiles) removeUnused(referenced []Hash, retention time.Duration) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.env.Clock.Now()
	for _, hash := range referenced {
		f.lastUsedAt[hash.getFileName()] = now
	}
	entries, err := f.env.FS.ReadDir(blobDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		name := path.Join(blobDirectory, entry.Name())
		if lastUsedAt, isKnown := f.lastUsedAt[name]; !isKnown {
			f.lastUsedAt[name] = now
		} else if now-lastUsedAt > retention {
			err = errors.Join(err, f.env.FS.Remove(name))
			delete(f.lastUsedAt, name)
		}
	}
	return err
}
