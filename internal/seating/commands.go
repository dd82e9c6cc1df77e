package seating

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// submitChange commits c, waits for its replay, and returns the verdict, or its rejection as the error.
func (s *Service) submitChange(ctx context.Context, idempotencyKey string, c change) (verdict Verdict, err error) {
	index, err := s.addChange.Submit(ctx, idempotencyKey, c)
	if err == nil {
		err = s.WaitForTable(ctx)
	}
	if err != nil {
		return verdict, err
	}
	isFound := false
	s.ReadTable(func(t *Table) { verdict, isFound = t.findVerdict(index) })
	if !isFound {
		return verdict, fmt.Errorf("the outcome of the change at log index %d is no longer known", index)
	} else if verdict.Rejection != nil {
		return verdict, verdict.Rejection
	}
	return verdict, nil
}

// Bind puts a band in a seat, or in a free position of a zone, and frees the seat that it had.
// An occupied seat is a conflict unless isReplacing, which retires its band.
func (s *Service) Bind(ctx context.Context, idempotencyKey string, bandID uint32, location venue.Location, isReplacing bool) (Verdict, error) {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindBind, BandID: bandID, Location: location, IsReplacing: isReplacing})
}

// Swap gives newBandID, which must have no seat, the seat of oldBandID, and retires that band.
func (s *Service) Swap(ctx context.Context, idempotencyKey string, oldBandID, newBandID uint32) (Verdict, error) {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindSwap, BandID: newBandID, OldBandID: oldBandID})
}

// Unbind retires a band. It goes dark, and counts under no section.
func (s *Service) Unbind(ctx context.Context, idempotencyKey string, bandID uint32) (Verdict, error) {
	return s.submitChange(ctx, idempotencyKey, change{Kind: kindUnbind, BandID: bandID})
}

// Readdress makes every seated band pending, for bands that were not provisioned with their addresses.
func (s *Service) Readdress(ctx context.Context, idempotencyKey string) error {
	_, err := s.submitChange(ctx, idempotencyKey, change{Kind: kindReaddress})
	return err
}

// Import binds all bands of a CSV file, or none, and returns their number. With isExclusive, it retires all others.
func (s *Service) Import(ctx context.Context, idempotencyKey string, file io.Reader, options venue.ImportOptions, isExclusive bool) (int, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return 0, err
	}
	if err := s.WaitForTable(ctx); err != nil {
		return 0, err
	}
	var l *layout
	s.ReadTable(func(t *Table) { l = t.layout })
	requests, err := l.parseRequests(file, options)
	if err != nil {
		return 0, control.Reject(err)
	}
	hash, err := s.machine.Blobs.Put(ctx, encodeRequests(requests))
	if err != nil {
		return 0, err
	}
	_, err = s.submitChange(ctx, idempotencyKey, change{Kind: kindImport, Requests: hash, VenueHash: l.hash, IsReplacing: isExclusive})
	return len(requests), err
}

func (l *layout) parseRequests(file io.Reader, options venue.ImportOptions) ([]Request, error) {
	var requests []Request
	bandBySeat := make([]uint32, len(l.venue.Seats))
	err := venue.ParseBindings("bindings", file, options, func(bandID uint32, location venue.Location) error {
		seat, err := l.resolveLocation(location)
		if err != nil {
			// An export puts an apostrophe before a label that a spreadsheet would run as a formula.
			unescape := func(label string) string { return strings.TrimPrefix(label, "'") }
			seats := l.findSeats(venue.Location{Section: unescape(location.Section), Row: unescape(location.Row), Seat: unescape(location.Seat)})
			if len(seats) == 0 {
				return err
			}
			seat = seats[0]
		}
		if bandBySeat[seat] != 0 && !l.isZone(seat) {
			return fmt.Errorf("%v is also given to band %d", location, bandBySeat[seat])
		}
		bandBySeat[seat], requests = bandID, append(requests, Request{bandID, seat})
		return nil
	})
	if err == nil && len(requests) == 0 {
		return nil, errors.New("bindings: no row has a band_id")
	}
	return requests, err
}
