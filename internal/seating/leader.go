package seating

import (
	"context"
	"encoding/json"
	"sync"
)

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
	verdicts, err := json.Marshal(table.verdicts)
	if err != nil {
		return err
	}
	c := checkpoint{Index: table.Index, RebuildIndex: table.RebuildIndex, VenueHash: table.hash}
	if c.Verdicts, err = s.machine.Blobs.Put(ctx, verdicts); err != nil {
		return err
	}
	if c.Table, err = s.machine.Blobs.Put(ctx, table.encodeCheckpoint()); err != nil {
		return err
	}
	_, err = s.setCheckpoint.Submit(ctx, "", c)
	return err
}
