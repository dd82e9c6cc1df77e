package plan

import "slices"

const maxSlotPassCount = 8

// proximityPenalties is the penalty for two transmissions of one group, by their distance in slots.
// A band cannot hear both in one slot, nor in adjacent slots if the gateways' clocks differ.
var proximityPenalties = [...]int{10_000, 100, 4, 1}

// slotAssigner holds the slots of each group's transmissions.
type slotAssigner [][]int

// assignSlots permutes each gateway's cells to keep every group's transmissions apart in time. Cell c
// is slot c / TransmitterCount. A transmission that still shares a slot with another is removed.
func assignSlots(cells [][]int32, groupCount int) {
	slots := make(slotAssigner, groupCount)
	for _, gatewayCells := range cells {
		for cell, group := range gatewayCells {
			slots.addSlot(group, cell/TransmitterCount)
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
		for cell, group := range gatewayCells {
			if slot := cell / TransmitterCount; slots.getPenalty(group, slot, slot) >= proximityPenalties[0] {
				slots.removeSlot(group, slot)
				gatewayCells[cell] = noGroup
			}
		}
	}
}

// improveCell makes the swap within one gateway that lowers the penalty most, if there is one.
func (s slotAssigner) improveCell(cells []int32, cell int) bool {
	group, slot := cells[cell], cell/TransmitterCount
	penalty := s.getPenalty(group, slot, slot)
	if penalty == 0 {
		return false
	}
	bestCell, bestGain := 0, 0
	for otherCell, otherGroup := range cells {
		otherSlot := otherCell / TransmitterCount
		if otherGroup == group || otherSlot == slot {
			continue
		}
		gain := penalty - s.getPenalty(group, slot, otherSlot) +
			s.getPenalty(otherGroup, otherSlot, otherSlot) - s.getPenalty(otherGroup, otherSlot, slot)
		if gain > bestGain {
			bestCell, bestGain = otherCell, gain
		}
	}
	if bestGain == 0 {
		return false
	}
	otherGroup, otherSlot := cells[bestCell], bestCell/TransmitterCount
	s.removeSlot(group, slot)
	s.addSlot(group, otherSlot)
	s.removeSlot(otherGroup, otherSlot)
	s.addSlot(otherGroup, slot)
	cells[cell], cells[bestCell] = otherGroup, group
	return true
}

// getPenalty returns the penalty of the group's transmission in oldSlot if it were in newSlot.
func (s slotAssigner) getPenalty(group int32, oldSlot, newSlot int) int {
	if group == noGroup {
		return 0
	}
	penalty := -getProximityPenalty(oldSlot, newSlot)
	for _, slot := range s[group] {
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

func (s slotAssigner) addSlot(group int32, slot int) {
	if group != noGroup {
		s[group] = append(s[group], slot)
	}
}

func (s slotAssigner) removeSlot(group int32, slot int) {
	if group != noGroup {
		index := slices.Index(s[group], slot)
		s[group] = slices.Delete(s[group], index, index+1)
	}
}
