package band

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	testEpoch      = 7
	testOffset     = time.Hour // Venue time minus the band's oscillator.
	beaconInterval = 250 * time.Millisecond
	beaconError    = 100 * time.Microsecond
	red            = radio.Color(0xf800)
	blue           = radio.Color(0x001f)
)

var (
	testAddress  = radio.Address{LayoutID: 3, Tile: 5, Offset: 1, Version: 1}
	testReceiver = Receiver{BroadcastKey: radio.Key{1}, Kbps: 2000, TimestampError: time.Microsecond}
)

// fixture is a band whose oscillator has no drift.
type fixture struct {
	Band
	t   testing.TB
	now radio.LocalTime
}

func newFixture(t testing.TB) *fixture {
	return &fixture{Band: New(Config{ID: 1000}, Stored{Address: testAddress}), t: t}
}

func newLockedFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.receiveBeacons(2, map[uint16]time.Duration{0: 0})
	if !f.IsLocked(f.now) {
		t.Fatal("band is not locked after two beacons")
	}
	return f
}

func (f *fixture) getVenueTime() radio.VenueTime { return radio.VenueTime(f.now).Add(testOffset) }

// newBeacon returns the beacon of a gateway that probes every 100 ms and whose
// time is off by bias.
func (f *fixture) newBeacon(gateway uint16, bias time.Duration) radio.Beacon {
	stamp := f.getVenueTime().Add(bias)
	return radio.Beacon{
		Gateway: gateway, Epoch: testEpoch, Time: stamp, Error: beaconError, Event: 1,
		ProbeCount: uint16(stamp / radio.VenueTime(100*time.Millisecond)), IsProbing: true,
	}
}

// receiveBeacons delivers roundCount beacons from each gateway in biases, in
// order of gateway number.
func (f *fixture) receiveBeacons(roundCount int, biases map[uint16]time.Duration) {
	for range roundCount {
		f.now = f.now.Add(beaconInterval)
		for gateway := range uint16(8) {
			if bias, isHeard := biases[gateway]; isHeard {
				beacon := f.newBeacon(gateway, bias)
				f.ReceiveBeacon(f.now, &beacon)
			}
		}
	}
}

// receiveCommand delivers a beacon without a usable time, after edit has changed it.
func (f *fixture) receiveCommand(edit func(*radio.Beacon)) {
	beacon := radio.Beacon{Epoch: testEpoch, Event: 1}
	edit(&beacon)
	f.ReceiveBeacon(f.now, &beacon)
}

func (f *fixture) getClockError() time.Duration {
	f.t.Helper()
	estimate, _, isLocked := f.ReadClock(f.now)
	if !isLocked {
		f.t.Fatal("band is not locked")
	}
	return estimate.Sub(f.getVenueTime())
}

func (f *fixture) getUpcomingFrame() uint32 { return radio.GetFrameAt(f.getVenueTime()) + 2 }

func (f *fixture) advanceTo(frame uint32, lateness time.Duration) {
	f.now = radio.LocalTime(radio.GetPlayTime(frame).Add(lateness - testOffset))
}

func newTileHeader(frame, revision uint32) radio.TileHeader {
	return radio.TileHeader{Epoch: testEpoch, Frame: frame, Revision: revision, LayoutID: testAddress.LayoutID, Tile: testAddress.Tile}
}

func newTile(t testing.TB, header radio.TileHeader, color radio.Color) *radio.Tile {
	var tile radio.Tile
	if err := radio.ParseTile(radio.AppendTile(nil, radio.Key{}, header, []radio.Color{radio.Black, color}), radio.Key{}, &tile); err != nil {
		t.Fatal(err)
	}
	return &tile
}

func (f *fixture) expectVerdict(header radio.TileHeader, color radio.Color, expected Verdict) {
	f.t.Helper()
	if verdict := f.ReceiveTile(f.now, newTile(f.t, header, color)); verdict != expected {
		f.t.Fatalf("verdict on %+v is %d, expected %d", header, verdict, expected)
	}
}

// playPending fires each wake-up on time and returns the frames played.
func (f *fixture) playPending() (plays []Play) {
	for f.GetWakeTime() != Never {
		f.now = f.GetWakeTime()
		if play, isPlayed := f.Play(f.now); isPlayed {
			plays = append(plays, play)
		}
	}
	return plays
}
