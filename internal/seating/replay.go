package seating

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

const retryDelay = 200 * time.Millisecond

// Run keeps the table in step with the control state until ctx ends, and then returns nil.
func (s *Service) Run(ctx context.Context) error {
	s.repeatOnChange(ctx, "replay the bindings", s.replayChanges, s.state.Changed)
	return nil
}

// repeatOnChange calls step at first, after each change, and shortly after each failure.
func (s *Service) repeatOnChange(ctx context.Context, description string, step func(context.Context) error, getChanged func() <-chan struct{}) {
	for hasFailed := false; ctx.Err() == nil; {
		changed, retry := getChanged(), (<-chan time.Time)(nil)
		err := step(ctx)
		if err != nil {
			if retry = time.After(retryDelay); !hasFailed && ctx.Err() == nil {
				s.logger.Warn("cannot "+description+" yet", "error", err)
			}
		}
		hasFailed = err != nil
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// replayChanges is the only writer of s.table, and therefore reads it without the lock.
func (s *Service) replayChanges(ctx context.Context) error {
	state := s.state.Get()
	if state.Checkpoint.Index > s.tableIndex.Get() {
		table, err := s.loadCheckpoint(ctx, state.Checkpoint)
		if err != nil {
			return fmt.Errorf("checkpoint %s: %w", state.Checkpoint.Table, err)
		}
		s.setTable(table)
	}
	for _, c := range state.listChangesAfter(s.tableIndex.Get()) {
		if !c.isBulk() {
			s.mutex.Lock()
			s.table.applySingleChange(c)
			s.mutex.Unlock()
			s.tableIndex.Set(c.Index)
			continue
		}
		table, err := s.applyBulkChange(ctx, c)
		if err != nil {
			return fmt.Errorf("change at log index %d: %w", c.Index, err)
		}
		s.setTable(table)
	}
	return nil
}

func (s *Service) setTable(table *Table) {
	s.mutex.Lock()
	s.table = table
	s.mutex.Unlock()
	s.tableIndex.Set(table.Index)
	table.getOrder() // Sort now rather than at the first gate scan.
}

func (t *Table) applySingleChange(c change) {
	t.Index = c.Index
	t.addVerdict(c.BandID, t.trySingleChange(c))
}

// trySingleChange changes nothing if it returns an error.
func (t *Table) trySingleChange(c change) error {
	switch c.Kind {
	case kindBind:
		request, err := t.checkBind(c.BandID, c.Location, c.IsReplacing)
		if err == nil {
			t.bindAll([]Request{request}, false)
		}
		return err
	case kindSwap:
		seat, err := t.checkSwap(c.OldBandID, c.BandID)
		if err == nil {
			t.replaceBand(seat, c.BandID)
		}
		return err
	case kindUnbind:
		if r, isKnown := t.records[c.BandID]; !isKnown {
			return fmt.Errorf("%w: band %d has no seat", control.ErrNotFound, c.BandID)
		} else if t.isSeated(c.BandID, r) {
			t.replaceBand(r.seat, 0)
		}
		return nil
	}
	panic(fmt.Sprintf("seating: change at log index %d has the kind %q, which is unknown to this version of serinth", c.Index, c.Kind))
}

// applyBulkChange returns a new table, so that readers are not kept waiting.
func (s *Service) applyBulkChange(ctx context.Context, c change) (*Table, error) {
	if c.Kind == kindVenue {
		l, err := s.loadLayout(ctx, c.VenueHash)
		if err != nil {
			return nil, err
		} else if s.table == nil {
			return newTable(l, c.Index), nil
		}
		return s.table.migrate(l, c.Index), nil
	}
	// The shallow copy takes over from s.table, and shares its seats and records.
	table := new(*s.table)
	table.Index = c.Index
	var refusal error
	switch {
	case c.Kind == kindReaddress:
		table = table.Clone()
		for binding := range table.ListSeated() {
			table.readdress(binding.BandID, binding.Seat)
		}
	case c.VenueHash != table.hash:
		refusal = fmt.Errorf("%w: the venue changed during the import; repeat it", control.ErrConflict)
	default:
		data, err := s.machine.Blobs.Get(ctx, c.Requests)
		if err != nil {
			return nil, err
		}
		requests, err := decodeRequests(data, len(table.bandBySeat))
		if err != nil {
			return nil, err
		}
		var next *Table
		next, refusal = table.importRequests(requests, c.IsReplacing)
		table = cmp.Or(next, table)
	}
	table.addVerdict(0, refusal)
	return table, nil
}

func (s *Service) loadCheckpoint(ctx context.Context, c checkpoint) (*Table, error) {
	l, err := s.loadLayout(ctx, c.VenueHash)
	if err != nil {
		return nil, err
	}
	data, err := s.machine.Blobs.Get(ctx, c.Table)
	if err != nil {
		return nil, err
	}
	table, err := decodeCheckpoint(data, l, c)
	if err != nil {
		return nil, err
	}
	if data, err = s.machine.Blobs.Get(ctx, c.Verdicts); err == nil {
		err = json.Unmarshal(data, &table.verdicts)
	}
	return table, err
}

// loadLayout shares the machine's copy of the current venue, and decodes only an earlier one.
func (s *Service) loadLayout(ctx context.Context, hash control.Hash) (*layout, error) {
	if s.table != nil && s.table.hash == hash {
		return s.table.layout, nil
	}
	if s.machine.Venue.Get().Hash == hash {
		if loaded, err := s.machine.WaitForVenue(ctx); err != nil {
			return nil, err
		} else if loaded.Hash == hash {
			return newLayout(hash, loaded.Venue, loaded.Tiling), nil
		}
	}
	data, err := s.machine.Blobs.Get(ctx, hash)
	if err != nil {
		return nil, err
	}
	v, err := venue.Decode(data)
	if err != nil {
		return nil, err
	}
	return newLayout(hash, v, venue.NewTiling(v)), nil
}
