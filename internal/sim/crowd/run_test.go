package crowd

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/placement"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/radio"
)

func reserveAddress(t *testing.T) string {
	var reservation placement.Reservation
	port, err := reservation.Allocate(placement.Loopback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return net.JoinHostPort(placement.Loopback, strconv.Itoa(port))
}

// TestCrowdsOverSockets latches the evacuation look, which needs no clock and so no timely scheduling.
func TestCrowdsOverSockets(t *testing.T) {
	s := newSmallScenario()
	s.Bands.ReportInterval = 100 * time.Millisecond
	w := world.New(&world.Manifest{Scenario: s, IsDemo: true})
	v, tiling, err := w.LoadVenue()
	if err != nil {
		t.Fatal(err)
	}
	const emptySeat = 17
	v.Seats[emptySeat].BandID = 0
	var addresses []string
	for index, tiles := range [][2]int{{0, 1}, {1, len(tiling.Tiles)}} {
		member := config.Member{Name: config.NewName(config.RoleCrowd, index), Address: reserveAddress(t), APIAddress: reserveAddress(t)}
		w.Crowds = append(w.Crowds, world.Crowd{Member: member, FirstTile: tiles[0], EndTile: tiles[1], Gateways: []int{0}})
		addresses = append(addresses, member.Address)
	}
	logger, key := slog.New(slog.DiscardHandler), radio.Key(testSecrets.BroadcastKey)
	link, err := radiolink.NewRadio(radiolink.Options{CrowdAddresses: addresses, Key: key, Clock: platform.SystemClock{}, DownlinkKbps: 4000, Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, crowd := range w.Crowds {
		workers.Go(func() {
			if err := Run(ctx, Options{World: w, Node: &config.Node{Name: crowd.Name, Secrets: testSecrets}, Logger: logger}); err != nil {
				t.Error(err)
			}
		})
	}
	var heardBandCount atomic.Int64
	heardBands := map[uint32]bool{}
	workers.Go(func() { _ = link.Run(ctx) })
	workers.Go(func() {
		_ = link.Receive(ctx, func(packets [][]byte) {
			for _, packet := range packets {
				heardBands[(*radio.RawReport)(packet).BandID()] = true
			}
			heardBandCount.Store(int64(len(heardBands)))
		})
	})

	expected := slices.Repeat([]byte{0xff}, 3*len(v.Seats))
	clear(expected[3*emptySeat:][:3])
	beacon := radio.AppendBeacon(nil, key, &radio.Beacon{Event: 1, IsEvacuating: true})
	for range time.Tick(stepInterval) {
		at := radio.LocalTime(platform.SystemClock{}.Now() + stepInterval)
		if err := link.Transmit([]radio.Transmission{{At: at, Packet: beacon}}); err != nil {
			t.Fatal(err)
		}
		picture, err := ReadPicture(ctx, w)
		if err == nil && bytes.Equal(picture, expected) && heardBandCount.Load() == int64(len(v.Seats)-1) {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("timeout: heard %d of %d bands; picture has %d white channels", heardBandCount.Load(), len(v.Seats)-1, bytes.Count(picture, []byte{0xff}))
		}
	}
}

func TestRunRefusesUnknownCrowd(t *testing.T) {
	w := world.New(&world.Manifest{Scenario: newSmallScenario()})
	if err := Run(t.Context(), Options{World: w, Node: &config.Node{Name: "crowd/0"}}); err == nil {
		t.Error("Run accepted a crowd that the manifest does not list")
	}
}
