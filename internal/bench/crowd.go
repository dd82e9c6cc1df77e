package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/radio"
)

const (
	copiesPerReport = 10
	// One band in busyBandRatio reports busyWeight times as often as the others.
	busyBandRatio = 100
	busyWeight    = 10
	sectionSize   = 500

	maxShakesPerReport = 20
	// reportsPerBoot keeps both counters of a report within their fields.
	reportsPerBoot = radio.MaxShakes / maxShakesPerReport
)

// ledgerBand is a band's key and all that it has reported.
type ledgerBand struct {
	id              uint32
	reports, shakes uint32
	// bootShakes is the part of shakes that the current boot has reported.
	bootShakes uint32
	key        radio.Key
}

// crowd generates reports and remembers what the totals must be.
type crowd struct {
	bands  []ledgerBand
	random *rand.Rand
	// observeReport, if not nil, is called with the band of each new report. Regions call it concurrently.
	observeReport func(*ledgerBand)
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func newCrowd(bandCount int, bandMasterKey radio.Key) *crowd {
	c := &crowd{random: newRandom()}
	isUsed := map[uint32]bool{0: true}
	for len(c.bands) < bandCount {
		if id := c.random.Uint32(); !isUsed[id] {
			isUsed[id] = true
			c.bands = append(c.bands, ledgerBand{id: id, key: radio.DeriveBandKey(bandMasterKey, id)})
		}
	}
	return c
}

// getPart returns one of partCount nearly equal parts of items.
func getPart[T any](items []T, index, partCount int) []T {
	return items[index*len(items)/partCount : (index+1)*len(items)/partCount]
}

// getRegion returns a generator for one part of the bands, which records its reports in the ledger of c.
func (c *crowd) getRegion(index, regionCount int) *crowd {
	return &crowd{bands: getPart(c.bands, index, regionCount), random: newRandom(), observeReport: c.observeReport}
}

func (c *crowd) sumLedger() (reports, shakes uint64) {
	for _, band := range c.bands {
		reports, shakes = reports+uint64(band.reports), shakes+uint64(band.shakes)
	}
	return reports, shakes
}

func getSectionName(bandIndex int) string { return fmt.Sprintf("S%d", bandIndex/sectionSize) }

func (c *crowd) getBindings() totals.Bindings {
	bindings := totals.Bindings{Version: 1}
	for index, band := range c.bands {
		if index%sectionSize == 0 {
			bindings.Sections = append(bindings.Sections, getSectionName(index))
		}
		bindings.Entries = append(bindings.Entries, totals.Binding{BandID: band.id, Section: int32(index / sectionSize)})
	}
	return bindings
}

// generateReports appends each of reportCount new reports to the copies of copiesPerReport adjacent gateways.
// The reports carry timestamp in their frame field, from which their acknowledgements are timed.
func (c *crowd) generateReports(reportCount int, timestamp uint32, copies [][]byte) {
	busyCount := len(c.bands) / busyBandRatio
	var buffer radio.RawReport
	for range reportCount {
		index := c.random.IntN(len(c.bands) + busyCount*(busyWeight-1))
		if index >= len(c.bands) {
			index = (index - len(c.bands)) % busyCount
		}
		band, shakes := &c.bands[index], 1+c.random.Uint32N(maxShakesPerReport)
		boot, sequence := 1+band.reports/reportsPerBoot, 1+band.reports%reportsPerBoot
		if sequence == 1 {
			band.bootShakes = 0
		}
		band.reports++
		band.bootShakes += shakes
		band.shakes += shakes
		packet := radio.AppendReport(buffer[:0], band.key, &radio.Report{
			BandID: band.id, Event: dedup.FirstEvent, BootCount: uint16(boot), Sequence: sequence, Shakes: band.bootShakes,
			Frame: timestamp, IsWorn: true, BatteryPercent: 100,
		})
		if c.observeReport != nil {
			c.observeReport(band)
		}
		for offset := range copiesPerReport {
			gateway := (index + offset) % len(copies)
			copies[gateway] = append(copies[gateway], packet...)
		}
	}
}

// countMismatches returns the number of bands and sums that differ from the ledger.
func (c *crowd) countMismatches(sums totals.Totals, bands []totals.Band) (mismatchCount int) {
	counted := make(map[uint32]totals.Band, len(bands))
	for _, band := range bands {
		counted[band.BandID] = band
	}
	expectedSections := make([]totals.SectionTotals, (len(c.bands)+sectionSize-1)/sectionSize)
	for index, band := range c.bands {
		if actual := counted[band.id]; actual.Reports != uint64(band.reports) || actual.Shakes != uint64(band.shakes) {
			mismatchCount++
		}
		delete(counted, band.id)
		section := &expectedSections[index/sectionSize]
		section.Section = getSectionName(index)
		section.Reports += uint64(band.reports)
		section.Shakes += uint64(band.shakes)
	}
	if reports, shakes := c.sumLedger(); sums.Reports != reports || sums.Shakes != shakes || !slices.Equal(sums.Sections, expectedSections) {
		mismatchCount++
	}
	return mismatchCount + len(counted)
}
