package band

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/radio"
)

func TestLockNeedsBeaconsThatSpanTwoProbes(t *testing.T) {
	for _, test := range []struct {
		name     string
		edit     func(second *radio.Beacon, first radio.Beacon)
		isLocked bool
	}{
		{"two probes", func(b *radio.Beacon, first radio.Beacon) { b.ProbeCount = first.ProbeCount + 2 }, true},
		{"one probe", func(b *radio.Beacon, first radio.Beacon) { b.ProbeCount = first.ProbeCount + 1 }, false},
		{"count jumped", func(b *radio.Beacon, first radio.Beacon) { b.ProbeCount = first.ProbeCount + maxProbeAdvance + 1 }, false},
		{"another gateway agrees", func(b *radio.Beacon, _ radio.Beacon) { b.Gateway++ }, false},
		{"gateway in holdover", func(b *radio.Beacon, _ radio.Beacon) { b.IsProbing = false }, false},
		{"stepped forward", func(b *radio.Beacon, _ radio.Beacon) { b.Time = b.Time.Add(time.Millisecond) }, false},
		{"stepped back", func(b *radio.Beacon, _ radio.Beacon) { b.Time = b.Time.Add(-time.Millisecond) }, false},
		{"error too large", func(b *radio.Beacon, _ radio.Beacon) { b.Error = radio.MaxBandError + 1 }, false},
		{"next epoch", func(b *radio.Beacon, _ radio.Beacon) { b.Epoch++ }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			first := f.newBeacon(0, 0)
			f.ReceiveBeacon(f.now, &first)
			f.now = f.now.Add(beaconInterval)
			second := f.newBeacon(0, 0)
			test.edit(&second, first)
			f.ReceiveBeacon(f.now, &second)
			if f.IsLocked(f.now) != test.isLocked {
				t.Errorf("IsLocked is %t, expected %t", !test.isLocked, test.isLocked)
			}
		})
	}
}

func TestHoldoverExpires(t *testing.T) {
	f := newLockedFixture(t)
	if f.now = f.now.Add(50 * time.Second); !f.IsLocked(f.now) {
		t.Error("band lost its lock within 50 s")
	}
	f.now = f.now.Add(2 * time.Second)
	f.expectVerdict(newTileHeader(f.getUpcomingFrame(), 1), red, Unlocked)
}

func TestReplayedBeaconsDoNotMoveALockedBand(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Millisecond, 30 * time.Millisecond, time.Minute} {
		f := newLockedFixture(t)
		f.receiveBeacons(8, map[uint16]time.Duration{0: -delay, 1: -delay, 2: -delay})
		if clockError := f.getClockError(); clockError.Abs() > beaconError {
			t.Errorf("a replay after %v moved the clock by %v", delay, clockError)
		}
	}
}

func TestGenuineBeaconsWinOverReplaysAfterAReboot(t *testing.T) {
	f := newLockedFixture(t)
	f.Reboot()
	for range 8 {
		f.receiveBeacons(1, map[uint16]time.Duration{0: -time.Second, 1: -time.Second, 2: -time.Second, 3: 0})
		if f.IsLocked(f.now) && f.getClockError().Abs() > beaconError {
			t.Fatalf("band locked %v off", f.getClockError())
		}
	}
	f.getClockError()
}

func TestBandFollowsHandoversButLimitsRewinds(t *testing.T) {
	for _, shift := range []time.Duration{radio.HandoverBudget, -radio.HandoverBudget} {
		f := newLockedFixture(t)
		f.receiveBeacons(2, map[uint16]time.Duration{0: shift})
		if clockError := f.getClockError(); (clockError - shift).Abs() > beaconError {
			t.Errorf("clock moved by %v after a handover of %v", clockError, shift)
		}
	}
	f := newLockedFixture(t)
	for step := range time.Duration(4) {
		f.receiveBeacons(2, map[uint16]time.Duration{uint16(step): -4 * time.Millisecond * (step + 1)})
	}
	if clockError := f.getClockError(); clockError < -radio.HandoverBudget {
		t.Errorf("increasingly delayed beacons rewound the clock by %v in 2 s", -clockError)
	}
}

func TestEpochsOnlyRiseAndSurviveAReboot(t *testing.T) {
	f := newLockedFixture(t)
	f.receiveCommand(func(b *radio.Beacon) { b.Epoch++ })
	f.expectVerdict(newTileHeader(f.getUpcomingFrame(), 1), red, WrongEpoch)
	f.Reboot()
	if f.receiveBeacons(4, map[uint16]time.Duration{0: 0}); f.IsLocked(f.now) {
		t.Error("band locked to an earlier epoch")
	}
}

func TestReceivePacketCompensatesAirtimeAndRejectsForgeries(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.now = f.now.Add(beaconInterval)
		beacon := f.newBeacon(0, 0)
		packet := radio.AppendBeacon(nil, testReceiver.BroadcastKey, &beacon)
		f.now = f.now.Add(radio.GetAirtime(len(packet), testReceiver.Kbps))
		if err := f.ReceivePacket(f.now, packet, &testReceiver); err != nil {
			t.Fatal(err)
		}
	}
	if clockError := f.getClockError(); clockError != 0 {
		t.Errorf("clock is off by %v", clockError)
	}
	for _, key := range []radio.Key{{2}, testReceiver.BroadcastKey} {
		for _, packet := range [][]byte{
			radio.AppendTile(nil, key, newTileHeader(f.getUpcomingFrame(), 1), []radio.Color{red, red}),
			radio.AppendAssignments(nil, key, []radio.Assignment{{BandID: f.GetID(), Address: radio.Address{Version: 9}}}),
			radio.AppendBeacon(nil, key, &radio.Beacon{Epoch: testEpoch + 1}),
		} {
			before, isGenuine := f.Band, key == testReceiver.BroadcastKey
			if err := f.ReceivePacket(f.now, packet, &testReceiver); (err == nil) != isGenuine || (f.Band != before) != isGenuine {
				t.Errorf("packet of kind %#x, genuine %t: error %v, changed %t", packet[0], isGenuine, err, f.Band != before)
			}
		}
	}
}

func FuzzReceivePacket(f *testing.F) {
	seed := newLockedFixture(f)
	beacon := seed.newBeacon(0, 0)
	for _, packet := range [][]byte{
		radio.AppendBeacon(nil, radio.Key{}, &beacon),
		radio.AppendTile(nil, radio.Key{}, newTileHeader(seed.getUpcomingFrame(), 1), []radio.Color{red, blue}),
		radio.AppendAssignments(nil, radio.Key{}, []radio.Assignment{{BandID: seed.GetID()}}),
	} {
		f.Add(packet[:len(packet)-radio.MACSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		b := newLockedFixture(t)
		before := b.Band
		if err := b.ReceivePacket(b.now, radio.AppendMAC(body[:len(body):len(body)], 0, testReceiver.BroadcastKey), &testReceiver); err != nil && b.Band != before {
			t.Errorf("a packet rejected with %v changed the band", err)
		}
		for _, play := range b.playPending() {
			if lateness := b.getVenueTime().Sub(radio.GetPlayTime(play.Frame)); lateness.Abs() > radio.PlayTolerance {
				t.Errorf("one packet made the band play %v late", lateness)
			}
		}
	})
}

// ESPixelStick issue 380: a receiver whose clock was 5% fast ran 3 s ahead after a minute.
func TestFastOscillatorSkipsAndNeverMistimes(t *testing.T) {
	const beaconDuration, outageDuration = 5 * time.Second, 10 * time.Second
	for _, driftPPM := range []radio.LocalTime{DefaultDriftPPM, 1000, 50_000} {
		f := newFixture(t)
		playCount := 0
		for ; time.Duration(f.now) < beaconDuration+outageDuration; f.now = f.now.Add(time.Millisecond) {
			oscillator := f.now + f.now*driftPPM/1e6
			if elapsed := time.Duration(f.now); elapsed < beaconDuration && elapsed%(25*time.Millisecond) == 0 {
				beacon := f.newBeacon(0, 0)
				f.ReceiveBeacon(oscillator, &beacon)
			}
			f.ReceiveTile(oscillator, newTile(t, newTileHeader(f.getUpcomingFrame(), 1), red))
			if play, isPlayed := f.Play(oscillator); isPlayed {
				playCount++
				if playError := f.getVenueTime().Sub(radio.GetPlayTime(play.Frame)); playError.Abs() > radio.PlayTolerance {
					t.Fatalf("at %d ppm, frame %d played %v off", driftPPM, play.Frame, playError)
				}
			}
		}
		if driftPPM == DefaultDriftPPM && playCount < int(outageDuration/radio.FrameInterval) {
			t.Errorf("at %d ppm, only %d frames played", driftPPM, playCount)
		}
	}
}
