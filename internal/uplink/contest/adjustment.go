package contest

import "github.com/serinth-live/serinth/internal/uplink/totals"

// adjustment turns a band's own count into its guest's score.
type adjustment struct {
	// transferredShakes is the part of the band's own count that went to other bands, and receivedShakes what came from them.
	transferredShakes, receivedShakes uint64
	// section stands in until the band has reported.
	section string
}

// adjustments has an element for each band of a swap.
type adjustments map[uint32]adjustment

// getAdjustments replays the transfers that affect the ranking of key.
func (l transferList) getAdjustments(key rankingKey) adjustments {
	a := adjustments{}
	for _, t := range l {
		if shakes, isIncluded := t.getShakes(key); isIncluded {
			from, to := a[t.OldBandID], a[t.NewBandID]
			shakes = max(shakes, from.transferredShakes)
			a[t.NewBandID] = adjustment{to.transferredShakes, to.receivedShakes + from.receivedShakes + shakes - from.transferredShakes, t.Section}
			a[t.OldBandID] = adjustment{shakes, 0, totals.UnboundSection}
		}
	}
	return a
}

// adjustBands returns the bands of a that have a score. reported holds those that have reported.
func (a adjustments) adjustBands(reported []totals.Band) []totals.Band {
	adjusted, reportedIndexes := make([]totals.Band, 0, len(a)), make(map[uint32]int, len(reported))
	for index, band := range reported {
		reportedIndexes[band.BandID] = index
	}
	for bandID, change := range a {
		band := totals.Band{BandID: bandID, Section: change.section}
		if index, hasReported := reportedIndexes[bandID]; hasReported {
			band = reported[index]
		}
		if band.Shakes = band.Shakes - min(band.Shakes, change.transferredShakes) + change.receivedShakes; band.Shakes > 0 {
			adjusted = append(adjusted, band)
		}
	}
	return adjusted
}
