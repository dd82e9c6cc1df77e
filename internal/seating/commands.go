package seating

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

var errSuperseded = fmt.Errorf("%w: another request for the same band or seat came in between", control.ErrConflict)

// submitChange commits c, waits for its replay, and returns what verify finds in the table.
// The log does not record a replay's verdict, so success means that the table is as c asked.
func (s *Service) submitChange(ctx context.Context, idempotencyKey string, c change, verify func(*Table) error) error {
	_, err := s.addChange.Submit(ctx, idempotencyKey, c)
	if err == nil {
		err = s.WaitForTable(ctx)
	}
	if err != nil {
		return err
	}
	if s.ReadTable(func(t *Table) { err = verify(t) }); err != nil {
		return control.Reject(err)
	}
	return nil
}

// Bind puts a band in a seat, or in a free position of a zone, and frees the seat that it had.
// An occupied seat is a conflict unless isReplacing, which retires its band.
func (s *Service) Bind(ctx context.Context, idempotencyKey string, bandID uint32, location venue.Location, isReplacing bool) error {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindBind, BandID: bandID, Location: location, IsReplacing: isReplacing}, func(t *Table) error {
		request, err := t.checkBind(bandID, location, isReplacing)
		if err == nil && !t.IsFulfilled(request) {
			return errSuperseded
		}
		return err
	})
}

// Swap gives newBandID, which must have no seat, the seat of oldBandID, and retires that band.
func (s *Service) Swap(ctx context.Context, idempotencyKey string, oldBandID, newBandID uint32) error {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindSwap, BandID: newBandID, OldBandID: oldBandID}, func(t *Table) error {
		if t.isSwapped(oldBandID, newBandID) {
			return nil
		}
		_, err := t.checkSwap(oldBandID, newBandID)
		return cmp.Or(err, errSuperseded)
	})
}

// Unbind retires a band. It goes dark, and counts under no section.
func (s *Service) Unbind(ctx context.Context, idempotencyKey string, bandID uint32) error {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindUnbind, BandID: bandID}, func(t *Table) error {
		if binding, isKnown := t.FindBinding(bandID); !isKnown {
			return fmt.Errorf("%w: band %d has no seat", control.ErrNotFound, bandID)
		} else if !binding.IsRetired() {
			return errSuperseded
		}
		return nil
	})
}

// Readdress makes every seated band pending, for bands that were not provisioned with their addresses.
func (s *Service) Readdress(ctx context.Context, idempotencyKey string) error {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindReaddress}, func(*Table) error { return nil })
}

// Import binds the bands of a CSV file as one change. With isExclusive, it retires all others. A file with any
// invalid row changes nothing. It returns the number of rows, and of those that a concurrent change has overridden.
func (s *Service) Import(ctx context.Context, idempotencyKey string, file io.Reader, options venue.ImportOptions, isExclusive bool) (rowCount, overriddenCount int, err error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return 0, 0, err
	}
	if err := s.WaitForTable(ctx); err != nil {
		return 0, 0, err
	}
	var trial *Table
	s.ReadTable(func(t *Table) { trial = t.Clone() })
	requests, err := trial.tryImport(file, options, isExclusive)
	if err != nil {
		return 0, 0, control.Reject(err)
	}
	hash, err := s.machine.Blobs.Put(ctx, encodeRequests(requests))
	if err != nil {
		return 0, 0, err
	}
	c := change{Kind: kindImport, Requests: hash, VenueHash: trial.hash, IsReplacing: isExclusive}
	err = s.submitChange(ctx, idempotencyKey, c, func(t *Table) error {
		if t.hash != c.VenueHash {
			return fmt.Errorf("%w: the venue changed during the import; repeat it", control.ErrConflict)
		}
		for _, request := range requests {
			if !t.IsFulfilled(request) {
				overriddenCount++
			}
		}
		return nil
	})
	return len(requests), overriddenCount, err
}

// tryImport parses file and applies it to t, which must be a copy.
func (t *Table) tryImport(file io.Reader, options venue.ImportOptions, isExclusive bool) ([]Request, error) {
	var requests []Request
	bandBySeat := make([]uint32, len(t.bandBySeat))
	err := venue.ParseBindings("bindings", file, options, func(bandID uint32, location venue.Location) error {
		seat, err := t.ResolveLocation(location)
		if err != nil {
			return err
		} else if bandBySeat[seat] != 0 && !t.IsZone(seat) {
			return fmt.Errorf("%v is also given to band %d", location, bandBySeat[seat])
		}
		bandBySeat[seat], requests = bandID, append(requests, Request{bandID, seat})
		return nil
	})
	if err != nil {
		return nil, err
	} else if len(requests) == 0 {
		return nil, errors.New("bindings: no row has a band_id")
	}
	if unfulfilled := t.bindAll(requests, isExclusive); len(unfulfilled) > 0 {
		first := unfulfilled[0]
		return nil, fmt.Errorf("%w: %v is full; %d bands have no position, the first being %d", control.ErrConflict, t.venue.GetLocation(first.Seat), len(unfulfilled), first.BandID)
	} else if len(t.records) > MaxBandCount {
		return nil, fmt.Errorf("%w: there would be over %d seated and retired bands; use replace_all", control.ErrConflict, MaxBandCount)
	}
	return requests, nil
}
