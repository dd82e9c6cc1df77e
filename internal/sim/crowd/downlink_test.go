package crowd

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

func TestOscillatorInverse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		o, at := newOscillator(random, 20_000), random.Int64N(int64(400*24*time.Hour))
		if difference := o.getReferenceTime(o.read(at)) - at; difference < -2 || difference > 2 {
			t.Fatalf("%+v inverts its reading at %d with an error of %d ns", o, at, difference)
		}
	}
}

func TestBandsPlayEveryFrameInTheirOwnColor(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	if count := h.population.countUnsynchronized(); count != 448 {
		t.Errorf("%d bands are unsynchronised before the first beacon, expected all", count)
	}
	h.startShow(t, time.Minute)
	h.run(20 * time.Millisecond) // Keeps the edges of the measurement away from play times.
	h.clearRecords()
	h.run(time.Second)
	if len(h.plays) != 448*radio.FrameRate {
		t.Errorf("%d plays in a second, expected 30 for each of 448 bands", len(h.plays))
	}
	for _, play := range h.plays {
		if expected := getTestColor(h.population.seats[play.Band], play.Frame); play.Color != expected {
			t.Fatalf("band %d played %#x in frame %d, expected %#x", play.Band, play.Color, play.Frame, expected)
		}
	}
	if largest := h.getMaxPlayError(); largest == 0 || largest > time.Millisecond {
		t.Errorf("largest play error is %v, expected above 0 (no band knows true time) and below 1 ms", largest)
	}
	last := h.plays[len(h.plays)-1]
	if red, green, blue := last.Color.RGB(); !slices.Equal(h.getPicture()[3*last.Band:][:3], []byte{red, green, blue}) {
		t.Errorf("picture does not show the last play %+v", last)
	}
}

func TestBandsDriftWithoutBeaconsAndThenSkip(t *testing.T) {
	s := newSmallScenario()
	s.Venue.BandCount, s.Bands.ClockDriftPPM = 100, 1000
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	h.hasNoBeacons = true
	h.run(14 * time.Second)
	if largest := h.getMaxPlayError(); largest < 8*time.Millisecond || largest > radio.MaxBandError {
		t.Errorf("largest play error is %v, expected drift of 8 ms to %v", largest, radio.MaxBandError)
	}
	h.clearRecords()
	if h.run(time.Second); len(h.plays) > 0 || slices.Max(h.getPicture()) != 0 {
		t.Errorf("%d plays after holdover expired, expected none and a black picture", len(h.plays))
	}
}

func TestHopDelayMakesTilesLateAndLeavesClocksRight(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	h.hopDelay = 25 * time.Millisecond
	h.startShow(t, time.Minute)
	h.run(time.Second)
	if largest := h.getMaxPlayError(); len(h.plays) == 0 || largest > time.Millisecond {
		t.Errorf("%d plays with errors up to %v, expected the beacons' correction to cancel the delay", len(h.plays), largest)
	}
	h.hopDelay = 60 * time.Millisecond
	h.run(200 * time.Millisecond)
	h.clearRecords()
	if h.run(time.Second); len(h.plays) > 0 {
		t.Errorf("%d plays of tiles that arrived after their window", len(h.plays))
	}
}

func TestPlaysDoNotDependOnStepTimes(t *testing.T) {
	getPlays := func(interval time.Duration) []check.Play {
		h := newHarness(t, newSmallScenario())
		for h.now < testStartTime+int64(3*time.Second) {
			h.advanceClock(interval)
			h.step(h.schedule)
		}
		slices.SortStableFunc(h.plays, func(a, b check.Play) int { return cmp.Compare(a.Band, b.Band) })
		return h.plays
	}
	if fine, coarse := getPlays(5*time.Millisecond), getPlays(300*time.Millisecond); len(fine) == 0 || !slices.Equal(fine, coarse) {
		t.Errorf("steps of 5 ms give %d plays and steps of 300 ms give %d, expected identical ones", len(fine), len(coarse))
	}
}

func TestDeadZoneSilencesItsBandsOnly(t *testing.T) {
	s := newSmallScenario()
	s.Bands.ReportInterval = time.Second
	s.Radio.DeadZones = []scenario.DeadZone{{XM: 14, RadiusM: 6, Loss: 1, Start: time.Second, Duration: 4 * time.Second}}
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	h.run(1100 * time.Millisecond)
	h.clearRecords()
	h.run(3800 * time.Millisecond)
	playingBands, reportingBands := map[int32]bool{}, map[int32]bool{}
	for _, play := range h.plays {
		playingBands[play.Band] = true
	}
	for _, report := range h.reports {
		reportingBands[report.Band] = true
	}
	for index, seat := range h.population.seats {
		band := int32(index)
		isInside := venue.GetDistance(&h.population.venue.Seats[seat], &venue.Gateway{X: 14_000, Z: h.population.venue.Seats[seat].Z}) <= 6
		excluded, isExcluded := h.ineligible[band]
		if playingBands[band] == isInside || reportingBands[band] == isInside || isExcluded != isInside {
			t.Fatalf("band %d: inside = %v, plays = %v, reports = %v, excluded = %v", band, isInside, playingBands[band], reportingBands[band], isExcluded)
		}
		if isInside && (excluded.Start != h.schedule.ShowStart+int64(time.Second) || excluded.End != h.schedule.ShowStart+int64(6*time.Second)) {
			t.Fatalf("band %d is excluded during %v, expected the zone's interval and one second more", band, excluded)
		}
	}
	if len(h.ineligible) == 0 {
		t.Error("the zone contains no band")
	}
}

func TestAssignmentMovesBandToAnotherTile(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	h.startShow(t, time.Minute)
	p, newSeat := h.population, h.tiling.Tiles[3][5]
	address := h.tiling.GetAddress(newSeat)
	address.Version = 100
	assignments := []radio.Assignment{
		{BandID: p.devices[0].firmware.GetID(), Address: address},
		{BandID: p.devices[1].firmware.GetID(), Address: radio.Address{Tile: 77, Version: 100}},
	}
	h.transmit(0, int64(radio.GetPlayTime(h.nextFrame).Add(-36*time.Millisecond)), radio.AppendAssignments(nil, p.broadcastKey, assignments))
	h.run(200 * time.Millisecond)
	h.clearRecords()
	h.run(100 * time.Millisecond)
	index := slices.IndexFunc(h.plays, func(play check.Play) bool { return play.Band == 0 })
	if index < 0 || h.plays[index].Color != getTestColor(newSeat, h.plays[index].Frame) {
		t.Error("band 0 does not play the colours of its new seat")
	}
	if !h.subscription.Contains(77) || h.subscription.Contains(76) {
		t.Errorf("subscription is %v, expected it to gain tile 77 only", h.subscription)
	}
}

func TestSpareBandReplacesBandOfItsSeat(t *testing.T) {
	s := newSmallScenario()
	s.Bands.ReportInterval = time.Second
	h := newHarness(t, s)
	h.startShow(t, time.Minute)
	const index = 200
	p := h.population
	oldID, address := p.devices[index].firmware.GetID(), h.tiling.GetAddress(p.seats[index])
	address.Version, p.hasSpares = 1, true
	assignments := []radio.Assignment{{BandID: FirstSpareBandID, Address: address}, {BandID: LastSpareBandID + 1, Address: address}}
	h.transmit(0, int64(radio.GetPlayTime(h.nextFrame).Add(-36*time.Millisecond)), radio.AppendAssignments(nil, p.broadcastKey, assignments))
	h.run(2 * time.Second)
	h.clearRecords()
	h.run(2 * time.Second)
	hasReported := func(id uint32) bool {
		return slices.ContainsFunc(h.reports, func(heard check.HeardReport) bool { return heard.Report.BandID == id })
	}
	if !hasReported(FirstSpareBandID) || hasReported(oldID) || hasReported(LastSpareBandID+1) {
		t.Error("expected reports from the spare, and none from the old band or from an ID that is not a spare's")
	}
	if !slices.ContainsFunc(h.plays, func(play check.Play) bool {
		return play.Band == index && play.Color == getTestColor(p.seats[index], play.Frame)
	}) {
		t.Error("the spare does not play the colours of its seat")
	}
}

func TestPacketWithWrongKeyIsCountedAndIgnored(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	h.startShow(t, time.Minute)
	h.transmit(0, h.now+1, radio.AppendBeacon(nil, radio.Key{9}, &radio.Beacon{Epoch: 2}))
	h.run(testStepInterval)
	if invalid, count := h.population.counters.invalidPackets, h.population.countUnsynchronized(); invalid != 1 || count != 0 {
		t.Errorf("%d invalid packets and %d unsynchronised bands, expected 1 and 0", invalid, count)
	}
}

// BenchmarkArenaSecond measures one simulated second of 62,000 bands, without sockets or the checker.
func BenchmarkArenaSecond(b *testing.B) {
	h := newHarness(b, scenario.NewDefault())
	h.startShow(b, time.Hour)
	inbox := &h.inbox
	b.ReportAllocs()
	for b.Loop() {
		for range time.Second / stepInterval {
			b.StopTimer()
			h.advanceClock(stepInterval)
			h.Collect(inbox)
			b.StartTimer()
			h.population.step(inbox.Now, inbox.Packets)
		}
	}
}
