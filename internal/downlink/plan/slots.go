package plan

import "slices"

const maxSlotPassCount = 8

// proximityPenalties is the penalty for two transmissions of one tile, by their distance in slots.
// A band cannot hear both in one slot, nor in adjacent slots if the gateways' clocks differ.
var proximityPenalties = [...]int{10_000, 100, 4, 1}

// slotAssigner holds the slots of each tile's transmissions.
type slotAssigner [][]int

// assignSlots permutes each gateway's cells to keep every tile's transmissions apart in time. Cell c
// is slot c / TransmitterCount. A transmission that still shares a slot with another is removed.
func assignSlots(cells [][]int32, tileCount int) {
	slots := make(slotAssigner, tileCount)
	for _, gatewayCells := range cells {
		for cell, tile := range gatewayCells {
			slots.addSlot(tile, cell/TransmitterCount)
		}
	}
	for pass, isImproved := 0, true; pass < maxSlotPassCount && isImproved; pass++ {
		isImproved = false
		for _, gatewayCells := range cells {
			for cell := range gatewayCells {
				isImproved = slots.improveCell(gatewayCells, cell) || isImproved
			}
		}
	}
	for _, gatewayCells := range cells {
		for cell, tile := range gatewayCells {
			if slot := cell / TransmitterCount; slots.getPenalty(tile, slot, slot) >= proximityPenalties[0] {
				slots.removeSlot(tile, slot)
				gatewayCells[cell] = noTile
			}
		}
	}
}

// improveCell makes the swap within one gateway that lowers the penalty most, if there is one.
func (s slotAssigner) improveCell(cells []int32, cell int) bool {
	tile, slot := cells[cell], cell/TransmitterCount
	penalty := s.getPenalty(tile, slot, slot)
	if penalty == 0 {
		return false
	}
	bestCell, bestGain := 0, 0
	for otherCell, otherTile := range cells {
		otherSlot := otherCell / TransmitterCount
		if otherTile == tile || otherSlot == slot {
			continue
		}
		gain := penalty - s.getPenalty(tile, slot, otherSlot) +
			s.getPenalty(otherTile, otherSlot, otherSlot) - s.getPenalty(otherTile, otherSlot, slot)
		if gain > bestGain {
			bestCell, bestGain = otherCell, gain
		}
	}
	if bestGain == 0 {
		return false
	}
	otherTile, otherSlot := cells[bestCell], bestCell/TransmitterCount
	s.removeSlot(tile, slot)
	s.addSlot(tile, otherSlot)
	s.removeSlot(otherTile, otherSlot)
	s.addSlot(otherTile, slot)
	cells[cell], cells[bestCell] = otherTile, tile
	return true
}

// getPenalty returns the penalty of the tile's transmission in oldSlot if it were in newSlot.
func (s slotAssigner) getPenalty(tile int32, oldSlot, newSlot int) int {
	if tile == noTile {
		return 0
	}
	penalty := -getProximityPenalty(oldSlot, newSlot)
	for _, slot := range s[tile] {
		penalty += getProximityPenalty(slot, newSlot)
	}
	return penalty
}

func getProximityPenalty(slot, otherSlot int) int {
	if distance := max(slot-otherSlot, otherSlot-slot); distance < len(proximityPenalties) {
		return proximityPenalties[distance]
	}
	return 0
}

func (s slotAssigner) addSlot(tile int32, slot int) {
	if tile != noTile {
		s[tile] = append(s[tile], slot)
	}
}

func (s slotAssigner) removeSlot(tile int32, slot int) {
	if tile != noTile {
		index := slices.Index(s[tile], slot)
		s[tile] = slices.Delete(s[tile], index, index+1)
	}
}
