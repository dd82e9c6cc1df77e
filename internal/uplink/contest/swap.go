package contest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// maxSwapCount bounds the replicated state. Beyond it, the oldest swap is forgotten.
const maxSwapCount = 50_000

// Swap says that a guest has exchanged one band for another.
type Swap struct {
	// Index is the log index of the change of bindings.
	Index     uint64 `json:"index"`
	OldBandID uint32 `json:"old_band_id"`
	NewBandID uint32 `json:"new_band_id"`
	Section   string `json:"section"`
}

// transfer is a swap with the old band's own counts at that time. Shards count by band, so
// rankings apply the transfers when they are read.
type transfer struct {
	Swap
	Event  uint32 `json:"event"`
	Shakes uint64 `json:"shakes"`
	// Scores has an element for each of the event's contests that was not final. Any other up to LastContestID was.
	Scores        map[uint32]uint64 `json:"scores,omitempty"`
	LastContestID uint32            `json:"last_contest_id"`
}

// getShakes returns the old band's own count in the ranking of key, if t affects that ranking.
func (t *transfer) getShakes(key rankingKey) (shakes uint64, isIncluded bool) {
	if key.contestID == 0 {
		return t.Shakes, t.Event == key.event
	}
	shakes, isIncluded = t.Scores[key.contestID]
	return shakes, isIncluded
}

// transferList is the replicated state, by rising index. It is immutable.
type transferList []transfer

// add ignores a swap that it has, and the scores of contests that have become final since they were read.
func (l transferList) add(t transfer, h history) transferList {
	position, exists := slices.BinarySearchFunc(l, t.Index, func(other transfer, index uint64) int { return cmp.Compare(other.Index, index) })
	if exists {
		return l
	}
	maps.DeleteFunc(t.Scores, func(id uint32, _ uint64) bool {
		contest, err := h.find(id, t.Event)
		return err != nil || contest.IsSealed
	})
	l = slices.Concat(l[:position], transferList{t}, l[position:])
	return l[max(0, len(l)-maxSwapCount):]
}

// TransferScores gives the new band of a swap the old one's rank in the current event and in its contests that are not final.
// It may be repeated after any error; the first transfer of a swap counts.
func (s *Service) TransferScores(ctx context.Context, swap Swap) error {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return err
	}
	h, oldBandIDs := s.history.Get(), []uint32{swap.OldBandID}
	t := transfer{Swap: swap, Event: s.machine.Event.Get().Number, Scores: map[uint32]uint64{}, LastContestID: uint32(len(h))}
	bands, err := s.shards.ReadBands(ctx, t.Event, oldBandIDs)
	if err != nil {
		return err
	}
	t.Shakes = sumShakes(bands)
	for _, contest := range h.getOfEvent(t.Event) {
		if contest.IsSealed {
			continue
		}
		if bands, err = s.shards.ReadContestBands(ctx, t.Event, contest.ID, oldBandIDs); err != nil {
			return err
		}
		t.Scores[contest.ID] = sumShakes(bands)
	}
	_, err = s.addTransfer.Submit(ctx, "", t)
	return err
}

func sumShakes(bands []totals.Band) (sum uint64) {
	for _, band := range bands {
		sum += band.Shakes
	}
	return sum
}

func (s *Service) applyTransfer(l transferList, t transfer, _ control.Meta) (transferList, struct{}, error) {
	return l.add(t, s.history.Get()), struct{}{}, nil
}

// findFinalHolders returns, for each band that was swapped after the contest of key became final, the last swap of its guest.
func (l transferList) findFinalHolders(key rankingKey) map[uint32]Swap {
	holders := map[uint32]Swap{}
	for _, t := range slices.Backward(l) {
		if _, isScored := t.getShakes(key); t.Event == key.event && key.contestID <= t.LastContestID && !isScored {
			holders[t.OldBandID] = cmp.Or(holders[t.NewBandID], t.Swap)
		}
	}
	return holders
}
