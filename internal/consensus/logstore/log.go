package logstore

import (
	"errors"
	"fmt"
	"os"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/platform"
)

// The payload of a log frame is a sequence of updates, made of unsigned varints:
//
//	update | group | flags | term | vote | commit | base term and base index, with flagBase | entry count | entries |
//	entry  | term | index | type | length | data |
const (
	flagIncomplete = 1 << iota
	flagBase
)

const (
	// maxRetainedBufferSize keeps one large write from pinning its buffer.
	maxRetainedBufferSize = 4 << 20
	// A sync that extends a file also commits the file system's journal. A small frame that reaches the
	// end of the log is therefore followed by zeros, which later frames overwrite.
	paddingSize        = 256 << 10
	maxPaddedFrameSize = paddingSize / 8
)

func appendUpdate(buffer []byte, update core.Update) []byte {
	var flags uint64
	if update.State.IsIncomplete {
		flags |= flagIncomplete
	}
	if update.Base != nil {
		flags |= flagBase
	}
	buffer = appendNumbers(buffer, uint64(update.Group), flags, update.State.Term, update.State.Vote, update.State.Commit)
	if update.Base != nil {
		buffer = appendNumbers(buffer, update.Base.Term, update.Base.Index)
	}
	buffer = appendNumbers(buffer, uint64(len(update.Entries)))
	for _, entry := range update.Entries {
		buffer = appendNumbers(buffer, entry.GetTerm(), entry.GetIndex(), uint64(entry.GetType()), uint64(len(entry.GetData())))
		buffer = append(buffer, entry.GetData()...)
	}
	return buffer
}

func (d *decoder) readUpdate() core.Update {
	update, flags := core.Update{Group: core.GroupID(d.readNumber())}, d.readNumber()
	update.State = core.State{Term: d.readNumber(), Vote: d.readNumber(), Commit: d.readNumber(), IsIncomplete: flags&flagIncomplete != 0}
	if flags&flagBase != 0 {
		update.Base = &core.Position{Term: d.readNumber(), Index: d.readNumber()}
	}
	for range d.readCount() {
		entry := &pb.Entry{Term: new(d.readNumber()), Index: new(d.readNumber()), Type: pb.EntryType(d.readNumber()).Enum(), Data: d.readBytes()}
		update.Entries = append(update.Entries, entry)
	}
	return update
}

// Write makes write durable with one sync, or with a rename if it is a checkpoint. The first write,
// and the first after a failure, must be a checkpoint. Calls must not overlap.
func (s *Store) Write(write core.Write) (err error) {
	if s.hasFailed {
		// A checkpoint can have tens of megabytes, so test the disk before encoding it again.
		if err := platform.ReplaceFile(s.fileSystem, probeName, []byte{0}); err != nil {
			return fmt.Errorf("write the Raft log: %w", err)
		}
	}
	buffer, offset := s.buffer[:0], s.logSize
	if write.IsCheckpoint {
		buffer, offset = appendFileHeader(buffer, logMagic), fileHeaderSize
	} else if s.logFile == nil {
		return errors.New("append to the Raft log: a checkpoint is required first")
	}
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderSize)...)
	for _, update := range write.Updates {
		buffer = appendUpdate(buffer, update)
	}
	putFrameHeader(buffer[start:], offset, buffer[start+frameHeaderSize:])
	frameSize := len(buffer) - start
	end := offset + int64(frameSize)
	if (write.IsCheckpoint || end > s.fileSize) && frameSize <= maxPaddedFrameSize {
		buffer = append(buffer, make([]byte, min(paddingSize, 64*frameSize))...)
	}
	if cap(buffer) <= maxRetainedBufferSize {
		s.buffer = buffer
	}
	if write.IsCheckpoint {
		s.fileSize, err = 0, s.replaceLog(buffer)
	} else if _, err = s.logFile.WriteAt(buffer, offset); err == nil {
		err = s.logFile.Sync()
	}
	if s.hasFailed = err != nil; s.hasFailed {
		// After a failed sync the kernel may have dropped the dirty pages, so this file is never used again.
		return fmt.Errorf("write the Raft log: %w", errors.Join(err, s.Close()))
	}
	s.logSize, s.fileSize = end, max(s.fileSize, offset+int64(len(buffer)-start))
	return nil
}

func (s *Store) replaceLog(content []byte) (err error) {
	// While the old file is open, the rename does not wait for its blocks to be freed.
	if err := platform.ReplaceFile(s.fileSystem, logName, content); err != nil {
		return err
	}
	if err := s.Close(); err != nil {
		return err
	}
	s.logFile, err = s.fileSystem.OpenFile(logName, os.O_WRONLY)
	return err
}

// Close closes the log. Only a checkpoint can follow.
func (s *Store) Close() error {
	file := s.logFile
	if s.logFile = nil; file == nil {
		return nil
	}
	return file.Close()
}

// groupLog is the result of one group's updates.
type groupLog struct {
	state   core.State
	base    core.Position
	entries []*pb.Entry
}

func (g *groupLog) applyUpdate(update core.Update) (isValid bool) {
	if g.state = update.State; update.Base != nil {
		g.base, g.entries = *update.Base, nil
	}
	for _, entry := range update.Entries {
		keptCount := entry.GetIndex() - g.base.Index - 1
		if keptCount > uint64(len(g.entries)) {
			return false
		}
		g.entries = append(g.entries[:keptCount], entry)
	}
	return true
}

// replayLog applies the frames of file to logs, up to the first that is not intact. A crash can tear
// only the last frame, and never the checkpoint, so any other is reported as [ErrDamaged].
func replayLog(file []byte, logs map[core.GroupID]*groupLog) error {
	if err := checkFileHeader(file, logMagic); err != nil {
		return err
	}
	offset := fileHeaderSize
	for payload, isIntact := readFrame(file, offset); isIntact; payload, isIntact = readFrame(file, offset) {
		for d := (decoder{data: payload}); len(d.data) > 0; {
			update := d.readUpdate()
			if !d.isMalformed && logs[update.Group] == nil {
				logs[update.Group] = &groupLog{}
			}
			if d.isMalformed || !logs[update.Group].applyUpdate(update) {
				return fmt.Errorf("%w: malformed update in the frame at offset %d", ErrDamaged, offset)
			}
		}
		offset += frameHeaderSize + len(payload)
	}
	isDamaged := offset == fileHeaderSize
	for later := offset + 1; later < len(file) && !isDamaged; later++ {
		isDamaged = hasFrameHeader(file, later)
	}
	if isDamaged {
		return fmt.Errorf("%w: invalid frame at offset %d of %d", ErrDamaged, offset, len(file))
	}
	return nil
}
