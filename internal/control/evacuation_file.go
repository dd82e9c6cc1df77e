package control

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/serinth-live/serinth/internal/platform"
)

// The evacuation file is the CRC-32 of the rest (4, little-endian), the format version (1), and the JSON of an evacuationHistory.
const evacuationFile = "evacuation"

func encodeEvacuation(state evacuationHistory) []byte {
	data, _ := json.Marshal(state) // Its fields always encode.
	data = append([]byte{fileFormatVersion}, data...)
	return append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...)
}

func decodeEvacuation(data []byte) (state evacuationHistory, err error) {
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return state, errors.New("checksum mismatch")
	}
	if err := checkFormatVersion(int(data[crc32.Size]), fileFormatVersion); err != nil {
		return state, err
	}
	err = json.Unmarshal(data[crc32.Size+1:], &state)
	return state, err
}

// loadEvacuation merges the stored state. An unreadable file does not stop the hub: every other node has a copy.
func (m *Machine) loadEvacuation() {
	data, err := platform.ReadFile(m.env.FS, evacuationFile)
	var state evacuationHistory
	if err == nil {
		state, err = decodeEvacuation(data)
	}
	if err == nil {
		m.Evacuation.merge(state)
		m.storedEvacuation.Set(state)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.env.Logger.Warn("cannot read the evacuation state; it will be learned from other nodes", "error", err)
	}
}

// runEvacuationWriter stores each new state. It runs apart from the broadcast, which must not wait for a disk.
func (m *Machine) runEvacuationWriter(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := m.Evacuation.history.Watch()
		writeCtx, cancel := withCancelOnClose(ctx, changed)
		if !state.isEqual(m.storedEvacuation.Get()) && retryUntilSuccess(writeCtx, func(context.Context) error {
			return platform.ReplaceFile(m.env.FS, evacuationFile, encodeEvacuation(state))
		}) {
			m.storedEvacuation.Set(state)
		}
		<-writeCtx.Done()
		cancel()
	}
}

// IsEvacuationStored reports whether state is on this hub's disk.
func (m *Machine) IsEvacuationStored(state Evacuation) bool {
	return m.storedEvacuation.Get().Evacuation == state
}
