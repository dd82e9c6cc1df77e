package check

// Outcome is the final verdict on one copy of a report, as tapped on its gateway's link.
type Outcome uint8

// The outcomes of a copy.
const (
	Acknowledged Outcome = iota
	Refused
	Dropped
)

// reportID is the part of a report that the ledger needs.
type reportID struct{ event, boot, sequence, shakes uint32 }

// getKey orders a band's reports.
func (r reportID) getKey() uint64 { return uint64(r.boot)<<32 | uint64(r.sequence) }

// bandCounts is the simulator's own record of one band.
type bandCounts struct {
	heardReports, ackedReports, heardShakes, ackedShakes int64
	// exemptReports were heard only by gateways under a fault, so the hub need not count them.
	exemptReports int64
}

type bootRecord struct {
	event, boot uint32
	bandCounts
}

// bandLedger records what gateways heard from one band and what the hub acknowledged.
type bandLedger struct {
	heard, acknowledged keySet
	boots               []bootRecord
}

func (l *bandLedger) getBoot(report reportID) *bootRecord {
	for index := len(l.boots) - 1; index >= 0; index-- {
		if record := &l.boots[index]; record.boot == report.boot && record.event == report.event {
			return record
		}
	}
	l.boots = append(l.boots, bootRecord{event: report.event, boot: report.boot})
	return &l.boots[len(l.boots)-1]
}

// addHeard records that a gateway heard report, and reports whether it is the first to.
func (l *bandLedger) addHeard(report reportID, isExempt bool) bool {
	if !l.heard.add(report.getKey()) {
		return false
	}
	record := l.getBoot(report)
	record.heardReports++
	record.heardShakes = max(record.heardShakes, int64(report.shakes))
	if isExempt {
		record.exemptReports++
	}
	return true
}

func (l *bandLedger) addAcknowledged(report reportID) {
	if l.acknowledged.add(report.getKey()) {
		record := l.getBoot(report)
		record.ackedReports++
		record.ackedShakes = max(record.ackedShakes, int64(report.shakes))
	}
}

// sumEvent adds up the boots that belong to event. Shakes are cumulative within a boot.
func (l *bandLedger) sumEvent(event uint32) (sum bandCounts) {
	for _, record := range l.boots {
		if record.event == event {
			sum.heardReports += record.heardReports
			sum.ackedReports += record.ackedReports
			sum.heardShakes += record.heardShakes
			sum.ackedShakes += record.ackedShakes
			sum.exemptReports += record.exemptReports
		}
	}
	return sum
}

// checkBand compares the hub's counts of a band with the ledger. The hub must count everything that
// it acknowledged, and may count a report whose acknowledgement was lost, but nothing that was never heard.
func checkBand(tally *Tally, bandID uint32, ledger bandCounts, reports, shakes int64) {
	tally.expect(
		ledger.ackedReports <= reports && reports <= ledger.heardReports && ledger.ackedShakes <= shakes && shakes <= ledger.heardShakes,
		"band %d: hub counts %d reports and %d shakes; acknowledged %d and %d; heard %d and %d",
		bandID, reports, shakes, ledger.ackedReports, ledger.ackedShakes, ledger.heardReports, ledger.heardShakes)
}

// copyCounts accounts for the copies of one gateway.
type copyCounts struct{ Heard, Acknowledged, Refused, Dropped int64 }

func (c *copyCounts) addOutcome(outcome Outcome) {
	switch outcome {
	case Acknowledged:
		c.Acknowledged++
	case Refused:
		c.Refused++
	case Dropped:
		c.Dropped++
	}
}

func (c *copyCounts) add(other copyCounts) {
	c.Heard += other.Heard
	c.Acknowledged += other.Acknowledged
	c.Refused += other.Refused
	c.Dropped += other.Dropped
}

func (c copyCounts) countUnresolved() int64 { return c.Heard - c.Acknowledged - c.Refused - c.Dropped }
