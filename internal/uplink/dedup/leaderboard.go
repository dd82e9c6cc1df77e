package dedup

import (
	"cmp"
	"slices"
)

// trackedLeaderCount is the length of leaderboard that is read without visiting every band.
const trackedLeaderCount = 128

// leaderboard keeps a superset of the trackedLeaderCount best bands. Shake totals only rise,
// so a band outside the set can enter the top only at the moment at which its own total rises.
type leaderboard struct {
	// candidates holds the indexes of the bands with isLeaderCandidate set, in no order.
	candidates []int32
	// threshold is a rank that at least trackedLeaderCount candidates have reached, or zero.
	threshold rank
}

// rank orders bands by descending shakes, then by ascending ID.
type rank struct {
	shakes uint64
	bandID uint32
	index  int32
}

func compareRanks(a, b rank) int {
	if a.shakes != b.shakes {
		return cmp.Compare(b.shakes, a.shakes)
	}
	return cmp.Compare(a.bandID, b.bandID)
}

// CompareBands orders bands as a leaderboard does: by descending shakes, then by ascending ID.
func CompareBands(a, b Band) int {
	return compareRanks(rank{shakes: a.Shakes, bandID: a.BandID}, rank{shakes: b.Shakes, bandID: b.BandID})
}

func getRank(bands []bandState, index int32) rank {
	return rank{bands[index].shakes, bands[index].id, index}
}

// update must be called after the shakes of bands[index] rose.
func (l *leaderboard) update(bands []bandState, index int32) {
	if band := &bands[index]; band.isLeaderCandidate || band.shakes < l.threshold.shakes {
		return
	}
	if compareRanks(getRank(bands, index), l.threshold) > 0 {
		return
	}
	bands[index].isLeaderCandidate = true
	if l.candidates = append(l.candidates, index); len(l.candidates) < 2*trackedLeaderCount {
		return
	}
	ranks := l.getTop(bands, trackedLeaderCount)
	for _, index := range l.candidates {
		bands[index].isLeaderCandidate = false
	}
	l.candidates = l.candidates[:0]
	for _, rank := range ranks {
		bands[rank.index].isLeaderCandidate = true
		l.candidates = append(l.candidates, rank.index)
	}
	l.threshold = ranks[len(ranks)-1]
}

// getTop returns up to limit bands that have shaken, best first.
func (l *leaderboard) getTop(bands []bandState, limit int) []rank {
	ranks := make([]rank, 0, len(l.candidates))
	if limit <= trackedLeaderCount {
		for _, index := range l.candidates {
			ranks = append(ranks, getRank(bands, index))
		}
	} else {
		for index := range bands {
			if bands[index].shakes > 0 {
				ranks = append(ranks, getRank(bands, int32(index)))
			}
		}
	}
	slices.SortFunc(ranks, compareRanks)
	return ranks[:min(limit, len(ranks))]
}
