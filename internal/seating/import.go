package seating

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// importRequest is an import as the client sent it. Unlike its change, it does not depend on the venue.
type importRequest struct {
	idempotencyKey string
	file           []byte
	options        venue.ImportOptions
	isExclusive    bool
	// hash covers file, options and isExclusive.
	hash control.Hash
}

// getChangeKey returns the idempotency key of the import's change, which only an identical request shares.
func (r importRequest) getChangeKey() string { return r.idempotencyKey + "\x00" + r.hash.String() }

// Import binds all bands of a CSV file, or none, and returns their number. With isExclusive, it retires all others.
// A repeated request gets its first result, even if the venue has changed since.
func (s *Service) Import(ctx context.Context, idempotencyKey string, file []byte, options venue.ImportOptions, isExclusive bool) (int, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return 0, err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %q %t", sha256.Sum256(file), options.Encoding, isExclusive))
	request := importRequest{cmp.Or(idempotencyKey, rand.Text()), file, options, isExclusive, hash}
	index, isCommitted := s.addChange.FindResult(request.getChangeKey())
	if !isCommitted {
		bandCount, err := s.submitImport(ctx, request)
		// After an error, a concurrent copy of the request may have been committed for another venue.
		if index, isCommitted = s.addChange.FindResult(request.getChangeKey()); err == nil || !isCommitted {
			return bandCount, err
		}
	}
	if _, err := s.waitForVerdict(ctx, index); err != nil {
		return 0, err
	}
	bandCount := 0
	err := venue.ParseBindings("bindings", bytes.NewReader(file), options, func(uint32, venue.Location) error {
		bandCount++
		return nil
	})
	return bandCount, err
}

func (s *Service) submitImport(ctx context.Context, request importRequest) (bandCount int, err error) {
	if err := s.WaitForTable(ctx); err != nil {
		return 0, err
	}
	var l *layout
	s.ReadTable(func(t *Table) { l = t.layout })
	requests, err := l.parseRequests(bytes.NewReader(request.file), request.options)
	if err != nil {
		return 0, control.Reject(err)
	}
	// This refuses the client's key for any other request. A move to the current venue is always harmless, and applyChange ignores its VenueHash.
	if _, err := s.addChange.Submit(ctx, request.idempotencyKey, change{Kind: kindVenue, VenueHash: request.hash}); err != nil {
		return 0, err
	}
	hash, err := s.machine.Blobs.Put(ctx, encodeRequests(requests))
	if err != nil {
		return 0, err
	}
	_, err = s.submitChange(ctx, request.getChangeKey(), change{Kind: kindImport, Requests: hash, VenueHash: l.hash, IsReplacing: request.isExclusive})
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
