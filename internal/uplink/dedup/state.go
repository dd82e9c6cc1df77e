package dedup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/radio"
)

// A log entry is
//
//	| kind (1) | proposer's current event (4, little-endian) | payload |
//
// The kind is also the format version: a changed payload gets a new kind.
const (
	entryHeaderSize = 5
	// kindReports has the bodies of verified reports, without their MACs.
	kindReports = 1
	// kindCommand has the CBOR encoding of a Command.
	kindCommand = 2
)

const (
	// FirstEvent is the event of a new cluster.
	FirstEvent = 1
	// maxEventLead is how far a report's event may be ahead of the shard's, since bands can learn
	// of a new event before a shard does. It bounds the state that a faulty band can create.
	maxEventLead = 8
)

// ErrUnreadableEntry means that an entry is damaged or was written by a newer version.
// The replica must stop, because skipping the entry would make it diverge.
var ErrUnreadableEntry = errors.New("unreadable log entry")

// Decoding lifts CBOR's element limits, which a million bindings exceed. Encoding is deterministic,
// so that equal states have equal snapshots. The options of both are valid constants.
var (
	decoding, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode()
	encoding, _ = cbor.CoreDetEncOptions().EncMode()
)

// Command is a change other than reports. Every command is idempotent.
type Command struct {
	Bindings     *Bindings     `cbor:",omitempty"`
	LossCounters *LossCounters `cbor:",omitempty"`
	Contest      *Contest      `cbor:",omitempty"`
}

// EncodeCommand returns the log entry for command. currentEvent is the newest event that the proposer knows.
func EncodeCommand(currentEvent uint32, command Command) ([]byte, error) {
	payload, err := encoding.Marshal(command)
	return append(appendEntryHeader(nil, kindCommand, currentEvent), payload...), err
}

func appendEntryHeader(dst []byte, kind byte, currentEvent uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(dst, kind), currentEvent)
}

// State is the replicated state of one shard. Methods that only read may run concurrently.
type State struct {
	currentEvent uint32
	events       map[uint32]*eventState

	bindingsVersion uint64
	sections        *SectionTable
	bandSections    map[uint32]int32

	// lossCounters holds each node's incarnations, oldest first.
	lossCounters map[string][]LossCounters

	// decodedArchives is not replicated.
	decodedArchives archiveCache
}

// NewState returns the state of a shard that has applied nothing.
func NewState() *State {
	return &State{
		currentEvent: FirstEvent,
		events:       map[uint32]*eventState{},
		sections:     newSectionTable([]Section{{Name: UnboundSection, IsRetired: true}}),
		bandSections: map[uint32]int32{},
		lossCounters: map[string][]LossCounters{},
	}
}

// Apply applies one log entry, which it borrows. For an entry of [Filter.TakeEntry] it returns one verdict
// for each report. An error other than [ErrUnreadableEntry] is the rejection of a command, on every replica alike.
func (s *State) Apply(entry []byte) ([]Verdict, error) {
	if len(entry) < entryHeaderSize {
		return nil, fmt.Errorf("%w: %d bytes", ErrUnreadableEntry, len(entry))
	}
	kind, currentEvent, payload := entry[0], binary.LittleEndian.Uint32(entry[1:]), entry[entryHeaderSize:]
	var command Command
	switch {
	case kind == kindCommand:
		if err := decoding.Unmarshal(payload, &command); err != nil {
			return nil, fmt.Errorf("%w, possibly of a newer version: %w", ErrUnreadableEntry, err)
		}
	case kind != kindReports || len(payload)%radio.ReportBodySize != 0:
		return nil, fmt.Errorf("%w, possibly of a newer version: kind %d with %d bytes", ErrUnreadableEntry, kind, len(payload))
	}
	s.advanceEvent(currentEvent)
	if kind == kindReports {
		return s.applyReports(payload), nil
	}
	return nil, s.applyCommand(command)
}

func (s *State) applyCommand(command Command) error {
	switch {
	case command.Bindings != nil:
		return s.applyBindings(command.Bindings)
	case command.LossCounters != nil:
		s.applyLossCounters(command.LossCounters)
		return nil
	case command.Contest != nil:
		return s.applyContest(command.Contest)
	default:
		return errors.New("command is empty")
	}
}

func (s *State) applyReports(bodies []byte) []Verdict {
	verdicts := make([]Verdict, len(bodies)/radio.ReportBodySize)
	var report radio.RawReport
	var event *eventState
	for index := range verdicts {
		*(*reportBody)(report[:]) = reportBody(bodies[index*radio.ReportBodySize:])
		if number := uint32(report.Event()); event == nil || event.number != number {
			event = s.openEvent(number)
		}
		if event == nil {
			verdicts[index] = VerdictClosedEvent
			continue
		}
		if index%prefetchCount == 0 {
			event.prefetchBands(bodies[index*radio.ReportBodySize : min(index+prefetchCount, len(verdicts))*radio.ReportBodySize])
		}
		verdicts[index] = event.applyReport(&report, s.bandSections)
	}
	return verdicts
}

// reportBody is a report without its MAC.
type reportBody = [radio.ReportBodySize]byte

// openEvent returns the state of an event, creating it if necessary, or nil if the event accepts no changes.
func (s *State) openEvent(number uint32) *eventState {
	if number < FirstEvent || s.isClosed(number) || uint64(number) > uint64(s.currentEvent)+maxEventLead {
		return nil
	}
	if s.events[number] == nil {
		s.events[number] = newEventState(number)
	}
	return s.events[number]
}
