package transmit

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// testHardware is a clock that starts just after the hand-off of frame 99, and a radio that records what it is given.
type testHardware struct {
	radio.Radio
	transmitter    *Transmitter
	startedAt      time.Time
	isSynchronized bool
	err            error
	// onTransmit, unless it is nil, is called after each hand-off.
	onTransmit func()

	mutex      sync.Mutex
	tileCounts map[uint32]int
	revisions  map[uint32]uint32
	beacons    []radio.Beacon
	overlaps   int
	busyUntil  radio.LocalTime
}

func (h *testHardware) Read() venueclock.Reading {
	reading := readAtHandoff(99, time.Millisecond+time.Since(h.startedAt))
	reading.IsSynchronized = h.isSynchronized
	return reading
}

func (h *testHardware) GetCapabilities() radio.Capabilities {
	return radio.Capabilities{TransmitterCount: 2, TransmitterKbps: 2000}
}

func (h *testHardware) Transmit(transmissions []radio.Transmission) error {
	if h.onTransmit != nil {
		defer h.onTransmit()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, transmission := range transmissions {
		if transmission.At < max(h.busyUntil, h.Read().Local) {
			h.overlaps++
		}
		h.busyUntil = transmission.At.Add(radio.GetAirtime(len(transmission.Packet), 2000))
		var beacon radio.Beacon
		if header, err := radio.PeekTileHeader(transmission.Packet); err == nil {
			h.tileCounts[header.Frame]++
			h.revisions[header.Frame] = header.Revision
		} else if radio.ParseBeacon(transmission.Packet, radio.Key{1}, &beacon) == nil {
			h.beacons = append(h.beacons, beacon)
		}
	}
	return h.err
}

// runForTenFrames runs a transmitter through the hand-offs of frames 100 to 109. Frame 105 arrives 10 ms late.
func runForTenFrames(t *testing.T, hardware *testHardware) (status Status) {
	synctest.Test(t, func(t *testing.T) {
		hardware.startedAt, hardware.tileCounts, hardware.revisions = time.Now(), map[uint32]int{}, map[uint32]uint32{}
		env := &platform.Environment{
			Config: &config.Node{Name: "gateway/7", Secrets: config.Secrets{BroadcastKey: config.Key{1}}},
			Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		}
		transmitter := New(env, hardware, hardware, func() radio.Beacon { return radio.Beacon{Event: 3} })
		hardware.transmitter = transmitter
		transmitter.SetSchedule(testSchedule)
		for number := uint32(100); number < 115; number++ {
			if number != 105 {
				transmitter.AddFrame(newFrame(number, 1))
			}
		}
		time.AfterFunc(feed.GetHandoffTime(105).Sub(hardware.Read().Time)+10*time.Millisecond, func() { transmitter.AddFrame(newFrame(105, 1)) })
		ctx, cancel := context.WithTimeout(t.Context(), 10*radio.FrameInterval)
		defer cancel()
		if err := transmitter.Run(ctx); err != nil {
			t.Fatal(err)
		}
		status = transmitter.GetStatus()
	})
	return status
}

func TestTransmitterSendsEveryFrameAndBeacon(t *testing.T) {
	hardware := &testHardware{isSynchronized: true}
	status := runForTenFrames(t, hardware)
	expected := Status{Counters: Counters{SentTilePackets: 10 * testPacketCount, SentBeacons: 11}, BufferedFrameCount: 5, IsTransmitting: true}
	if status != expected || hardware.tileCounts[105] != testPacketCount || hardware.overlaps != 0 {
		t.Errorf("status is %+v, tile counts are %v, and %d packets were late or overlapped", status, hardware.tileCounts, hardware.overlaps)
	}
	beacon := hardware.beacons[1]
	if lead := radio.GetPlayTime(100).Sub(beacon.Time); beacon.Gateway != 7 || beacon.Event != 3 || beacon.BoundaryCount != 1 || lead.Round(time.Millisecond) != 38*time.Millisecond {
		t.Errorf("beacon is %+v, %v before play-at", beacon, lead)
	}
}

func TestUnsynchronizedTransmitterSendsOnlyBeacons(t *testing.T) {
	hardware := &testHardware{}
	if status := runForTenFrames(t, hardware); status.IsTransmitting || len(hardware.tileCounts) != 0 || len(hardware.beacons) != 11 {
		t.Errorf("status is %+v, tile counts are %v, and %d beacons were sent", status, hardware.tileCounts, len(hardware.beacons))
	}
}

func TestRadioErrorsAreCounted(t *testing.T) {
	if status := runForTenFrames(t, &testHardware{isSynchronized: true, err: errors.New("unplugged")}); status.IsTransmitting || status.RadioErrors < 10 {
		t.Errorf("status is %+v", status)
	}
}

func TestRevisionThatArrivedDuringStallIsSent(t *testing.T) {
	hardware := &testHardware{isSynchronized: true}
	hardware.onTransmit = func() {
		if len(hardware.tileCounts) == 1 { // Frame 100 has been handed off.
			const stall = 45 * time.Millisecond
			time.AfterFunc(stall+drainTime/2, func() { hardware.transmitter.AddFrame(newFrame(101, 2)) })
			time.Sleep(stall)
		}
	}
	if runForTenFrames(t, hardware); hardware.revisions[101] != 2 {
		t.Errorf("frames were sent in revisions %v", hardware.revisions)
	}
}
