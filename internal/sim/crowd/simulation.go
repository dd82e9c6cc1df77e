package crowd

import (
	"sync"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

// recorder is the part of [check.Region] that a simulation feeds.
type recorder interface {
	RecordPlays(plays []check.Play)
	RecordIneligible(band int32, from, until int64)
	RecordReports(reports []check.HeardReport)
	RecordOutcomes(gateway int, outcomes []check.TappedOutcome)
	Advance(until int64)
}

// discardRecorder serves a demo, which has no checker.
type discardRecorder struct{}

func (discardRecorder) RecordPlays([]check.Play)                  {}
func (discardRecorder) RecordIneligible(int32, int64, int64)      {}
func (discardRecorder) RecordReports([]check.HeardReport)         {}
func (discardRecorder) RecordOutcomes(int, []check.TappedOutcome) {}
func (discardRecorder) Advance(int64)                             {}

// gatewayLinks is the part of [radiolink.Server] that a simulation drives.
type gatewayLinks interface {
	Collect(inbox *radiolink.Inbox)
	Subscribe(tiles radiolink.TileSet)
	QueueReport(gateway int, start int64, report *radio.RawReport) bool
	Flush(watermark int64)
}

// simulation connects a population to its gateways, its faults and its checker.
type simulation struct {
	// mutex is held for each step, and by anything else that reads population or adds a fault.
	mutex      sync.Mutex
	population *population
	links      gatewayLinks
	recorder   recorder
	replayer   replayer
	faults     []*loadFault
	// hasCollisions means that only a gateway's radio knows which copies it hears.
	hasCollisions bool
	isScheduled   bool

	// Buffers that are reused between steps.
	inbox         radiolink.Inbox
	heard         []check.HeardReport
	heardGateways []uint16
	outcomes      []check.TappedOutcome
}

func newSimulation(p *population, links gatewayLinks, r recorder) *simulation {
	return &simulation{
		population:    p,
		links:         links,
		recorder:      r,
		replayer:      newReplayer(p.scenario, len(p.venue.Gateways)),
		hasCollisions: p.scenario.Radio.UplinkChannels > 0,
	}
}

func (s *simulation) addFault(fault world.Fault) {
	if fault.Action.IsNodeFault() {
		return
	}
	prepared := newLoadFault(fault, s.population.venue, s.population.seats)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = append(s.faults, prepared)
}

// step simulates everything until the present.
func (s *simulation) step(schedule world.Schedule) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isScheduled && schedule.ShowStart != world.Never {
		s.isScheduled = true
		s.startShow(schedule)
	}
	p, previous := s.population, s.population.now
	s.links.Collect(&s.inbox)
	p.step(s.inbox.Now, s.inbox.Packets)
	s.applyFaults()
	s.sendReports()
	for _, batch := range s.inbox.Outcomes {
		s.recordOutcomes(batch, previous)
	}
	s.recorder.RecordPlays(p.plays)
	s.recorder.Advance(p.now)
}

// sendReports gives the step's reports, and those of any replay, to the gateways that receive them.
func (s *simulation) sendReports() {
	p := s.population
	s.heard, s.heardGateways = s.heard[:0], s.heardGateways[:0]
	for index := range p.reports {
		report := &p.reports[index]
		s.queueCopies(report.band, report.at, &report.packet, report.gateways)
	}
	for gateway := range s.replayer {
		copies := s.replayer.take(gateway)
		for index := range copies {
			s.queueCopies(copies[index].band, radiolink.Replayed, &copies[index].packet, []uint16{uint16(gateway)})
		}
	}
	// The checker must know of a report before the hub can.
	s.recorder.RecordReports(s.heard)
	s.links.Subscribe(p.tiles)
	s.links.Flush(p.now)
}

func (s *simulation) queueCopies(band int32, start int64, packet *radio.RawReport, gateways []uint16) {
	first := len(s.heardGateways)
	for _, gateway := range gateways {
		if s.links.QueueReport(int(gateway), start, packet) && !s.hasCollisions {
			s.heardGateways = append(s.heardGateways, gateway)
		}
	}
	if len(s.heardGateways) > first {
		s.addHeard(band, s.population.now, packet, s.heardGateways[first:])
	}
}

func (s *simulation) addHeard(band int32, at int64, packet *radio.RawReport, gateways []uint16) {
	s.heard = append(s.heard, check.HeardReport{Band: band, Report: packet.Decode(), At: at, Gateways: gateways})
	for _, gateway := range gateways {
		s.replayer.record(int(gateway), at, band, packet)
	}
}

// recordOutcomes passes one gateway's record to the checker. Copies count as heard at heardAfter, the end of
// the previous step, which errs towards a longer lag.
func (s *simulation) recordOutcomes(batch radiolink.OutcomeBatch, heardAfter int64) {
	s.heard, s.outcomes = s.heard[:0], s.outcomes[:0]
	s.heardGateways = append(s.heardGateways[:0], uint16(batch.Gateway))
	for reports := batch.Reports; len(reports) > 0; reports = reports[radio.ReportSize:] {
		packet := (*radio.RawReport)(reports)
		band, isKnown := s.population.indexByID[packet.BandID()]
		switch {
		case !isKnown:
			s.population.counters.invalidPackets++
		case batch.Outcome == forward.Heard:
			s.addHeard(band, heardAfter, packet, s.heardGateways)
		default:
			s.outcomes = append(s.outcomes, check.TappedOutcome{Band: band, Report: packet.Decode(), Outcome: convertOutcome(batch.Outcome)})
		}
	}
	if batch.Outcome == forward.Heard {
		s.recorder.RecordReports(s.heard)
	} else {
		s.recorder.RecordOutcomes(batch.Gateway, s.outcomes)
	}
}

func convertOutcome(outcome forward.Outcome) check.Outcome {
	switch outcome {
	case forward.Acknowledged:
		return check.Acknowledged
	case forward.Refused:
		return check.Refused
	default:
		return check.Dropped
	}
}
