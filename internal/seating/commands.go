package seating

import (
	"context"
	"fmt"

	"github.com/serinth-live/serinth/internal/venue"
)

// submitChange commits c, waits for its replay, and returns the verdict, or its rejection as the error.
func (s *Service) submitChange(ctx context.Context, idempotencyKey string, c change) (Verdict, error) {
	index, err := s.addChange.Submit(ctx, idempotencyKey, c)
	if err != nil {
		return Verdict{}, err
	}
	return s.waitForVerdict(ctx, index)
}

// waitForVerdict returns the verdict of the committed change at index, or its rejection as the error.
func (s *Service) waitForVerdict(ctx context.Context, index uint64) (verdict Verdict, err error) {
	if err := s.WaitForTable(ctx); err != nil {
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
