package seating

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// Service is one hub's replica of the bindings. It is safe for concurrent use.
type Service struct {
	machine       *control.Machine
	logger        *slog.Logger
	state         *control.Section[state]
	addChange     *control.Command[change, uint64]
	setCheckpoint *control.Command[checkpoint, struct{}]

	mutex sync.RWMutex
	table *Table // Nil until there is a venue.
	// tableIndex follows table.Index.
	tableIndex *control.Value[uint64]
}

// NewService registers the bindings' section and commands on machine.
func NewService(machine *control.Machine, logger *slog.Logger) *Service {
	s := &Service{machine: machine, logger: logger, state: control.NewSection(machine, "seating", state{}), tableIndex: control.NewValue[uint64](0)}
	s.addChange = control.NewCommand(s.state, "add_change", func(current state, c change, meta control.Meta) (state, uint64, error) {
		return applyChange(current, c, meta.Index, machine.Venue.Get().Hash)
	})
	s.setCheckpoint = control.NewCommand(s.state, "set_checkpoint", applyCheckpoint)
	return s
}

// ReadTable calls read with the table, unless there is none yet. Changes wait meanwhile, so anything slow takes a [Table.Clone].
func (s *Service) ReadTable(read func(*Table)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.table != nil {
		read(s.table)
	}
}

// FindSeat returns the index of bandID's seat in the current venue.
func (s *Service) FindSeat(bandID uint32) (seat int32, isSeated bool) {
	s.ReadTable(func(t *Table) {
		if loaded := s.machine.LoadedVenue.Get(); loaded != nil && loaded.Hash == t.hash {
			seat, isSeated = t.FindSeat(bandID)
		}
	})
	return seat, isSeated
}

// FindLocation returns the labels of bandID's seat.
func (s *Service) FindLocation(bandID uint32) (location venue.Location, isSeated bool) {
	s.ReadTable(func(t *Table) {
		var seat int32
		if seat, isSeated = t.FindSeat(bandID); isSeated {
			location = t.venue.GetLocation(seat)
		}
	})
	return location, isSeated
}

// WatchIndex returns the table's log index, and a channel that is closed when the table changes.
func (s *Service) WatchIndex() (uint64, <-chan struct{}) { return s.tableIndex.Watch() }

// IsVenueCurrent reports whether the table belongs to the control state's venue.
func (s *Service) IsVenueCurrent() (isCurrent bool) {
	s.ReadTable(func(t *Table) { isCurrent = t.hash == s.machine.Venue.Get().Hash })
	return isCurrent
}

// WaitForTable returns once the table has the current venue and every change that this hub has applied, or [control.ErrNoVenue].
func (s *Service) WaitForTable(ctx context.Context) error {
	if s.machine.Venue.Get().Version == 0 {
		return control.ErrNoVenue
	}
	expectedIndex := s.state.Get().Index
	for {
		index, changed := s.tableIndex.Watch()
		if index >= expectedIndex && s.IsVenueCurrent() {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("this hub is still loading the bindings: %w", ctx.Err())
		case <-changed:
		}
	}
}
