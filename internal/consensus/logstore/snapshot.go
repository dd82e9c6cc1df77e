package logstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/platform"
)

// A snapshot file has two frames. The second is the state machine's data, and the first is unsigned varints:
//
//	| group | term | index | membership version | voter count | voters | learner count | learners |
const snapshotPrefix = "snapshot-"

func getSnapshotName(group core.GroupID) string {
	return fmt.Sprintf("%s/%s%d", directoryName, snapshotPrefix, group)
}

// encodeSnapshotPrefix returns the bytes that precede snapshot.Data in its file.
func encodeSnapshotPrefix(group core.GroupID, snapshot core.Snapshot) []byte {
	buffer := append(appendFileHeader(nil, snapshotMagic), make([]byte, frameHeaderSize)...)
	buffer = appendNumbers(buffer, uint64(group), snapshot.Position.Term, snapshot.Position.Index, snapshot.Membership.Version)
	for _, nodes := range [][]core.NodeID{snapshot.Membership.Voters, snapshot.Membership.Learners} {
		buffer = appendNumbers(appendNumbers(buffer, uint64(len(nodes))), nodes...)
	}
	putFrameHeader(buffer[fileHeaderSize:], fileHeaderSize, buffer[fileHeaderSize+frameHeaderSize:])
	offset := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderSize)...)
	putFrameHeader(buffer[offset:], int64(offset), snapshot.Data)
	return buffer
}

// DecodeSnapshot verifies the content of a snapshot file of group. The result's Data is a part of file.
func DecodeSnapshot(group core.GroupID, file []byte) (core.Snapshot, error) {
	if err := checkFileHeader(file, snapshotMagic); err != nil {
		return core.Snapshot{}, err
	}
	header, isHeaderIntact := readFrame(file, fileHeaderSize)
	data, isDataIntact := readFrame(file, fileHeaderSize+frameHeaderSize+len(header))
	if !isHeaderIntact || !isDataIntact {
		return core.Snapshot{}, fmt.Errorf("%w: snapshot fails its checksum", ErrDamaged)
	}
	d := decoder{data: header}
	storedGroup, snapshot := d.readNumber(), core.Snapshot{Data: data}
	snapshot.Position = core.Position{Term: d.readNumber(), Index: d.readNumber()}
	snapshot.Membership = core.Membership{Version: d.readNumber(), Voters: d.readList(), Learners: d.readList()}
	if d.isMalformed || storedGroup != uint64(group) || snapshot.Position.Index == 0 || snapshot.Membership.Validate() != nil {
		return core.Snapshot{}, fmt.Errorf("%w: snapshot header is not valid for group %d", ErrDamaged, group)
	}
	return snapshot, nil
}

// SaveSnapshot durably replaces the snapshot of group, unless the stored one is later.
func (s *Store) SaveSnapshot(group core.GroupID, snapshot core.Snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if snapshot.Position.Index < s.snapshotIndexes[group] {
		return nil
	}
	if err := platform.ReplaceFile(s.fileSystem, getSnapshotName(group), encodeSnapshotPrefix(group, snapshot), snapshot.Data); err != nil {
		return fmt.Errorf("store snapshot of group %d: %w", group, err)
	}
	s.snapshotIndexes[group] = snapshot.Position.Index
	return nil
}

// LoadSnapshot returns the verified snapshot of group, and the content of its file.
func (s *Store) LoadSnapshot(group core.GroupID) (snapshot core.Snapshot, file []byte, err error) {
	if file, err = platform.ReadFile(s.fileSystem, getSnapshotName(group)); err == nil {
		snapshot, err = DecodeSnapshot(group, file)
	}
	if err != nil {
		return core.Snapshot{}, nil, fmt.Errorf("read %s: %w", getSnapshotName(group), err)
	}
	return snapshot, file, nil
}

// RemoveSnapshot deletes the snapshot of group, if there is one.
func (s *Store) RemoveSnapshot(group core.GroupID) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if err := s.fileSystem.Remove(getSnapshotName(group)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	delete(s.snapshotIndexes, group)
	return s.fileSystem.SyncDirectory(directoryName)
}
