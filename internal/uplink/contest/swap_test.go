package contest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// scoreShards holds each band's own count, which is also its score in every contest.
type scoreShards map[uint32]uint64

func (s scoreShards) SetContest(context.Context, totals.Contest) error { return nil }

func (s scoreShards) ReadBands(_ context.Context, _ uint32, bandIDs []uint32) (bands []totals.Band, err error) {
	for _, bandID := range bandIDs {
		if s[bandID] > 0 {
			bands = append(bands, totals.Band{BandID: bandID, Shakes: s[bandID]})
		}
	}
	return bands, nil
}

func (s scoreShards) ReadContestBands(ctx context.Context, event, _ uint32, bandIDs []uint32) ([]totals.Band, error) {
	return s.ReadBands(ctx, event, bandIDs)
}

func (s scoreShards) ReadLeaderboard(ctx context.Context, event uint32, limit int) ([]totals.Band, error) {
	bands, err := s.ReadBands(ctx, event, slices.Collect(maps.Keys(s)))
	slices.SortFunc(bands, dedup.CompareBands)
	return bands[:min(limit, len(bands))], err
}

func (s scoreShards) ReadContest(ctx context.Context, event, _ uint32, limit int) (totals.ContestResult, error) {
	leaders, err := s.ReadLeaderboard(ctx, event, limit)
	return totals.ContestResult{Leaders: leaders}, err
}

func formatRanking(bands []totals.Band) (text string) {
	for _, band := range bands {
		text += fmt.Sprintf("%d:%d ", band.BandID, band.Shakes)
	}
	return text
}

func newSwapFixture(t *testing.T, counts scoreShards) *fixture {
	f := newFixture(t)
	f.shards = counts
	f.mustOpen(t, "", 0)
	return f
}

// unreadableLog is the log of a hub that cannot learn what the others have committed.
type unreadableLog struct{ control.Log }

func (unreadableLog) ReadBarrier(context.Context) error { return context.DeadlineExceeded }

func TestHubThatMayLackASwapGivesNoLeaderboard(t *testing.T) {
	f := newSwapFixture(t, scoreShards{1: 36})
	f.machine.SetLog(unreadableLog{})
	if leaders, err := f.ReadLeaders(t.Context(), dedup.FirstEvent, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("leaders are %s with error %v, expected the barrier's error", formatRanking(leaders), err)
	}
}

func TestRankingsFollowGuestsThroughAnySwaps(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		counts, guestScores, swapIndex := scoreShards{}, scoreShards{}, uint64(0)
		f, ctx, bandIDs := newSwapFixture(t, counts), t.Context(), rapid.Uint32Range(1, 8)
		r.Repeat(map[string]func(*rapid.T){
			"shake": func(r *rapid.T) {
				bandID, shakes := bandIDs.Draw(r, "band"), rapid.Uint64Range(1, 9).Draw(r, "shakes")
				counts[bandID] += shakes
				guestScores[bandID] += shakes
			},
			"swap": func(r *rapid.T) {
				pair := rapid.SliceOfNDistinct(bandIDs, 2, 2, rapid.ID).Draw(r, "old and new band")
				guestScores[pair[0]], guestScores[pair[1]] = 0, guestScores[pair[0]]+guestScores[pair[1]]
				swapIndex++
				for range 2 { // The second is a retry.
					if err := f.TransferScores(ctx, Swap{Index: swapIndex, OldBandID: pair[0], NewBandID: pair[1]}); err != nil {
						r.Fatal(err)
					}
				}
			},
			"": func(r *rapid.T) {
				limit := rapid.IntRange(1, 9).Draw(r, "limit")
				expected, _ := guestScores.ReadLeaderboard(ctx, 1, limit)
				leaders, leadersErr := f.ReadLeaders(ctx, 1, limit)
				standing, standingErr := f.ReadStanding(ctx, Latest, limit)
				if formatRanking(leaders) != formatRanking(expected) || formatRanking(standing.Leaders) != formatRanking(expected) {
					r.Fatalf("leaderboard is %s(%v) and contest %s(%v), expected %s", formatRanking(leaders), leadersErr, formatRanking(standing.Leaders), standingErr, formatRanking(expected))
				}
			},
		})
	})
}

func TestSwapKeepsAFinalResultAndTheNextEvent(t *testing.T) {
	f, ctx := newSwapFixture(t, scoreShards{1: 50, 2: 40, 3: 5}), t.Context()
	if _, err := f.markSealed.Submit(ctx, "", 1); err != nil {
		t.Fatal(err)
	}
	for _, swap := range []Swap{{1, 1, 3, "A"}, {2, 3, 4, "B"}} {
		if err := f.TransferScores(ctx, swap); err != nil {
			t.Fatal(err)
		}
	}
	standing, err := f.ReadStanding(ctx, 1, 3)
	if err != nil || formatRanking(standing.Leaders) != "1:50 2:40 3:5 " || standing.Leaders[0].Section != "B" || standing.GetCurrentBand(1) != 4 {
		t.Errorf("final standing is %+v, %v, expected its old ranking, led by the guest with band 4 in section B", standing, err)
	}
	if leaders, err := f.ReadLeaders(ctx, 1, 3); err != nil || formatRanking(leaders) != "4:55 2:40 " || leaders[0].Section != "B" {
		t.Errorf("leaderboard is %+v, %v, expected band 4 in section B with 55 shakes, and band 2", leaders, err)
	}
	if _, err := f.machine.StartEvent(ctx, "", control.EventRequest{}); err != nil {
		t.Fatal(err)
	}
	if leaders, err := f.ReadLeaders(ctx, 2, 1); err != nil || formatRanking(leaders) != "1:50 " {
		t.Errorf("leaderboard of the next event is %+v, %v, expected band 1", leaders, err)
	}
}

// blockingShards counts the reads of band 2, and blocks them until released is closed.
type blockingShards struct {
	scoreShards
	released  chan struct{}
	readCount atomic.Int32
}

func (s *blockingShards) ReadBands(ctx context.Context, event uint32, bandIDs []uint32) ([]totals.Band, error) {
	if slices.Contains(bandIDs, 2) {
		s.readCount.Add(1)
		<-s.released
	}
	return s.scoreShards.ReadBands(ctx, event, bandIDs)
}

func (s *blockingShards) ReadContestBands(ctx context.Context, event, _ uint32, bandIDs []uint32) ([]totals.Band, error) {
	return s.ReadBands(ctx, event, bandIDs)
}

func TestReadersShareOneReadOfSwappedBandsThatHasEveryEarlierSwap(t *testing.T) {
	for name, readRanking := range map[string]func(context.Context, *fixture, int) ([]totals.Band, error){
		"leaderboard": func(ctx context.Context, f *fixture, limit int) ([]totals.Band, error) {
			return f.ReadLeaders(ctx, dedup.FirstEvent, limit)
		},
		"contest": func(ctx context.Context, f *fixture, limit int) ([]totals.Band, error) {
			standing, err := f.ReadStanding(ctx, Latest, limit)
			return standing.Leaders, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				counts := scoreShards{1: 50, 3: 40, 5: 45}
				f, shards := newSwapFixture(t, counts), &blockingShards{scoreShards: counts, released: make(chan struct{})}
				f.shards = shards
				swapBand := func(swap Swap) {
					if err := f.TransferScores(t.Context(), swap); err != nil {
						t.Error(err)
					}
				}
				swapBand(Swap{Index: 1, OldBandID: 1, NewBandID: 2})
				var readers sync.WaitGroup
				firstCtx, cancelFirst := context.WithCancel(t.Context())
				readers.Go(func() { _, _ = readRanking(firstCtx, f, 3) })
				synctest.Wait() // The read in flight lacks the next swap.
				swapBand(Swap{Index: 2, OldBandID: 3, NewBandID: 4})
				for index := range 50 {
					readers.Go(func() {
						expected := []string{"2:50 ", "2:50 5:45 ", "2:50 5:45 4:40 "}[index%3]
						if leaders, err := readRanking(t.Context(), f, index%3+1); err != nil || formatRanking(leaders) != expected {
							t.Errorf("ranking is %swith error %v, expected %s", formatRanking(leaders), err, expected)
						}
					})
				}
				synctest.Wait()
				cancelFirst() // The others do not depend on the reader that started the reads.
				close(shards.released)
				readers.Wait()
				if readCount := shards.readCount.Load(); readCount != 2 {
					t.Errorf("51 readers made %d reads of the swapped bands, expected 2", readCount)
				}
			})
		})
	}
}
