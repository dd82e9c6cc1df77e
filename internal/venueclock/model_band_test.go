package venueclock

import (
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/radio"
)

// This file is the model's radio side: real band logic, judged by true time.

const (
	beaconInterval = 267 * time.Millisecond
	// offeredFrameStride offers every third frame, which keeps the model fast.
	offeredFrameStride = 3
)

type modelBand struct {
	band.Band
	clock oscillator
	// The band hears gateways 0 to gatewayCount-1.
	gatewayCount int
	// isBeaconLost leaves the band with tiles only, the worst case for holdover.
	isBeaconLost bool
	lastFrame    uint32
	playedCount  int
	offeredCount int
}

func (m *model) startBands() {
	for index := range m.gateways {
		m.bands = append(m.bands, &modelBand{Band: band.New(band.Config{}, band.Stored{}), clock: m.drawOscillator(150), gatewayCount: index + 1})
	}
	m.repeatOn(&modelNode{}, 0, func() time.Duration {
		for _, b := range m.bands {
			m.offerFrame(b)
		}
		return offeredFrameStride * radio.FrameInterval
	})
}

func (m *model) broadcastBeacon(index int) {
	gateway := m.gateways[index]
	now := gateway.clock.read(m.now)
	beacon := radio.Beacon{Gateway: uint16(index)}
	gateway.core.read(now).StampBeacon(&beacon, now)
	for _, b := range m.bands {
		if index < b.gatewayCount && !b.isBeaconLost && m.random.IntN(20) != 0 {
			b.ReceiveBeacon(b.clock.read(m.now), &beacon)
			m.scheduleWake(b)
		}
	}
}

// offerFrame gives b the next frame of its epoch whatever the state of the hubs
// and gateways, so that only the band's own decision prevents a wrong play.
func (m *model) offerFrame(b *modelBand) {
	epoch := b.GetStored().Epoch
	truth, _ := m.getTruth(epoch)
	var tile radio.Tile
	packet := radio.AppendTile(nil, radio.Key{}, radio.TileHeader{Epoch: epoch, Frame: radio.GetFrameAt(truth) + 2}, []radio.Color{radio.White})
	if err := radio.ParseTile(packet, radio.Key{}, &tile); err != nil {
		m.fail("ParseTile: %v", err)
	}
	b.offeredCount++
	b.ReceiveTile(b.clock.read(m.now), &tile)
	m.scheduleWake(b)
}

func (m *model) scheduleWake(b *modelBand) {
	if b.GetWakeTime() == band.Never {
		return
	}
	m.schedule(max(b.clock.getTrueTime(b.GetWakeTime())-m.now, 1), func() {
		if now := b.clock.read(m.now); now >= b.GetWakeTime() {
			if play, isPlayed := b.Play(now); isPlayed {
				m.checkPlay(b, play)
			}
			m.scheduleWake(b)
		}
	})
}

func (m *model) checkPlay(b *modelBand, play band.Play) {
	truth, _ := m.getTruth(play.Epoch)
	playError := truth.Sub(radio.GetPlayTime(play.Frame)).Abs()
	switch {
	case playError > radio.PlayTolerance:
		m.fail("frame %d played %v from its play time", play.Frame, playError)
	case play.Frame <= b.lastFrame:
		m.fail("frame %d played after frame %d", play.Frame, b.lastFrame)
	case play.Frame > m.state.LeaseFrame:
		m.fail("frame %d played beyond the lease at %d", play.Frame, m.state.LeaseFrame)
	}
	m.worstPlayError = max(m.worstPlayError, playError)
	b.lastFrame = play.Frame
	b.playedCount++
}

// countSkips runs the model for duration and returns the frames skipped meanwhile.
func (m *model) countSkips(duration time.Duration) int {
	getSkipCount := func() (skipCount int) {
		for _, b := range m.bands {
			skipCount += b.offeredCount - b.playedCount
		}
		return skipCount
	}
	// Stop just before an offer, when no frame is pending.
	const period = offeredFrameStride * radio.FrameInterval
	m.runFor(period - (m.now+1)%period)
	before := getSkipCount()
	m.runFor(duration / period * period)
	return getSkipCount() - before
}
