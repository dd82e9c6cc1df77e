package crowd

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

func expectNear(t *testing.T, description string, actual int, expected, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual)/expected-1) > tolerance {
		t.Errorf("%s: %d, expected %.0f within %.0f%%", description, actual, expected, 100*tolerance)
	}
}

func TestArenaGivesRequiredCopyRate(t *testing.T) {
	const duration = 3100 * time.Millisecond
	h := newHarness(t, scenario.NewDefault())
	p := h.population
	for index := range p.devices { // One beacon starts the event; the rate does not depend on a picture.
		d := &p.devices[index]
		d.firmware.ReceiveBeacon(d.oscillator.read(p.now), &radio.Beacon{Event: 1})
	}
	copyCount := 0
	for end := p.now + int64(duration); p.now < end; {
		p.step(p.now+int64(100*time.Millisecond), nil)
		for _, report := range p.reports {
			copyCount += len(report.gateways)
			if len(report.gateways) > 10 {
				t.Fatalf("a report reached %d gateways, limit 10", len(report.gateways))
			}
		}
	}
	rate := float64(copyCount) / duration.Seconds()
	t.Logf("%.0f copies a second", rate)
	if rate < 190_000 {
		t.Errorf("the arena gives %.0f copies a second, expected at least 190,000", rate)
	}
}

func TestReportsAreAuthenticCumulativeAndUneven(t *testing.T) {
	s := newSmallScenario()
	s.Bands.HotFraction = 0.1
	h := newHarness(t, s)
	h.startShow(t, 9300*time.Millisecond)
	h.run(11 * time.Second)
	newest := map[uint32]radio.Report{}
	for _, packet := range h.copies[0] {
		var report radio.Report
		if err := radio.ParseReport(packet[:], radio.DeriveBandKey(radio.Key(testSecrets.BandMasterKey), packet.BandID()), &report); err != nil {
			t.Fatal(err)
		}
		if previous, isKnown := newest[report.BandID]; isKnown && (report.Sequence != previous.Sequence+1 || report.Shakes < previous.Shakes) {
			t.Fatalf("%+v follows %+v", report, previous)
		}
		newest[report.BandID] = report
	}
	var shakes []uint32
	hotCount := 0
	for index, r := range h.population.reporters {
		report := newest[h.population.devices[index].firmware.GetID()]
		if shakes = append(shakes, report.Shakes); !report.IsWorn && report.Shakes > 0 {
			t.Errorf("an unworn band shook: %+v", report)
		}
		if r.wearer.isHot {
			hotCount++
		}
	}
	if slices.Sort(shakes); shakes[len(shakes)-1] < 10*max(shakes[len(shakes)/2], 1) {
		t.Errorf("median shakes are %d and the most are %d, expected a long tail", shakes[len(shakes)/2], shakes[len(shakes)-1])
	}
	expectNear(t, "hot bands", hotCount, 44.8, 0.4)
	expectNear(t, "reports, which stop with the show", len(h.reports), float64(3*(448-hotCount)+31*hotCount), 0.02)
	if counters := h.population.counters; counters.sentReports != int64(len(h.reports)) || counters.scheduledReports != counters.sentReports {
		t.Errorf("counters are %+v, expected %d scheduled and sent", counters, len(h.reports))
	}
}

func TestStalledSimulationCountsSkippedReports(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	h.startShow(t, time.Minute)
	h.advanceClock(6200 * time.Millisecond)
	h.step(h.schedule)
	expectNear(t, "scheduled reports", int(h.population.counters.scheduledReports), 2*448, 0.03)
	expectNear(t, "sent reports", int(h.population.counters.sentReports), 448*maxReportDelay.Seconds()/3.1, 0.3)
}

func TestOverlappingRateFactorsMultiply(t *testing.T) {
	s := newSmallScenario()
	s.Venue.BandCount = 1000
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	v := h.population.venue
	h.addEvent(scenario.Event{Action: scenario.ActionScaleReports, Factor: 4, Duration: 3100 * time.Millisecond})
	h.addEvent(scenario.Event{Action: scenario.ActionScaleReports, Factor: 5, Duration: 6200 * time.Millisecond, Targets: scenario.Targets{scenario.Target("section/" + v.Sections[0])}})
	isTarget := func(band int32) bool { return v.Seats[h.population.seats[band]].Section == 0 }
	bandCounts := map[bool]float64{}
	for band := range h.population.seats {
		bandCounts[isTarget(int32(band))]++
	}
	for _, factors := range []map[bool]float64{{true: 20, false: 4}, {true: 5, false: 1}, {true: 1, false: 1}} {
		h.clearRecords()
		h.run(3100 * time.Millisecond)
		reportCounts := map[bool]int{}
		for _, report := range h.reports {
			reportCounts[isTarget(report.Band)]++
		}
		expectNear(t, "reports of the section", reportCounts[true], bandCounts[true]*factors[true], 0.1)
		expectNear(t, "reports of other sections", reportCounts[false], bandCounts[false]*factors[false], 0.1)
	}
}

func TestRebootedBandsAreNearestAndReportInBurst(t *testing.T) {
	for _, isBurst := range []bool{true, false} {
		h := newHarness(t, newSmallScenario())
		h.startShow(t, time.Minute)
		p := h.population
		bootCount := p.devices[0].firmware.GetStored().BootCount
		h.addEvent(scenario.Event{At: time.Second, Action: scenario.ActionRebootBands, Targets: scenario.Targets{"gateway/1"}, Count: 100, Burst: isBurst})
		h.run(1100 * time.Millisecond)
		reportCount := 0
		for _, heard := range h.reports {
			if heard.Report.BootCount == bootCount+1 && heard.Report.Sequence == 1 {
				reportCount++
			}
		}
		if len(h.ineligible) != 100 || isBurst && reportCount != 100 || !isBurst && reportCount > 15 {
			t.Errorf("burst = %v: %d bands rebooted and %d reported within 100 ms", isBurst, len(h.ineligible), reportCount)
		}
		farthestRebooted, nearestOther := 0.0, math.Inf(1)
		for index, seat := range p.seats {
			if distance := venue.GetDistance(&p.venue.Seats[seat], &p.venue.Gateways[1]); p.devices[index].firmware.GetStored().BootCount > bootCount {
				farthestRebooted = max(farthestRebooted, distance)
			} else {
				nearestOther = min(nearestOther, distance)
			}
		}
		if farthestRebooted > nearestOther {
			t.Errorf("a band at %.2f m rebooted and one at %.2f m did not", farthestRebooted, nearestOther)
		}
		if h.run(2 * time.Second); p.countUnsynchronized() != 0 {
			t.Errorf("%d bands have not rejoined", p.countUnsynchronized())
		}
	}
}

func TestReplayRepeatsWhatOneGatewayHeard(t *testing.T) {
	s := newSmallScenario()
	s.Events = []scenario.Event{{At: 3 * time.Second, Action: scenario.ActionReplayReports, Targets: scenario.Targets{"gateway/2"}, Age: time.Second}}
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	h.addEvent(s.Events[0])
	h.run(2*time.Second - testStepInterval)
	h.clearRecords()
	h.run(time.Second)
	expected := h.copies[2]
	h.clearRecords()
	h.run(testStepInterval)
	if live := h.copies[0]; len(expected) == 0 || !slices.Equal(h.copies[2], slices.Concat(live, expected)) {
		t.Errorf("gateway 2 was given %d copies, expected %d live ones and %d replayed", len(h.copies[2]), len(live), len(expected))
	}
}

func TestWithCollisionsOnlyTappedCopiesCountAsHeard(t *testing.T) {
	s := newSmallScenario()
	s.Radio.UplinkChannels = 4
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	if h.run(time.Second); len(h.copies[1]) == 0 || len(h.reports) != 0 {
		t.Fatalf("%d copies were sent and %d reports recorded, expected some and none", len(h.copies[1]), len(h.reports))
	}
	packet := h.copies[1][0]
	band := h.population.indexByID[packet.BandID()]
	h.tapped = []radiolink.OutcomeBatch{{Gateway: 1, Outcome: forward.Heard, Reports: packet[:]}, {Gateway: 1, Outcome: forward.Refused, Reports: packet[:]}}
	h.run(testStepInterval)
	if len(h.reports) != 1 || h.reports[0].Band != band || !slices.Equal(h.reports[0].Gateways, []uint16{1}) {
		t.Errorf("recorded reports are %+v, expected the tapped one", h.reports)
	}
	if expected := []check.TappedOutcome{{Band: band, Report: packet.Decode(), Outcome: check.Refused}}; !slices.Equal(h.tappedCopies, expected) {
		t.Errorf("recorded outcomes are %+v, expected %+v", h.tappedCopies, expected)
	}
}
