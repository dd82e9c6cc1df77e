package leaderless

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/platform"
)

// A segment file is a sequence of records. Each run of the node, and each failed write, starts a new one.
const (
	segmentPrefix   = "leaderless-v1-"
	writeRetryDelay = 100 * time.Millisecond
)

type record struct {
	_        struct{} `cbor:",toarray"`
	Checksum uint32
	Entries  cbor.RawMessage
}

// loadSegments reads each segment up to its first damaged record. The peers have whatever was acknowledged beyond it.
func (n *node) loadSegments() error {
	files, err := n.env.FS.ReadDir(".")
	if err != nil {
		return err
	}
	for _, file := range files { // In order of their names.
		name := file.Name()
		if !strings.HasPrefix(name, segmentPrefix) {
			continue
		}
		n.segmentCount++
		data, err := platform.ReadFile(n.env.FS, name)
		if err := errors.Join(err, syncFile(n.env.FS, name)); err != nil {
			return err
		}
		for len(data) > 0 {
			var stored record
			var entries []entry
			if data, err = cbor.UnmarshalFirst(data, &stored); err != nil || crc32.ChecksumIEEE(stored.Entries) != stored.Checksum || cbor.Unmarshal(stored.Entries, &entries) != nil {
				break
			}
			for _, loaded := range entries {
				n.addEntry(loggedEntry{entry: loaded})
			}
		}
	}
	n.markSynced(n.log)
	return nil
}

// syncFile makes durable what a killed process may have left in the page cache.
func syncFile(fileSystem platform.FS, name string) error {
	file, err := fileSystem.OpenFile(name, os.O_WRONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// writeLog commits everything after the first writtenCount entries that has arrived since the previous sync.
func (n *node) writeLog(ctx context.Context, writtenCount int) {
	var segment platform.File
	for ctx.Err() == nil {
		var unwritten []loggedEntry
		if n.waitUntil(ctx, func() bool { unwritten = n.log[writtenCount:]; return len(unwritten) > 0 }) != nil {
			break
		}
		unwritten = unwritten[:min(len(unwritten), maxMessageEntryCount)]
		var err error
		if segment, err = n.appendRecord(segment, unwritten); err != nil {
			time.Sleep(writeRetryDelay)
			continue
		}
		writtenCount += len(unwritten)
		n.update(func() { n.markSynced(unwritten) })
	}
	if segment != nil {
		segment.Close()
	}
}

// appendRecord returns the segment for the next record, which is nil if that needs a new one.
func (n *node) appendRecord(segment platform.File, logged []loggedEntry) (_ platform.File, err error) {
	entries := make([]entry, len(logged))
	for index := range logged {
		entries[index] = logged[index].entry
	}
	data, err := cbor.Marshal(entries)
	if err == nil {
		data, err = cbor.Marshal(record{Checksum: crc32.ChecksumIEEE(data), Entries: data})
	}
	if err == nil && segment == nil {
		n.segmentCount++
		if segment, err = n.env.FS.OpenFile(fmt.Sprintf("%s%09d", segmentPrefix, n.segmentCount), os.O_WRONLY|os.O_CREATE|os.O_EXCL); err != nil {
			return nil, err
		}
		err = n.env.FS.SyncDirectory(".")
	}
	if err == nil {
		_, err = segment.Write(data)
	}
	if err == nil {
		err = segment.Sync()
	}
	if err != nil && segment != nil {
		segment.Close()
		return nil, err
	}
	return segment, err
}
