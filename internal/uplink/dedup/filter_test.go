package dedup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/radio"
)

// leader is a filter in front of a state, with an instant log.
type leader struct {
	t      testing.TB
	filter *Filter
	state  *State
}

func newLeader(t testing.TB) *leader { return &leader{t, NewFilter(0, 1, testMasterKey), NewState()} }

func (l *leader) admit(copies []byte) *Ticket {
	ticket := &Ticket{}
	l.filter.Admit(copies, ticket)
	return ticket
}

// commit returns the number of reports that reached the log.
func (l *leader) commit() int {
	if !l.filter.HasEntry() {
		return 0
	}
	return l.apply(l.filter.TakeEntry(FirstEvent))
}

func (l *leader) apply(entry []byte) int {
	verdicts, err := l.state.Apply(entry)
	if err != nil {
		l.t.Fatal(err)
	}
	l.filter.Resolve(verdicts)
	return len(verdicts)
}

// expectVerdicts with no verdicts expects the ticket to be incomplete.
func (l *leader) expectVerdicts(ticket *Ticket, expected ...Verdict) {
	l.t.Helper()
	if actual, _ := l.filter.Complete(nil, ticket); !slices.Equal(actual, expected) {
		l.t.Errorf("verdicts are %v, expected %v", actual, expected)
	}
}

func TestDuplicateWaitsForTheFirstCopy(t *testing.T) {
	l, report := newLeader(t), encodeReports(newReport(7, 1, 1, 5))
	first := l.admit(report)
	entry := l.filter.TakeEntry(FirstEvent)
	duplicate := l.admit(report)
	mixed := l.admit(slices.Concat(report, encodeReports(newReport(8, 1, 1, 1))))
	l.expectVerdicts(duplicate)
	if l.filter.HasEntry() {
		t.Error("filter offers a second entry before the first is resolved")
	}
	l.apply(entry)
	l.expectVerdicts(first, VerdictAcknowledged)
	l.expectVerdicts(duplicate, VerdictAcknowledged)
	l.expectVerdicts(mixed)
	if loggedCount := l.commit(); loggedCount != 1 {
		t.Errorf("second entry has %d reports, expected 1", loggedCount)
	}
	l.expectVerdicts(mixed, VerdictAcknowledged, VerdictAcknowledged)
	l.expectVerdicts(l.admit(report), VerdictAcknowledged)
}

// The failure of nats-server's pull request 6415: an ID stays marked although its message was never stored.
func TestLostEntryDoesNotBlockTheRetry(t *testing.T) {
	l, report := newLeader(t), encodeReports(newReport(7, 1, 1, 5))
	first, duplicate := l.admit(report), l.admit(report)
	l.filter.TakeEntry(FirstEvent)
	l.filter.Resolve(nil)
	l.expectVerdicts(first, VerdictRetryLater)
	l.expectVerdicts(duplicate, VerdictRetryLater)
	retry := l.admit(report)
	l.expectVerdicts(retry)
	l.commit()
	l.expectVerdicts(retry, VerdictAcknowledged)
	if shakes := l.state.GetSummary(FirstEvent).Counts.Shakes; shakes != 5 {
		t.Errorf("state has %d shakes, expected 5", shakes)
	}
}

func TestDuplicatesInheritARefusal(t *testing.T) {
	l := newLeader(t)
	ticket := l.admit(encodeReports(newReport(7, 1, 1000, 9), newReport(7, 1, 1, 5), newReport(7, 1, 1, 5)))
	l.commit()
	l.expectVerdicts(ticket, VerdictAcknowledged, VerdictBelowWindow, VerdictBelowWindow)
}

func TestAlteredCopyOfACountedReportIsRefused(t *testing.T) {
	l, report := newLeader(t), encodeReports(newReport(7, 1, 1, 5))
	l.expectVerdicts(l.admit(make([]byte, radio.ReportSize)), VerdictBadMAC)
	l.admit(report)
	l.commit()
	for bit := range 8 * radio.ReportSize {
		altered := slices.Clone(report)
		altered[bit/8] ^= 1 << (bit % 8)
		l.expectVerdicts(l.admit(altered), VerdictBadMAC)
	}
	if l.filter.HasEntry() {
		t.Error("an altered report reached the log")
	}
}

func TestBandOfAnotherShardIsRefused(t *testing.T) {
	l := &leader{t, NewFilter(1-GetShard(7, 2), 2, testMasterKey), NewState()}
	l.expectVerdicts(l.admit(encodeReports(newReport(7, 1, 1, 5))), VerdictWrongShard)
}

func TestLoopingReportIsLoggedOnce(t *testing.T) {
	l := newLeader(t)
	ticket := l.admit(slices.Repeat(encodeReports(newReport(7, 1, 1, 5)), 100_000))
	if loggedCount := l.commit(); loggedCount != 1 {
		t.Errorf("log has %d reports, expected 1", loggedCount)
	}
	l.expectVerdicts(ticket, make([]Verdict, 100_000)...)
}

func TestFullFilterAsksForRetryAndForgottenCopiesCountOnce(t *testing.T) {
	const reportCount = 3 * MaxPendingCount // More than the ring holds.
	l := newLeader(t)
	var copies []byte
	for bandID := range uint32(reportCount) {
		copies = append(copies, encodeReports(newReport(bandID, 1, 1, 2))...)
	}
	for range 2 {
		for remaining := copies; len(remaining) > 0; {
			ticket := l.admit(remaining)
			loggedCount := l.commit()
			verdicts, _ := l.filter.Complete(nil, ticket)
			var retried []byte
			for index, verdict := range verdicts {
				if verdict == VerdictRetryLater {
					retried = append(retried, remaining[index*radio.ReportSize:][:radio.ReportSize]...)
				} else if verdict != VerdictAcknowledged {
					t.Fatalf("copy %d has verdict %v", index, verdict)
				}
			}
			if loggedCount > MaxPendingCount || len(retried) == len(remaining) {
				t.Fatalf("entry has %d reports, and %d of %d bytes are retried", loggedCount, len(retried), len(remaining))
			}
			remaining = retried
		}
		if counts := l.state.GetSummary(FirstEvent).Counts; counts.Reports != reportCount || counts.Shakes != 2*reportCount {
			t.Fatalf("counts are %+v, expected %d reports", counts, reportCount)
		}
	}
}

func TestAdmitDoesNotAllocate(t *testing.T) {
	l, copies := newLeader(t), encodeReports(newReport(7, 1, 1, 5), newReport(8, 1, 1, 5))
	ticket := l.admit(copies)
	if count := testing.AllocsPerRun(10, func() { l.filter.Admit(copies, ticket) }); count > 0 {
		t.Errorf("Admit makes %v allocations", count)
	}
}

// reportSource generates the reports of 62,000 bands, of which 1% are ten times busier.
type reportSource struct {
	random    *rand.Rand
	sequences [62_000]uint32
}

func (s *reportSource) generateReports(count int) (reports []radio.Report) {
	for range count {
		index := s.random.IntN(len(s.sequences) * 109 / 100)
		if index >= len(s.sequences) {
			index %= len(s.sequences) / 100
		}
		s.sequences[index]++
		reports = append(reports, newReport(uint32(index)*2654435761, 1, s.sequences[index], 3*s.sequences[index]))
	}
	return reports
}

func BenchmarkFilter(b *testing.B) {
	const reportCount, copiesPerReport = 1333, 10
	source, filter := &reportSource{random: rand.New(rand.NewPCG(1, 1))}, NewFilter(0, 1, testMasterKey)
	rounds := make([][]byte, 2*ringSize/reportCount) // The filter has forgotten a round when it comes again.
	for index := range rounds {
		rounds[index] = encodeReports(source.generateReports(reportCount)...)
	}
	var tickets [copiesPerReport]Ticket
	verdicts := make([]Verdict, reportCount)
	b.ReportAllocs()
	for round := 0; b.Loop(); round++ {
		for index := range tickets {
			filter.Admit(rounds[round%len(rounds)], &tickets[index])
		}
		filter.TakeEntry(FirstEvent)
		filter.Resolve(verdicts)
		for index := range tickets {
			filter.Complete(verdicts[:0], &tickets[index])
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*reportCount*copiesPerReport), "ns/copy")
}

func BenchmarkApply(b *testing.B) {
	const reportCount = 8000
	source, state := &reportSource{random: rand.New(rand.NewPCG(1, 1))}, NewState()
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		entry := encodeEntry(FirstEvent, source.generateReports(reportCount)...)
		b.StartTimer()
		if _, err := state.Apply(entry); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*reportCount), "ns/report")
}
