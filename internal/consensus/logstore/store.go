package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/platform"
)

const (
	directoryName = "raft"
	logName       = directoryName + "/log"
	probeName     = directoryName + "/probe"
)

// Store is a node's log and snapshots. Snapshot methods are safe for concurrent use, also during a Write.
type Store struct {
	fileSystem platform.FS
	logFile    platform.File
	// logSize is the end of the last frame. Zeros follow it, up to fileSize.
	logSize, fileSize int64
	hasFailed         bool
	buffer            []byte

	snapshotMutex sync.Mutex
	// snapshotIndexes is the index of each durable snapshot. After a failed replacement the file can hold
	// a later one, on which nothing relies.
	snapshotIndexes map[core.GroupID]uint64
}

// Contents is what [Open] found.
type Contents struct {
	Groups map[core.GroupID]core.StoredGroup
	// Damage describes the files that could not be used in full.
	Damage []error
}

// Open reads the store in fileSystem. If [config.BootstrapFile] exists,
// it first creates the groups in initial, and then removes that file.
func Open(fileSystem platform.FS, initial map[core.GroupID]core.Membership) (*Store, Contents, error) {
	s, err := newStore(fileSystem)
	if err != nil {
		return nil, Contents{}, err
	}
	if err := s.bootstrapGroups(initial); err != nil {
		return nil, Contents{}, fmt.Errorf("bootstrap Raft groups: %w", err)
	}
	contents, err := s.readContents()
	if err != nil {
		return nil, Contents{}, err
	}
	return s, contents, nil
}

func newStore(fileSystem platform.FS) (*Store, error) {
	// Syncing also makes durable what an earlier process renamed just before it was killed.
	if err := errors.Join(fileSystem.MkdirAll(directoryName), fileSystem.SyncDirectory("."), fileSystem.SyncDirectory(directoryName)); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", directoryName, err)
	}
	return &Store{fileSystem: fileSystem, snapshotIndexes: map[core.GroupID]uint64{}}, nil
}

// Create writes a store whose groups start from snapshots. The log comes last, so an interrupted call leaves none.
func Create(fileSystem platform.FS, snapshots map[core.GroupID]core.Snapshot) error {
	s, err := newStore(fileSystem)
	if err != nil {
		return err
	}
	checkpoint := core.Write{IsCheckpoint: true}
	for _, group := range slices.Sorted(maps.Keys(snapshots)) {
		checkpoint.Updates = append(checkpoint.Updates, core.Update{Group: group, Base: new(snapshots[group].Position)})
		if err := s.SaveSnapshot(group, snapshots[group]); err != nil {
			return err
		}
	}
	return errors.Join(s.Write(checkpoint), s.Close())
}

func (s *Store) hasFile(name string) (bool, error) {
	file, err := s.fileSystem.OpenFile(name, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, file.Close()
}

// bootstrapGroups never touches a store that has a log.
func (s *Store) bootstrapGroups(initial map[core.GroupID]core.Membership) error {
	if isPermitted, err := s.hasFile(config.BootstrapFile); !isPermitted || err != nil {
		return err
	}
	if hasLog, err := s.hasFile(logName); err != nil {
		return err
	} else if !hasLog {
		snapshots := map[core.GroupID]core.Snapshot{}
		for group, membership := range initial {
			snapshots[group] = core.Snapshot{SnapshotHeader: core.SnapshotHeader{Position: core.InitialPosition, Membership: membership}}
		}
		if err := Create(s.fileSystem, snapshots); err != nil {
			return err
		}
	}
	if err := s.fileSystem.Remove(config.BootstrapFile); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(".")
}

func (s *Store) readContents() (Contents, error) {
	contents, logs := Contents{Groups: map[core.GroupID]core.StoredGroup{}}, map[core.GroupID]*groupLog{}
	file, logErr := platform.ReadFile(s.fileSystem, logName)
	if logErr == nil {
		logErr = replayLog(file, logs)
	}
	if errors.Is(logErr, ErrDamaged) {
		contents.Damage = append(contents.Damage, fmt.Errorf("read %s: %w", logName, logErr))
	} else if logErr != nil && !errors.Is(logErr, fs.ErrNotExist) {
		return Contents{}, fmt.Errorf("read %s: %w", logName, logErr)
	}
	files, err := s.fileSystem.ReadDir(directoryName)
	if err != nil {
		return Contents{}, err
	}
	for _, entry := range files {
		digits, isSnapshot := strings.CutPrefix(entry.Name(), snapshotPrefix)
		if group, err := strconv.ParseUint(digits, 10, 32); isSnapshot && err == nil && logs[core.GroupID(group)] == nil {
			logs[core.GroupID(group)] = &groupLog{state: core.State{IsIncomplete: true}}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(logs)) {
		snapshot, _, err := s.LoadSnapshot(group)
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return Contents{}, err
		}
		stored, isContiguous := joinLog(snapshot, logs[group])
		if !isContiguous || errors.Is(err, ErrDamaged) {
			contents.Damage = append(contents.Damage, errors.Join(fmt.Errorf("%w: group %d lacks the snapshot that precedes its log", ErrDamaged, group), err))
		}
		stored.State.IsIncomplete = stored.State.IsIncomplete || logErr != nil || !isContiguous
		contents.Groups[group] = stored
		s.snapshotIndexes[group] = snapshot.Position.Index
	}
	return contents, nil
}

// joinLog keeps the entries that continue snapshot. A snapshot is committed,
// so a log that is shorter or disagrees with it holds nothing else that is.
func joinLog(snapshot core.Snapshot, log *groupLog) (stored core.StoredGroup, isContiguous bool) {
	stored = core.StoredGroup{State: log.state, Snapshot: snapshot}
	if snapshot.Position.Index < log.base.Index {
		return stored, false
	}
	coveredCount := snapshot.Position.Index - log.base.Index
	if coveredCount == 0 || coveredCount <= uint64(len(log.entries)) && log.entries[coveredCount-1].GetTerm() == snapshot.Position.Term {
		stored.Entries = slices.Clone(log.entries[coveredCount:])
	} else {
		stored.State.Commit = 0
	}
	return stored, true
}
