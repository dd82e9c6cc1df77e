package band

import (
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/radio"
)

func TestFramesPlayInOrderAtTheirPlayTime(t *testing.T) {
	f := newLockedFixture(t)
	frame := f.getUpcomingFrame()
	f.expectVerdict(newTileHeader(frame+1, 1), blue, Accepted)
	f.expectVerdict(newTileHeader(frame, 1), red, Accepted)
	f.expectVerdict(newTileHeader(frame, 1), red, Duplicate)
	if _, isPlayed := f.Play(f.GetWakeTime() - 1); isPlayed {
		t.Error("a frame played before its wake time")
	}
	if plays, expected := f.playPending(), []Play{{testEpoch, frame, 1, red}, {testEpoch, frame + 1, 1, blue}}; !slices.Equal(plays, expected) {
		t.Errorf("plays are %v, expected %v", plays, expected)
	}
	if lateness := f.getVenueTime().Sub(radio.GetPlayTime(frame + 1)); lateness != 0 {
		t.Errorf("frame played %v late", lateness)
	}
	f.expectVerdict(newTileHeader(frame+1, 2), red, TooLate)
}

func TestPlayWindow(t *testing.T) {
	for _, test := range []struct {
		name     string
		holdover time.Duration
		lateness time.Duration
		expected Verdict
	}{
		{"earliest", 0, -MaxLead, Accepted},
		{"too early", 0, -MaxLead - 1, TooEarly},
		{"late within the window", 0, 12 * time.Millisecond, Accepted},
		{"late by the window without the clock error", 0, radio.MaxBandError, TooLate},
		{"late within the window less 10 ms of holdover", 40 * time.Second, 2 * time.Millisecond, Accepted},
		{"late beyond the window less 10 ms of holdover", 40 * time.Second, 4 * time.Millisecond, TooLate},
		// Semtech packet forwarder issue 47: unsigned subtraction labels late packets early.
		{"300 ms late", 0, 300 * time.Millisecond, TooLate},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newLockedFixture(t)
			f.now = f.now.Add(test.holdover)
			frame := f.getUpcomingFrame() + 5
			f.advanceTo(frame, test.lateness)
			f.expectVerdict(newTileHeader(frame, 1), red, test.expected)
			if plays := f.playPending(); (len(plays) == 1) != (test.expected == Accepted) {
				t.Errorf("plays are %v", plays)
			}
		})
	}
}

func TestLateTimerSkipsTheFrame(t *testing.T) {
	f := newLockedFixture(t)
	frame := f.getUpcomingFrame()
	f.expectVerdict(newTileHeader(frame, 1), red, Accepted)
	f.expectVerdict(newTileHeader(frame+1, 1), blue, Accepted)
	f.advanceTo(frame, radio.MaxBandError)
	if play, isPlayed := f.Play(f.now); isPlayed {
		t.Errorf("played %v outside its window", play)
	}
	if plays := f.playPending(); len(plays) != 1 || plays[0].Frame != frame+1 {
		t.Errorf("plays are %v, expected frame %d", plays, frame+1)
	}
}

func TestHigherRevisionReplacesLower(t *testing.T) {
	f := newLockedFixture(t)
	frame := f.getUpcomingFrame()
	f.expectVerdict(newTileHeader(frame, 1), red, Accepted)
	f.expectVerdict(newTileHeader(frame+1, 1), red, Accepted)
	f.expectVerdict(newTileHeader(frame, 2), blue, Accepted)
	f.expectVerdict(newTileHeader(frame, 1), red, Duplicate)
	if plays, expected := f.playPending(), []Play{{testEpoch, frame, 2, blue}}; !slices.Equal(plays, expected) {
		t.Errorf("plays are %v, expected %v", plays, expected)
	}
}

func TestBeaconBoundaryDropsReplacedFrames(t *testing.T) {
	f := newLockedFixture(t)
	frame := f.getUpcomingFrame()
	f.expectVerdict(newTileHeader(frame, 10), red, Accepted)
	f.expectVerdict(newTileHeader(frame+1, 10), red, Accepted)
	f.receiveCommand(func(b *radio.Beacon) {
		b.BoundaryCount, b.Boundaries[0] = 1, radio.RevisionBoundary{Frame: frame + 1, Revision: 11}
	})
	for revision := range uint32(10) { // A slow gateway still lists old boundaries.
		f.receiveCommand(func(b *radio.Beacon) {
			b.BoundaryCount, b.Boundaries[0] = 1, radio.RevisionBoundary{Frame: revision, Revision: revision}
		})
	}
	if plays, expected := f.playPending(), []Play{{testEpoch, frame, 10, red}}; !slices.Equal(plays, expected) {
		t.Errorf("plays are %v, expected %v", plays, expected)
	}
}

func TestColorIsHeldAndThenFades(t *testing.T) {
	f := newLockedFixture(t)
	f.expectVerdict(newTileHeader(f.getUpcomingFrame(), 1), red, Accepted)
	f.playPending()
	for elapsed, expected := range map[time.Duration]radio.Color{
		0: red, HoldTime: red, HoldTime + FadeTime/2: radio.NewColor(127, 0, 0), HoldTime + FadeTime: radio.Black, time.Hour: radio.Black,
	} {
		if color := f.GetColor(f.now.Add(elapsed)); color != expected {
			t.Errorf("colour after %v is %#x, expected %#x", elapsed, color, expected)
		}
	}
}

func TestOnlyANewerAssignmentChangesTheAddress(t *testing.T) {
	f := newLockedFixture(t)
	header := newTileHeader(f.getUpcomingFrame(), 1)
	f.expectVerdict(header, red, Accepted)
	retired := radio.Address{LayoutID: testAddress.LayoutID, Tile: testAddress.Tile, Offset: radio.NoSeat, Version: 2}
	if f.ReceiveAssignment(radio.Assignment{BandID: f.GetID() + 1, Address: retired}) || !f.ReceiveAssignment(radio.Assignment{BandID: f.GetID(), Address: retired}) {
		t.Fatal("expected only the band's own assignment to apply")
	}
	f.expectVerdict(header, red, NotAddressed)
	if plays := f.playPending(); len(plays) != 0 {
		t.Errorf("band played %v for its old seat", plays)
	}
	f.Reboot()
	if f.ReceiveAssignment(radio.Assignment{BandID: f.GetID(), Address: testAddress}) || f.GetAddress() != retired {
		t.Errorf("address is %+v after a replay, expected %+v", f.GetAddress(), retired)
	}
}

func TestEvacuationLatchesUntilANewerRelease(t *testing.T) {
	f := newLockedFixture(t)
	expectAfter := func(version uint32, isEvacuating bool, expected radio.Color) {
		t.Helper()
		// Epoch 0 is a gateway that has no clock.
		f.receiveCommand(func(b *radio.Beacon) { b.Epoch, b.EvacuationVersion, b.IsEvacuating = 0, version, isEvacuating })
		if color := f.GetColor(f.now); color != expected {
			t.Errorf("colour is %#x after version %d with IsEvacuating %t, expected %#x", color, version, isEvacuating, expected)
		}
	}
	f.receiveCommand(func(b *radio.Beacon) { b.ControlVersion, b.Mode = 1, radio.ModeSleep })
	expectAfter(5, true, radio.White)
	f.receiveCommand(func(b *radio.Beacon) { b.ControlVersion, b.Mode = 2, radio.ModeShow })
	f.expectVerdict(newTileHeader(f.getUpcomingFrame(), 1), red, Suspended)
	f.Reboot()
	expectAfter(4, false, radio.White)
	expectAfter(5, false, radio.White)
	expectAfter(6, false, radio.Black)
	expectAfter(5, true, radio.Black)
	expectAfter(6, true, radio.White)
}

func TestSleepFollowsTheHighestControlVersion(t *testing.T) {
	f := newLockedFixture(t)
	header := newTileHeader(f.getUpcomingFrame(), 1)
	sleep := func(b *radio.Beacon) { b.ControlVersion, b.Mode = 2, radio.ModeSleep }
	f.receiveCommand(sleep)
	f.expectVerdict(header, red, Suspended)
	if interval := f.GetReportInterval(); interval != SleepReportInterval {
		t.Errorf("report interval is %v while asleep", interval)
	}
	f.receiveCommand(func(b *radio.Beacon) { b.ControlVersion, b.ReportInterval = 3, time.Second })
	f.receiveCommand(sleep)
	f.expectVerdict(header, red, Accepted)
	if interval := f.GetReportInterval(); interval != time.Second {
		t.Errorf("report interval is %v, expected 1s", interval)
	}
}

func TestReceptionDoesNotAllocate(t *testing.T) {
	f := newLockedFixture(t)
	buffer := make([]byte, 0, radio.MaxPacketSize)
	allocationCount := testing.AllocsPerRun(10, func() {
		beacon := f.newBeacon(0, 0)
		beaconErr := f.ReceivePacket(f.now, radio.AppendBeacon(buffer, testReceiver.BroadcastKey, &beacon), &testReceiver)
		tileErr := f.ReceivePacket(f.now, radio.AppendTile(buffer, testReceiver.BroadcastKey, newTileHeader(f.getUpcomingFrame(), 1), []radio.Color{red, blue}), &testReceiver)
		f.now = f.GetWakeTime()
		_, isPlayed := f.Play(f.now)
		if _, isBuilt := f.AppendReport(buffer, f.now, Sensors{}); beaconErr != nil || tileErr != nil || !isPlayed || !isBuilt {
			t.Error("a step failed")
		}
	})
	if allocationCount != 0 {
		t.Errorf("band allocates %v times, expected 0", allocationCount)
	}
}

// BenchmarkArenaFrame is one frame of 62,000 bands: four copies of a tile, one
// beacon and one play each. Thirty operations are one second of a show.
func BenchmarkArenaFrame(b *testing.B) {
	f := newLockedFixture(b)
	bands := slices.Repeat([]Band{f.Band}, 62000)
	for frame := f.getUpcomingFrame(); b.Loop(); frame++ {
		f.advanceTo(frame, -20*time.Millisecond)
		beacon, tile := f.newBeacon(uint16(frame%10), 0), newTile(b, newTileHeader(frame, 1), red)
		for tileBands := range slices.Chunk(bands, radio.MaxTileSeats) {
			for range 4 {
				for index := range tileBands {
					tileBands[index].ReceiveTile(f.now, tile)
				}
			}
			for index := range tileBands {
				tileBands[index].ReceiveBeacon(f.now, &beacon)
				if _, isPlayed := tileBands[index].Play(tileBands[index].GetWakeTime()); !isPlayed {
					b.Fatalf("frame %d was skipped", frame)
				}
			}
		}
	}
}
