package dedup

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// OpenEventCount is the number of events, up to the current one, that still accept reports.
// Older events keep their results, compressed, but not their sequence windows.
const OpenEventCount = 3

// maxArchiveSize bounds a decompressed archive. It holds ten million bands in one shard.
const maxArchiveSize = 1 << 30

func (s *State) isClosed(eventNumber uint32) bool {
	return uint64(eventNumber)+OpenEventCount <= uint64(s.currentEvent)
}

// advanceEvent raises the current event to number, and archives the events that this closes.
func (s *State) advanceEvent(number uint32) {
	if number <= s.currentEvent {
		return
	}
	s.currentEvent = number
	for _, event := range s.events {
		if event.archive == nil && s.isClosed(event.number) {
			leaders := event.getLeaderRows(trackedLeaderCount)
			*event = eventState{number: event.number, counts: event.counts, sections: event.sections, archive: event.compress(), archivedLeaders: leaders}
		}
	}
}

// compress discards the duplicate detection state, and encodes the rest.
func (e *eventState) compress() []byte {
	clear(e.earlierBoots)
	for index := range e.bands {
		boot := &e.bands[index].newestBoot
		*boot = bootState{number: boot.number, highestSequence: boot.highestSequence}
	}
	data, encodeErr := encoding.Marshal(e.encodeSnapshot())
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil || encodeErr != nil { // The type and the options are fixed.
		panic(fmt.Sprintf("archive event %d: %v, %v", e.number, encodeErr, err))
	}
	return compressor.EncodeAll(data, nil)
}

// loadEvent returns an event with its bands, for reading.
func (s *State) loadEvent(number uint32) (*eventState, error) {
	event := s.events[number]
	if event == nil {
		return &eventState{}, nil
	} else if event.archive == nil {
		return event, nil
	}
	return s.decodedArchives.load(number, func() (*eventState, error) { return event.decompress(s.sections) })
}

func (e *eventState) decompress(table *SectionTable) (*eventState, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxArchiveSize))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	var snapshot eventSnapshot
	data, err := decompressor.DecodeAll(e.archive, nil)
	if err == nil {
		err = decoding.Unmarshal(data, &snapshot)
	}
	if err != nil {
		return nil, fmt.Errorf("read archive of event %d: %w", e.number, err)
	}
	return snapshot.decode(table)
}
