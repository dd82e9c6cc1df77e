package seating

import (
	"errors"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// MaxBandCount bounds the seated and retired bands together.
const MaxBandCount = 2 * venue.MaxSeatCount

// Request asks for a band to be in a seat. For a position of a zone, any position of that zone will do.
type Request struct {
	BandID uint32
	Seat   int32
}

// isFulfilled reports whether the band is where request asks.
func (t *Table) isFulfilled(request Request) bool {
	seat, isSeated := t.FindSeat(request.BandID)
	return isSeated && (seat == request.Seat || t.isZone(seat) && t.venue.GetLocation(seat) == t.venue.GetLocation(request.Seat))
}

// checkBind returns the request for a single binding, or why it is refused.
func (t *Table) checkBind(bandID uint32, location venue.Location, isReplacing bool) (Request, error) {
	if err := t.checkNewBand(bandID); err != nil {
		return Request{}, err
	}
	seat, err := t.resolveLocation(location)
	request := Request{bandID, seat}
	switch {
	case err != nil || t.isFulfilled(request):
		return request, err
	case t.isZone(seat) && !slices.ContainsFunc(t.findSeats(location), func(seat int32) bool { return t.bandBySeat[seat] == 0 }):
		return request, fmt.Errorf("%w: %v is full", control.ErrConflict, location)
	case !t.isZone(seat) && t.bandBySeat[seat] != 0 && !isReplacing:
		return request, fmt.Errorf("%w: %v already has band %d; swap or replace it", control.ErrConflict, location, t.bandBySeat[seat])
	}
	return request, nil
}

func (t *Table) checkNewBand(bandID uint32) error {
	if bandID == 0 {
		return errors.New("band ID is 0, expected 1 to 4294967295")
	}
	if _, isKnown := t.records[bandID]; !isKnown && len(t.records) >= MaxBandCount {
		return fmt.Errorf("%w: there are already %d seated and retired bands; import the bindings with replace_all", control.ErrConflict, MaxBandCount)
	}
	return nil
}

// checkSwap returns the seat that newBandID takes from oldBandID, or why the swap is refused.
func (t *Table) checkSwap(oldBandID, newBandID uint32) (int32, error) {
	if err := t.checkNewBand(newBandID); err != nil {
		return 0, err
	}
	if seat, isSeated := t.FindSeat(newBandID); isSeated {
		return 0, fmt.Errorf("%w: new band %d is already in %v", control.ErrConflict, newBandID, t.venue.GetLocation(seat))
	}
	seat, isSeated := t.FindSeat(oldBandID)
	if !isSeated {
		return 0, fmt.Errorf("%w: old band %d has no seat", control.ErrConflict, oldBandID)
	}
	return seat, nil
}

// replaceBand retires the band in seat and gives the seat to newBandID, unless that is 0.
func (t *Table) replaceBand(seat int32, newBandID uint32) {
	t.readdress(t.bandBySeat[seat], seat)
	if t.bandBySeat[seat] = newBandID; newBandID != 0 {
		t.readdress(newBandID, seat)
	}
}

// importRequests returns a new table in which all requests are fulfilled, or why there is none.
func (t *Table) importRequests(requests []Request, isExclusive bool) (*Table, error) {
	next := t.Clone()
	if unfulfilled := next.bindAll(requests, isExclusive); len(unfulfilled) > 0 {
		zone, bandID := t.venue.GetLocation(unfulfilled[0].Seat), unfulfilled[0].BandID
		return nil, fmt.Errorf("%w: %v is full; %d bands have no position, the first being %d", control.ErrConflict, zone, len(unfulfilled), bandID)
	} else if len(next.records) > MaxBandCount {
		return nil, fmt.Errorf("%w: there would be over %d seated and retired bands; use replace_all", control.ErrConflict, MaxBandCount)
	}
	return next, nil
}

// bindAll fulfils requests as one change, in which bands may exchange seats. A band that loses its seat is retired.
// With isExclusive, so is every band that requests omits. It returns the requests for zones that are full.
func (t *Table) bindAll(requests []Request, isExclusive bool) (unfulfilled []Request) {
	var displaced []uint32
	vacate := func(seat int32) {
		if bandID := t.bandBySeat[seat]; bandID != 0 {
			displaced, t.bandBySeat[seat] = append(displaced, bandID), 0
		}
	}
	if isExclusive {
		defer t.pruneRetiredBands()
		isKept := make([]bool, len(t.bandBySeat))
		for _, request := range requests {
			if t.isFulfilled(request) {
				isKept[t.records[request.BandID].seat] = true
			}
		}
		for seat := range isKept {
			if !isKept[seat] {
				vacate(int32(seat))
			}
		}
	}
	moves := slices.DeleteFunc(slices.Clone(requests), t.isFulfilled)
	for _, move := range moves {
		if seat, isSeated := t.FindSeat(move.BandID); isSeated {
			vacate(seat)
		}
	}
	candidatesByZone := map[int32][]int32{}
	for _, move := range moves {
		seat, isFound := move.Seat, true
		if t.isZone(seat) {
			seat, isFound = t.findFreePosition(seat, candidatesByZone)
		}
		if !isFound {
			unfulfilled = append(unfulfilled, move)
			continue
		}
		vacate(seat)
		t.bandBySeat[seat] = move.BandID
		t.readdress(move.BandID, seat)
	}
	for _, bandID := range displaced {
		if seat, isSeated := t.FindSeat(bandID); !isSeated {
			t.readdress(bandID, seat)
		}
	}
	return unfulfilled
}

// findFreePosition returns the first free position of seat's zone. It keeps the rest in candidatesByZone, so that filling a zone takes linear time.
func (t *Table) findFreePosition(seat int32, candidatesByZone map[int32][]int32) (int32, bool) {
	candidates, isKnown := candidatesByZone[seat]
	if !isKnown {
		candidates = t.findSeats(t.venue.GetLocation(seat))
	}
	for len(candidates) > 0 && t.bandBySeat[candidates[0]] != 0 {
		candidates = candidates[1:]
	}
	if candidatesByZone[seat] = candidates; len(candidates) == 0 {
		return 0, false
	}
	return candidates[0], true
}
