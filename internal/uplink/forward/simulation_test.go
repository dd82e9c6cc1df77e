package forward

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

// The simulation joins the uplink's cores: routers, filters and one shard's state. Its log keeps Raft's
// contract and no more: an entry of a deposed leader may or may not be applied, and that leader may never learn which.
const (
	simulatedSeedCount = 1000
	simulatedStepCount = 300
	simulatedNodeCount = 3
	simulatedBandCount = 4
)

var simulatedKey = radio.Key{9}

type waitingBatch struct {
	gateway *router
	link    *link
	batchID uint32
	ticket  *dedup.Ticket
}

type simulatedAggregator struct {
	filter *dedup.Filter
	// term is the last in which the aggregator has led. It believes that it still does.
	term    uint64
	entry   []byte
	waiting []waitingBatch
}

type simulation struct {
	t                   *testing.T
	seed                uint64
	random              *rand.Rand
	now                 time.Duration
	term                uint64
	state               *dedup.State
	gateways            [simulatedNodeCount]*router
	aggregators         [simulatedNodeCount]simulatedAggregator
	bands               [simulatedBandCount]radio.Report
	sent                [][]byte
	acknowledged, heard ledger
}

func (s *simulation) fail(format string, args ...any) {
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

// Observe checks each acknowledgement at the instant at which a gateway gets it.
func (s *simulation) Observe(outcome Outcome, reports []byte) {
	for raw := range slices.Chunk(reports, radio.ReportSize) {
		if report := (*radio.RawReport)(raw).Decode(); outcome == Acknowledged {
			s.acknowledged.addReport(report)
		} else if outcome == Heard {
			s.heard.addReport(report)
		}
	}
	if outcome == Acknowledged {
		s.checkTotals()
	}
}

// ledger sums distinct reports, and forgets none.
type ledger struct {
	counts     dedup.Counts
	isCounted  map[[3]uint32]bool
	bootShakes map[[2]uint32]uint32
}

func newLedger() ledger {
	return ledger{isCounted: map[[3]uint32]bool{}, bootShakes: map[[2]uint32]uint32{}}
}

func (l *ledger) addReport(report radio.Report) {
	boot := [2]uint32{report.BandID, uint32(report.BootCount)}
	if identity := [3]uint32{boot[0], boot[1], report.Sequence}; !l.isCounted[identity] {
		l.isCounted[identity] = true
		l.counts.Reports++
		l.counts.Shakes += uint64(max(l.bootShakes[boot], report.Shakes) - l.bootShakes[boot])
		l.bootShakes[boot] = max(l.bootShakes[boot], report.Shakes)
	}
}

func (s *simulation) checkTotals() {
	low, actual, high := s.acknowledged.counts, s.state.GetSummary(dedup.FirstEvent).Counts, s.heard.counts
	if actual.Reports < low.Reports || actual.Reports > high.Reports || actual.Shakes < low.Shakes || actual.Shakes > high.Shakes {
		s.fail("counts are %+v, but %+v were acknowledged and %+v heard", actual, low, high)
	}
}

// sendReport lets a band report, sometimes after a reboot or after losing more reports than the window holds.
func (s *simulation) sendReport() {
	band := &s.bands[s.random.IntN(simulatedBandCount)]
	switch s.random.IntN(8) {
	case 0, 1:
		band.BootCount, band.Sequence, band.Shakes = band.BootCount+1, 0, 0
	case 2:
		band.Sequence += s.random.Uint32N(2 * dedup.WindowSize)
	}
	band.Sequence++
	band.Shakes += s.random.Uint32N(10)
	s.sent = append(s.sent, radio.AppendReport(nil, radio.DeriveBandKey(simulatedKey, band.BandID), band))
	for _, gateway := range s.gateways {
		if s.random.IntN(3) > 0 {
			gateway.addPackets(s.now, s.sent[len(s.sent)-1:])
		}
	}
}

func (s *simulation) connect(gateway *router, index int) {
	link := gateway.links[index]
	if link == nil {
		link = gateway.addLink(index, 0)
	}
	gateway.handleRoutes(s.now, link, ingest.Routes{Credit: ingest.MaxBatchSize, LedShards: []ingest.LedShard{{Term: s.aggregators[index].term}}})
}

func (s *simulation) deliverBatches(gateway *router, index int) {
	gateway.flush(s.now)
	if link, aggregator := gateway.links[index], &s.aggregators[index]; link != nil {
		for _, batch := range link.outbox {
			waiting := waitingBatch{gateway, link, batch.ID, &dedup.Ticket{}}
			aggregator.filter.Admit(batch.Copies, waiting.ticket)
			aggregator.waiting = append(aggregator.waiting, waiting)
		}
		link.outbox = nil
		s.answerBatches(index)
	}
}

func (s *simulation) answerBatches(index int) {
	aggregator := &s.aggregators[index]
	aggregator.waiting = slices.DeleteFunc(aggregator.waiting, func(waiting waitingBatch) bool {
		verdicts, isComplete := aggregator.filter.Complete(nil, waiting.ticket)
		if isComplete && waiting.gateway.links[index] == waiting.link {
			var runs []ingest.VerdictRun
			for _, verdict := range verdicts {
				runs = append(runs, repeatVerdict(verdict, 1))
			}
			if err := waiting.gateway.handleVerdicts(s.now, waiting.link, waiting.batchID, runs); err != nil {
				s.fail("%v", err)
			}
		}
		return isComplete
	})
}

// advanceLog takes an entry, or decides the one in flight.
func (s *simulation) advanceLog(index int) {
	aggregator := &s.aggregators[index]
	if aggregator.entry == nil {
		if aggregator.filter.HasEntry() {
			aggregator.entry = aggregator.filter.TakeEntry(dedup.FirstEvent)
		}
		return
	}
	var verdicts []dedup.Verdict
	if isLeader := aggregator.term == s.term; isLeader || s.random.IntN(2) == 0 {
		applied, err := s.state.Apply(aggregator.entry)
		if err != nil {
			s.fail("%v", err)
		} else if isLeader {
			verdicts = applied
		}
	}
	aggregator.entry = nil
	aggregator.filter.Resolve(verdicts)
	s.answerBatches(index)
}

func (s *simulation) restoreSnapshot() {
	snapshot, err := s.state.EncodeSnapshot()
	if err == nil {
		s.state, err = dedup.DecodeSnapshot(snapshot)
	}
	if err != nil {
		s.fail("%v", err)
	}
}

func (s *simulation) runStep() {
	s.now += 20 * time.Millisecond
	gateway, index := s.gateways[s.random.IntN(simulatedNodeCount)], s.random.IntN(simulatedNodeCount)
	switch action := s.random.IntN(100); {
	case action < 20:
		s.sendReport()
	case action < 25: // A replay of any age.
		gateway.addPackets(s.now, s.sent[s.random.IntN(len(s.sent)+1):])
	case action < 50:
		s.deliverBatches(gateway, index)
	case action < 75:
		s.advanceLog(index)
	case action < 90:
		s.connect(gateway, index)
	case action < 94 && gateway.links[index] != nil:
		gateway.removeLink(gateway.links[index])
	case action < 98:
		s.term++
		s.aggregators[index].term = s.term
	default:
		s.restoreSnapshot()
	}
}

// drain gives the cluster a leader and healthy links until every copy has its outcome.
func (s *simulation) drain() {
	s.term++
	s.aggregators[0].term = s.term
	for range 10 {
		s.now += overloadBackoff
		for index := range s.aggregators {
			for _, gateway := range s.gateways {
				s.connect(gateway, index)
				s.deliverBatches(gateway, index)
			}
			s.advanceLog(index)
			s.advanceLog(index)
		}
	}
	for index, gateway := range s.gateways {
		if status := gateway.getStatus(s.now); status.Queued != 0 {
			s.fail("gateway %d has not drained: %+v", index, status)
		}
	}
	s.checkTotals()
}

func TestSimulatedUplinkCountsExactlyOnce(t *testing.T) {
	// Filters outlive the seeds, as they outlive terms. Each seed has bands of its own.
	var aggregators [simulatedNodeCount]simulatedAggregator
	for index := range aggregators {
		aggregators[index].filter = dedup.NewFilter(0, 1, simulatedKey)
	}
	var total Status
	for seed := range uint64(simulatedSeedCount) {
		s := &simulation{
			t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), state: dedup.NewState(), aggregators: aggregators,
			acknowledged: newLedger(), heard: newLedger(),
		}
		for index := range s.bands {
			s.bands[index] = radio.Report{BandID: uint32(seed)*simulatedBandCount + uint32(index), Event: dedup.FirstEvent, BootCount: 65533}
		}
		for index := range s.gateways {
			s.gateways[index] = newRouter(1, s)
		}
		for range simulatedStepCount {
			s.runStep()
		}
		s.drain()
		status := s.gateways[0].getStatus(s.now)
		total.Acknowledged, total.Refused, total.Resent = total.Acknowledged+status.Acknowledged, total.Refused+status.Refused, total.Resent+status.Resent
	}
	if total.Acknowledged == 0 || total.Refused == 0 || total.Resent == 0 {
		t.Errorf("the seeds did not cover every outcome: %+v", total)
	}
}
