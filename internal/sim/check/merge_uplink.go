package check

import (
	"maps"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	minCountedShare = 0.999
	// maxCountedReportRate is the rate for each band up to which minCountedShare is required:
	// five times the arena's, where 99% of the bands report every 3.1 s and 1% every 0.3 s.
	maxCountedReportRate = 5 * (0.99/3.1 + 0.01/0.3)
)

func (r *run) summarizeUplink(s *Summary) {
	lag := newLagResult()
	reports := make([]int64, len(s.Seconds))
	var copyCount, reportCount, dueCount, uncountedCount int64
	for _, region := range r.regions {
		dueCount, uncountedCount = dueCount+region.DueReports, uncountedCount+region.UncountedReports
		for index, count := range region.AnsweredCopies {
			s.Seconds[index].Copies += count
			copyCount += count
		}
		for index, count := range region.HeardReports {
			reports[index] += count
			reportCount += count
		}
		for index, samples := range region.Lag.Seconds {
			lag.addSecond(index, samples)
		}
		for bucket, count := range region.Lag.Histogram {
			lag.Histogram[bucket] += count
		}
	}
	s.Uplink.CopiesPerSecond = float64(copyCount) / r.observer.Scenario.Duration.Seconds()
	s.Uplink.CopiesPerReport = float64(copyCount) / float64(max(reportCount, 1))
	s.Uplink.CountedShare = getShare(dueCount-uncountedCount, dueCount)
	r.checkLag(s, lag)
	if !r.faults.hasOverlap(0, world.Never) && r.isRateCountable(reports) {
		s.Promises[TotalsLag].expect(s.Uplink.CountedShare >= minCountedShare, "%d of %d reports that a healthy gateway heard were not counted", uncountedCount, dueCount)
	}
}

// isRateCountable reports whether no three seconds of the show exceeded maxCountedReportRate by more than
// the 5% by which a simulated rate varies. A rejoin burst is shorter, and so exempts nothing.
func (r *run) isRateCountable(reports []int64) bool {
	limit := int64(1.05 * maxCountedReportRate * float64(r.observer.Scenario.Venue.BandCount))
	for index := 2; index < len(reports); index++ {
		if reports[index]+reports[index-1]+reports[index-2] > 3*limit {
			return false
		}
	}
	return true
}

func (r *run) checkLag(s *Summary, lag lagResult) {
	tally := s.Promises[TotalsLag]
	var sampleCount int64
	for _, index := range slices.Sorted(maps.Keys(lag.Seconds)) {
		samples := lag.Seconds[index]
		sampleCount += samples.Count
		s.Seconds[index].LagMaxMS = toMilliseconds(samples.Max)
		s.Uplink.LagMaxMS = max(s.Uplink.LagMaxMS, toMilliseconds(samples.Max))
		if r.faults.hasOverlap(index*second, (index+1)*second+lagLimit) {
			continue
		}
		tally.Checked += samples.Count
		if samples.LateCount > 0 {
			tally.addViolation("%d reports heard in second %d took up to %v to appear", samples.LateCount, index, time.Duration(samples.Max))
			tally.Violations += samples.LateCount - 1
		}
	}
	var cumulative int64
	for _, bucket := range slices.Sorted(maps.Keys(lag.Histogram)) {
		value := min(toMilliseconds(bucket*lagBucketWidth), s.Uplink.LagMaxMS)
		if cumulative*2 < sampleCount {
			s.Uplink.LagP50MS = value
		}
		if cumulative*100 < sampleCount*99 {
			s.Uplink.LagP99MS = value
		}
		cumulative += lag.Histogram[bucket]
	}
}

// checkSections compares the hub's section totals with the ledgers.
func (r *run) checkSections(tally *Tally) {
	ledgers := map[string]*sectionLedger{}
	for name := range r.observer.FinalTotals.Sections {
		ledgers[name] = &sectionLedger{}
	}
	for _, region := range r.regions {
		for index, series := range region.Frames.Sections {
			if ledgers[series.Name] == nil {
				ledgers[series.Name] = &sectionLedger{}
			}
			ledgers[series.Name].add(region.SectionLedgers[index])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(ledgers)) {
		ledger, counted := ledgers[name], r.observer.FinalTotals.Sections[name]
		tally.expect(ledger.AckedReports <= counted[0] && counted[0] <= ledger.HeardReports && ledger.AckedShakes <= counted[1] && counted[1] <= ledger.HeardShakes,
			"section %q: hub counts %d reports and %d shakes; ledger has %+v", name, counted[0], counted[1], *ledger)
	}
}

// checkDropAccounting checks that every copy has an outcome and that the totals count the drops and refusals.
// A gateway that was killed may have lost copies and recent counts, which lived in its memory.
func (r *run) checkDropAccounting(s *Summary) {
	tally := s.Promises[DropAccounting]
	gateways := make([]copyCounts, r.observer.Scenario.Venue.GatewayCount)
	for _, region := range r.regions {
		for index, counts := range region.Gateways {
			gateways[index].add(*counts)
		}
	}
	var surviving, all copyCounts
	for index, counts := range gateways {
		name := config.NewName(config.RoleGateway, index)
		all.add(counts)
		if !r.faults.wasKilled(name) {
			surviving.add(counts)
			tally.expect(counts.countUnresolved() == 0, "%s: copies do not add up: %+v", name, counts)
		}
	}
	final, unresolved := r.observer.FinalTotals, max(0, all.countUnresolved())
	s.Uplink.DroppedCopies, s.Uplink.RefusedCopies = all.Dropped, all.Refused
	tally.expect(surviving.Dropped <= final.Dropped && final.Dropped <= all.Dropped+unresolved, "totals count %d dropped copies, but gateways dropped %d", final.Dropped, all.Dropped)
	tally.expect(surviving.Refused <= final.Refused && final.Refused <= all.Refused+unresolved, "totals count %d refused copies, but %d were refused", final.Refused, all.Refused)
}
