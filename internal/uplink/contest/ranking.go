package contest

import (
	"context"
	"maps"
	"slices"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// rankingKey names the ranking of a contest or, if contestID is 0, the leaderboard of event.
type rankingKey struct{ event, contestID uint32 }

// swappedBands is what the swaps change in one ranking, at any limit. Concurrent readers share it, so it is immutable.
type swappedBands struct {
	adjustments adjustments
	// ranked has the bands of adjustments that have a score, best first.
	ranked []totals.Band
	// holders is the result of findFinalHolders.
	holders map[uint32]Swap
}

// fetchSwappedBands replays the transfers that this hub has applied, and reads their bands. Each reader passes its
// own barrier and then waits for a call that starts later, so the result has every swap acknowledged before that reader began.
func (s *Service) fetchSwappedBands(ctx context.Context, key rankingKey) (swapped swappedBands, err error) {
	transfers := s.transfers.Get()
	if key.contestID != 0 {
		swapped.holders = transfers.findFinalHolders(key)
	}
	if swapped.adjustments = transfers.getAdjustments(key); len(swapped.adjustments) == 0 {
		return swapped, nil
	}
	var reported []totals.Band
	if bandIDs := slices.Collect(maps.Keys(swapped.adjustments)); key.contestID == 0 {
		reported, err = s.shards.ReadBands(ctx, key.event, bandIDs)
	} else {
		reported, err = s.shards.ReadContestBands(ctx, key.event, key.contestID, bandIDs)
	}
	if err != nil {
		return swappedBands{}, err
	}
	swapped.ranked = swapped.adjustments.adjustBands(reported)
	slices.SortFunc(swapped.ranked, dedup.CompareBands)
	return swapped, nil
}

// rankBands returns the best limit bands after the swaps. readLeaders returns bands with their own counts.
func (s swappedBands) rankBands(limit int, readLeaders func(limit int) ([]totals.Band, error)) ([]totals.Band, error) {
	if len(s.adjustments) == 0 {
		return readLeaders(limit)
	}
	for readLimit := limit; ; readLimit *= 2 {
		leaders, err := readLeaders(readLimit)
		if err != nil {
			return nil, err
		}
		ranked := slices.DeleteFunc(slices.Clone(leaders), func(band totals.Band) bool { _, isAdjusted := s.adjustments[band.BandID]; return isAdjusted })
		if len(ranked) >= limit || len(leaders) < readLimit {
			ranked = append(ranked, s.ranked[:min(limit, len(s.ranked))]...)
			slices.SortFunc(ranked, dedup.CompareBands)
			return ranked[:min(limit, len(ranked))], nil
		}
	}
}

// ReadLeaders is [totals.Client.ReadLeaderboard] with the shakes of swapped bands under their replacements. event must not be 0.
func (s *Service) ReadLeaders(ctx context.Context, event uint32, limit int) ([]totals.Band, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil { // Without it, this hub could lack an acknowledged swap.
		return nil, err
	}
	swapped, err := s.swappedBandReads.Read(ctx, rankingKey{event: event})
	if err != nil {
		return nil, err
	}
	return swapped.rankBands(limit, func(limit int) ([]totals.Band, error) { return s.shards.ReadLeaderboard(ctx, event, limit) })
}

// readResult fills in the scores of standing's contest.
func (s *Service) readResult(ctx context.Context, standing *Standing, limit int) (err error) {
	contest := standing.Contest
	var swapped swappedBands
	if limit > 0 { // Swaps do not change the sums.
		if swapped, err = s.swappedBandReads.Read(ctx, rankingKey{contest.Event, contest.ID}); err != nil {
			return err
		}
	}
	leaders, err := swapped.rankBands(limit, func(limit int) (_ []totals.Band, err error) {
		standing.ContestResult, err = s.shards.ReadContest(ctx, contest.Event, contest.ID, limit)
		return standing.Leaders, err
	})
	standing.Leaders, standing.holders = slices.Clone(leaders), swapped.holders
	for index, band := range leaders {
		if swap, isSwapped := standing.holders[band.BandID]; isSwapped {
			standing.Leaders[index].Section = swap.Section
		}
	}
	return err
}

// GetCurrentBand returns the band that the guest behind one of the leaders has now. A final result keeps the band that won it.
func (s Standing) GetCurrentBand(bandID uint32) uint32 {
	if swap, isSwapped := s.holders[bandID]; isSwapped {
		return swap.NewBandID
	}
	return bandID
}
