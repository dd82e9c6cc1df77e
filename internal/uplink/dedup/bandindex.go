package dedup

import "math/bits"

// bandIndex maps band IDs to indexes by open addressing. Unlike a Go map, it lets
// a caller start loading the memory for many lookups at once. It never deletes.
type bandIndex struct {
	// slots has a power of two as its length, and is at most half full.
	slots []indexSlot
	count int
}

type indexSlot struct {
	bandID uint32
	// ordinal is the band's index plus one, or 0 in an empty slot.
	ordinal int32
}

const minIndexSize = 16

// getHomeSlot is Fibonacci hashing. It is independent of GetShard, whose results all bands of a shard share.
// Only authentic reports add IDs, so nobody without a key can choose collisions.
func (x *bandIndex) getHomeSlot(bandID uint32) int {
	position, _ := bits.Mul64(uint64(bandID)*0x9e3779b97f4a7c15, uint64(len(x.slots)))
	return int(position)
}

// findSlot returns the slot of bandID, or the empty one in which it belongs.
func (x *bandIndex) findSlot(bandID uint32) *indexSlot {
	for position := x.getHomeSlot(bandID); ; position = (position + 1) & (len(x.slots) - 1) {
		if slot := &x.slots[position]; slot.bandID == bandID || slot.ordinal == 0 {
			return slot
		}
	}
}

func (x *bandIndex) find(bandID uint32) (index int32, exists bool) {
	if x.count == 0 {
		return 0, false
	}
	ordinal := x.findSlot(bandID).ordinal
	return ordinal - 1, ordinal != 0
}

func (x *bandIndex) add(bandID uint32, index int32) {
	if x.count++; 2*x.count > len(x.slots) {
		previous := x.slots
		x.slots = make([]indexSlot, max(2*len(previous), minIndexSize))
		for _, slot := range previous {
			if slot.ordinal != 0 {
				*x.findSlot(slot.bandID) = slot
			}
		}
	}
	*x.findSlot(bandID) = indexSlot{bandID, index + 1}
}
