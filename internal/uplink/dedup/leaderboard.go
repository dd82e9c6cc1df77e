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
	best := topRanks{limit: limit}
	if limit <= trackedLeaderCount {
		for _, index := range l.candidates {
			best.add(getRank(bands, index))
		}
		return best.getSorted()
	}
	for index := range bands {
		if best.mayInclude(bands[index].shakes) {
			best.add(getRank(bands, int32(index)))
		}
	}
	return best.getSorted()
}

// topRanks selects the best limit ranks of a scan. It sorts only a few times limit of them.
type topRanks struct {
	limit int
	ranks []rank
	// minShakes is what at least limit ranks have reached.
	minShakes uint64
}

func (t *topRanks) mayInclude(shakes uint64) bool { return shakes > 0 && shakes >= t.minShakes }

func (t *topRanks) add(added rank) {
	if t.limit <= 0 {
		return
	}
	if t.ranks = append(t.ranks, added); len(t.ranks)/2 >= t.limit {
		t.ranks = t.getSorted()
		t.minShakes = t.ranks[t.limit-1].shakes
	}
}

func (t *topRanks) getSorted() []rank {
	slices.SortFunc(t.ranks, compareRanks)
	return t.ranks[:min(max(t.limit, 0), len(t.ranks))]
}
