package crowd

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

const (
	// In these tests venue time equals reference time.
	testStartTime = int64(100 * time.Second)
	// testStepInterval divides the durations of the tests, which stepInterval does not.
	testStepInterval = 20 * time.Millisecond
	testKbps         = 2000
	// testBeaconPeriod is the number of frames between two beacons of one gateway.
	testBeaconPeriod = 8
)

var testSecrets = config.Secrets{BroadcastKey: config.Key{1}, BandMasterKey: config.Key{2}}

// newSmallScenario returns 448 bands, each in full range of all four gateways.
func newSmallScenario() *scenario.Scenario {
	s := scenario.NewDefault()
	s.Venue.DiameterM, s.Venue.BandCount, s.Venue.GatewayCount = 40, 448, 4
	s.Radio.Loss, s.Bands.HotFraction = 0, 0
	return s
}

// harness runs a simulation on an injected clock. It stands in for the gateways and for the checker.
type harness struct {
	*simulation
	tiling   *venue.Tiling
	schedule world.Schedule
	now      int64

	// tileGateways lists the gateways that transmit each tile.
	tileGateways [][]int
	nextFrame    uint32
	pending      []*radiolink.Packet
	// hopDelay is added to the arrival of every packet.
	hopDelay       time.Duration
	hasNoBeacons   bool
	mode           radio.Mode
	controlVersion uint32
	tapped         []radiolink.OutcomeBatch

	subscription radiolink.TileSet
	copies       map[int][]radio.RawReport
	plays        []check.Play
	reports      []check.HeardReport
	tappedCopies []check.TappedOutcome
	ineligible   map[int32]medium.Interval
}

func newHarness(t testing.TB, s *scenario.Scenario) *harness {
	t.Helper()
	v, err := s.BuildVenue()
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{
		tiling: venue.NewTiling(v), schedule: world.NewState().Schedule, now: testStartTime,
		nextFrame: radio.GetFrameAt(radio.VenueTime(testStartTime)) + 3, ineligible: map[int32]medium.Interval{},
	}
	p, err := newPopulation(populationOptions{scenario: s, secrets: testSecrets, venue: v, tiling: h.tiling, endTile: len(h.tiling.Tiles), now: h.now})
	if err != nil {
		t.Fatal(err)
	}
	h.simulation = newSimulation(p, h, h)
	for _, tile := range h.tiling.Tiles {
		gateways := make([]int, len(v.Gateways))
		for index := range gateways {
			gateways[index] = index
		}
		slices.SortFunc(gateways, func(a, b int) int {
			return cmp.Compare(venue.GetDistance(&v.Seats[tile[0]], &v.Gateways[a]), venue.GetDistance(&v.Seats[tile[0]], &v.Gateways[b]))
		})
		h.tileGateways = append(h.tileGateways, gateways[:4])
	}
	h.clearRecords()
	return h
}

// startShow synchronises the bands, and then starts a show of the given duration with empty records.
func (h *harness) startShow(t testing.TB, duration time.Duration) {
	t.Helper()
	h.run(5 * time.Second) // Every band has reported once, and so has moved to its slot on venue time.
	if count := h.population.countUnsynchronized(); count != 0 {
		t.Fatalf("%d bands are not synchronised", count)
	}
	h.schedule.ShowStart, h.schedule.ShowEnd = h.now, h.now+int64(duration)
	h.clearRecords()
}

func (h *harness) clearRecords() {
	h.copies, h.plays, h.reports = map[int][]radio.RawReport{}, nil, nil
}

func (h *harness) run(duration time.Duration) {
	for end := h.now + int64(duration); h.now < end; {
		h.advanceClock(testStepInterval)
		h.step(h.schedule)
	}
}

func (h *harness) advanceClock(duration time.Duration) {
	h.now += int64(duration)
	for ; int64(radio.GetPlayTime(h.nextFrame)) < h.now+int64(50*time.Millisecond); h.nextFrame++ {
		h.transmitFrame(h.nextFrame)
	}
}

func getTestColor(seat int32, frame uint32) radio.Color { return radio.Color(uint32(seat)*31 + frame) }

func (h *harness) transmitFrame(frame uint32) {
	key, start := radio.Key(testSecrets.BroadcastKey), radio.GetPlayTime(frame).Add(-38*time.Millisecond)
	for gateway := int(frame % testBeaconPeriod); gateway < len(h.population.venue.Gateways) && !h.hasNoBeacons; gateway += testBeaconPeriod {
		at := start.Add(time.Duration(gateway/testBeaconPeriod) * 500 * time.Microsecond)
		beacon := radio.Beacon{Gateway: uint16(gateway), Epoch: 1, Time: at, Error: 100 * time.Microsecond, ProbeCount: uint16(frame), IsProbing: true, Event: 1}
		beacon.Mode, beacon.ControlVersion = h.mode, h.controlVersion
		h.transmit(gateway, int64(at), radio.AppendBeacon(nil, key, &beacon))
	}
	for tile, seats := range h.tiling.Tiles {
		colors := make([]radio.Color, len(seats))
		for offset, seat := range seats {
			colors[offset] = getTestColor(seat, frame)
		}
		data := radio.AppendTile(nil, key, radio.TileHeader{Epoch: 1, Frame: frame, LayoutID: h.tiling.LayoutID, Tile: uint16(tile)}, colors)
		for repeat, gateway := range h.tileGateways[tile] {
			h.transmit(gateway, int64(start.Add(time.Duration(4+7*repeat+tile%6)*time.Millisecond)), data)
		}
	}
}

func (h *harness) transmit(gateway int, start int64, data []byte) {
	airtime := medium.Interval{Start: start, End: start + int64(radio.GetAirtime(len(data), testKbps))}
	h.pending = append(h.pending, &radiolink.Packet{Gateway: gateway, Airtime: airtime, UsableAt: airtime.End + int64(h.hopDelay), Data: data})
}

func (h *harness) addEvent(event scenario.Event) {
	nodes := h.population.scenario.ResolveTargets(event.Targets, "")
	h.addFault(world.NewFault(event, nodes, h.schedule.ShowStart+int64(event.At), h.schedule.ShowEnd))
}

func (h *harness) Collect(inbox *radiolink.Inbox) {
	slices.SortFunc(h.pending, func(a, b *radiolink.Packet) int { return cmp.Compare(a.UsableAt, b.UsableAt) })
	count := 0
	for count < len(h.pending) && h.pending[count].UsableAt <= h.now {
		count++
	}
	inbox.Now, inbox.Packets, inbox.Outcomes = h.now, h.pending[:count], h.tapped
	h.pending, h.tapped = h.pending[count:], nil
}

func (h *harness) Subscribe(tiles radiolink.TileSet) { h.subscription = tiles }
func (h *harness) Flush(int64)                       {}
func (h *harness) Advance(int64)                     {}
func (h *harness) RecordPlays(plays []check.Play)    { h.plays = append(h.plays, plays...) }

func (h *harness) QueueReport(gateway int, _ int64, report *radio.RawReport) bool {
	h.copies[gateway] = append(h.copies[gateway], *report)
	return true
}

func (h *harness) RecordIneligible(band int32, from, until int64) {
	h.ineligible[band] = medium.Interval{Start: from, End: until}
}

func (h *harness) RecordReports(reports []check.HeardReport) {
	for _, report := range reports {
		report.Gateways = slices.Clone(report.Gateways)
		h.reports = append(h.reports, report)
	}
}

func (h *harness) RecordOutcomes(_ int, outcomes []check.TappedOutcome) {
	h.tappedCopies = append(h.tappedCopies, outcomes...)
}

// getMaxPlayError returns the largest true error of any recorded play.
func (h *harness) getMaxPlayError() time.Duration {
	var largest time.Duration
	for _, play := range h.plays {
		largest = max(largest, radio.VenueTime(play.At).Sub(radio.GetPlayTime(play.Frame)).Abs())
	}
	return largest
}
