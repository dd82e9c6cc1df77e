package feed

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/radio"
)

const (
	// AnyTile is the location of a band that could be anywhere in the venue.
	AnyTile = -1

	// The newest recentCount assignments get up to maxRecentPerPacket entries in each packet, so that
	// a band that was just scanned at a gate does not wait behind a bulk import.
	recentCount        = 64
	maxRecentPerPacket = 6
)

// AddressBook holds the address assignments that bands have not confirmed, by the tile in which each
// band is expected. It is immutable.
//
// In each of its address slots a gateway sends a random selection from the tiles that it serves.
// That needs no state, and the selection narrows as bands confirm.
type AddressBook struct {
	// byTile has one more element than there are tiles: the first is for AnyTile.
	byTile [][]radio.Assignment
	recent []locatedAssignment
}

type locatedAssignment struct {
	radio.Assignment
	tile int
}

// NewAddressBook indexes pending, which yields each assignment with its band's tile or AnyTile, newest first.
func NewAddressBook(pending iter.Seq2[radio.Assignment, int]) *AddressBook {
	book, index := &AddressBook{}, 0
	for assignment, tile := range pending {
		for len(book.byTile) <= tile+1 {
			book.byTile = append(book.byTile, nil)
		}
		book.byTile[tile+1] = append(book.byTile[tile+1], assignment)
		if index++; index <= recentCount {
			book.recent = append(book.recent, locatedAssignment{assignment, tile})
		} else if index == recentCount+1 { // Those that came in one import with this one are not special.
			book.recent = slices.DeleteFunc(book.recent, func(a locatedAssignment) bool { return a.Address.Version == assignment.Address.Version })
		}
	}
	return book
}

// listServedTiles returns AnyTile and the tiles for which a gateway transmits, in ascending order.
func listServedTiles(schedule *plan.Schedule) []int {
	tiles := []int{AnyTile}
	for _, assignment := range schedule.Assignments {
		for position := range int(assignment.GroupSize) {
			tiles = append(tiles, int(assignment.FirstTile)+position)
		}
	}
	slices.Sort(tiles)
	return slices.Compact(tiles)
}

// appendSelection appends up to radio.MaxAssignments distinct assignments for tiles, to an empty dst.
func (b *AddressBook) appendSelection(dst []radio.Assignment, tiles []int, random *rand.Rand) []radio.Assignment {
	for _, recent := range b.recent {
		if _, isServed := slices.BinarySearch(tiles, recent.tile); isServed && len(dst) < maxRecentPerPacket {
			dst = append(dst, recent.Assignment)
		}
	}
	recentSelection, totalCount := dst, 0
	for _, tile := range tiles {
		totalCount += len(b.getAssignments(tile))
	}
	// The rest is a run that starts at a random point of the tiles' concatenated lists, and wraps around.
	skipCount, remainingCount := random.IntN(max(1, totalCount)), totalCount
	for index := 0; remainingCount > 0 && len(dst) < radio.MaxAssignments; index++ {
		assignments := b.getAssignments(tiles[index%len(tiles)])
		skipped := min(skipCount, len(assignments))
		skipCount -= skipped
		for _, assignment := range assignments[skipped:] {
			if remainingCount == 0 || len(dst) == radio.MaxAssignments {
				break
			}
			if remainingCount--; !slices.Contains(recentSelection, assignment) {
				dst = append(dst, assignment)
			}
		}
	}
	return dst
}

func (b *AddressBook) getAssignments(tile int) []radio.Assignment {
	if tile+1 >= len(b.byTile) {
		return nil
	}
	return b.byTile[tile+1]
}

// appendAddresses appends the address packet of one gateway's frame, if the frame has one of its
// turns and any band that it serves lacks an address.
func (e *Encoder) appendAddresses(dst []byte, gateway int, frame uint32, book *AddressBook, buffers *encodeBuffers) []byte {
	schedule := &e.plan.Schedules[gateway]
	slot, hasTurn := e.plan.Grid.FindAddressSlot(frame, schedule.Turns)
	if !hasTurn || book == nil || len(book.byTile) == 0 {
		return dst
	}
	random := rand.New(rand.NewPCG(uint64(frame), uint64(gateway)))
	selection := book.appendSelection(make([]radio.Assignment, 0, radio.MaxAssignments), listServedTiles(schedule), random)
	if len(selection) == 0 {
		return dst
	}
	return AppendPacket(dst, Packet{Offset: e.plan.Grid.GetSlotOffset(slot), Data: radio.AppendAssignments(buffers.packet[:0], e.key, selection)})
}
