package seating

import (
	"context"
	"fmt"
	"sync"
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

// RunAsLeader moves the bindings to each new venue and writes checkpoints, until ctx ends.
func (s *Service) RunAsLeader(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() {
		s.repeatOnChange(ctx, "move the bindings to the new venue", s.followVenue, s.machine.Venue.Changed)
	})
	workers.Go(func() {
		s.repeatOnChange(ctx, "write a checkpoint of the bindings", s.writeCheckpoint, s.tableIndex.Changed)
	})
	workers.Wait()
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

// applySingleChange changes only the index if c is refused.
func (t *Table) applySingleChange(c change) {
	t.Index = c.Index
	switch c.Kind {
	case kindBind:
		if request, err := t.checkBind(c.BandID, c.Location, c.IsReplacing); err == nil {
			t.bindAll([]Request{request}, false)
		}
	case kindSwap:
		if seat, err := t.checkSwap(c.OldBandID, c.BandID); err == nil {
			t.replaceBand(seat, c.BandID)
		}
	case kindUnbind:
		if seat, isSeated := t.FindSeat(c.BandID); isSeated {
			t.replaceBand(seat, 0)
		}
	default:
		panic(fmt.Sprintf("seating: change at log index %d has the kind %q, which is unknown to this version of serinth", c.Index, c.Kind))
	}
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
	table := s.table.Clone()
	table.Index = c.Index
	if c.Kind == kindReaddress {
		for binding := range table.ListSeated() {
			table.readdress(binding.BandID, binding.Seat)
		}
	} else if c.VenueHash == table.hash {
		data, err := s.machine.Blobs.Get(ctx, c.Requests)
		if err != nil {
			return nil, err
		}
		requests, err := decodeRequests(data, len(table.bandBySeat))
		if err != nil {
			return nil, err
		}
		table.bindAll(requests, c.IsReplacing)
	}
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
	return decodeCheckpoint(data, l, c)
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

func (s *Service) followVenue(ctx context.Context) (err error) {
	if s.machine.Venue.Get().Hash != s.state.Get().VenueHash {
		_, err = s.addChange.Submit(ctx, "", change{Kind: kindVenue})
	}
	return err
}

func (s *Service) writeCheckpoint(ctx context.Context) error {
	var table *Table
	s.ReadTable(func(current *Table) {
		if state := s.state.Get(); current.Index > state.Checkpoint.Index && state.isCheckpointDue(len(current.bandBySeat)) {
			table = current.Clone()
		}
	})
	if table == nil {
		return nil
	}
	hash, err := s.machine.Blobs.Put(ctx, table.encodeCheckpoint())
	if err == nil {
		_, err = s.setCheckpoint.Submit(ctx, "", checkpoint{table.Index, table.RebuildIndex, hash, table.hash})
	}
	return err
}
