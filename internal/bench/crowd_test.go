package bench

import (
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

func TestVerificationNoticesEveryKindOfDifference(t *testing.T) {
	crowd := newCrowd(10, radio.Key{1})
	copies := make([][]byte, 40)
	crowd.generateReports(100, 0, copies)
	if size := len(slices.Concat(copies...)); size != 100*copiesPerReport*radio.ReportSize {
		t.Fatalf("gateways heard %d bytes", size)
	}
	_, shakes := crowd.sumLedger()
	for name, corrupt := range map[string]func(*totals.Totals, *[]totals.Band){
		"":             func(*totals.Totals, *[]totals.Band) {},
		"total":        func(sums *totals.Totals, _ *[]totals.Band) { sums.Shakes++ },
		"section":      func(sums *totals.Totals, _ *[]totals.Band) { sums.Sections[0].Reports-- },
		"band":         func(_ *totals.Totals, bands *[]totals.Band) { (*bands)[0].Reports++ },
		"unknown band": func(_ *totals.Totals, bands *[]totals.Band) { *bands = append(*bands, totals.Band{}) },
	} {
		sums := totals.Totals{
			Counts:   dedup.Counts{Shakes: shakes, Reports: 100},
			Sections: []totals.SectionTotals{{Section: getSectionName(0), Shakes: shakes, Reports: 100}},
		}
		var bands []totals.Band
		for _, band := range crowd.bands {
			bands = append(bands, totals.Band{BandID: band.id, Shakes: uint64(band.shakes), Reports: uint64(band.reports)})
		}
		corrupt(&sums, &bands)
		if count := crowd.countMismatches(sums, bands); (count > 0) != (name != "") {
			t.Errorf("case %q has %d mismatches", name, count)
		}
	}
}
