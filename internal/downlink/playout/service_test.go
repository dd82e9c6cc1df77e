package playout

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

type testClock struct{ startedAt time.Time }

func (c testClock) Read() venueclock.Reading {
	return venueclock.Reading{Epoch: 1, Time: radio.VenueTime(time.Minute + time.Since(c.startedAt)), IsSynchronized: true}
}

// tileSink keeps the first tile of the last frame that arrived.
type tileSink struct {
	key  radio.Key
	tile atomic.Pointer[radio.Tile]
}

func (*tileSink) SetSchedule(feed.Schedule) {}

func (s *tileSink) AddFrame(frame feed.Frame) bool {
	for packet := range frame.GetPackets() {
		var tile radio.Tile
		if radio.ParseTile(slices.Clone(packet.Data), s.key, &tile) == nil {
			s.tile.Store(&tile)
			break
		}
	}
	return true
}

const waitTimeout = time.Minute

// startService runs one hub's service and a gateway's feed client.
func startService(t *testing.T) (*Service, *tileSink) {
	cluster, clock := transporttest.NewCluster(t, 1, 1), testClock{time.Now()}
	env := cluster.NewEnvironment("hub/0")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	machine := new(controltest.Log).NewMachine(env, endpoint)
	machine.SetClock(func() (radio.VenueTime, uint32) { return clock.Read().Time, 1 })
	service := NewService(env, endpoint, machine, show.NewPlayback(machine), &render.Cache{}, clock)
	controltest.Start(t, machine)

	gatewayEnv := cluster.NewEnvironment("gateway/1")
	gatewayEndpoint, _ := transporttest.StartEndpoint(t, gatewayEnv)
	sink := &tileSink{key: radio.Key(gatewayEnv.Config.Secrets.BroadcastKey)}
	client := feed.NewClient(gatewayEnv, gatewayEndpoint, func() []config.Member { return cluster.Hubs }, sink, feed.TransportStream)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() { _ = service.Run(t.Context()) })
	workers.Go(func() { _ = client.Run(t.Context()) })
	return service, sink
}

func setVenue(t *testing.T, service *Service, seatCount int, model venue.RadioModel) (layoutID uint16) {
	v, err := venue.Generate(venue.Layout{Shape: venue.ShapeField, DiameterM: 40, SeatCount: seatCount, GatewayCount: 2})
	if err == nil {
		_, err = service.machine.SetVenue(t.Context(), "", v, model)
	}
	if err != nil {
		t.Fatal(err)
	}
	return venue.NewTiling(v).LayoutID
}

func TestCueReachesGatewayInEachVenue(t *testing.T) {
	t.Parallel()
	service, sink := startService(t)
	cue, err := service.playback.FireCue(t.Context(), "", show.CueRequest{Layer: show.Layer{Effect: "solid", Params: show.Params{Color: "#ff0000"}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, seatCount := range []int{300, 500} {
		layoutID := setVenue(t, service, seatCount, venue.DefaultRadioModel)
		asynctest.WaitUntil(t, waitTimeout, "the gateway has a red tile of the venue", func() bool {
			tile := sink.tile.Load()
			if tile == nil || tile.LayoutID != layoutID || tile.Revision != cue.Revision {
				return false
			}
			color, _ := tile.GetColor(0)
			return color == radio.NewColor(255, 0, 0)
		})
		if problems := service.GetProblems(); len(problems) != 0 {
			t.Errorf("problems are %q", problems)
		}
	}
}

func TestUnusableRadioModelIsReported(t *testing.T) {
	t.Parallel()
	service, _ := startService(t)
	setVenue(t, service, 300, venue.RadioModel{RangeM: 100, DownlinkKbps: 10})
	asynctest.WaitUntil(t, waitTimeout, "the status names the cause", func() bool { return strings.Contains(service.GetProblems()[0], "downlink_kbps is 10") })
}
