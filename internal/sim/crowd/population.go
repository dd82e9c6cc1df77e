package crowd

import (
	"math"
	"math/rand/v2"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// maxReachableLoss is the highest loss of a band's best link at which the show waits for it to synchronise.
const maxReachableLoss = 0.5

// populationOptions describes the bands of one region.
type populationOptions struct {
	scenario           *scenario.Scenario
	secrets            config.Secrets
	venue              *venue.Venue
	tiling             *venue.Tiling
	firstTile, endTile int
	// hasSpares enables spare bands. A checked run has none, since its checker knows one band for each seat.
	hasSpares bool
	// now is the reference time at which the bands are switched on.
	now int64
}

// population is the bands of one region and their radio medium. It has no I/O and reads no clock.
// A band is identified by its index, and each cell is a contiguous range of indexes.
type population struct {
	scenario      *scenario.Scenario
	venue         *venue.Venue
	tiling        *venue.Tiling
	hasSpares     bool
	bandMasterKey radio.Key
	broadcastKey  radio.Key
	medium        *medium.Medium
	random        *rand.Rand

	// These have one element for each band.
	devices   []device
	reporters []reporter
	seats     []int32
	indexByID map[uint32]int32

	cells []cell
	// listeners holds, for each tile, the bands whose address is in it.
	listeners map[uint16][]cellListeners
	// tiles holds the keys of listeners.
	tiles             radiolink.TileSet
	hasAddressChanged bool
	deliveries        []delivery

	// now is the reference time up to which every band has been simulated.
	now int64
	// Reports are counted from showStart, and stop at showEnd.
	showStart, showEnd int64

	// The results of the last step.
	plays           []check.Play
	reports         []sentReport
	reportReceivers []uint16
	reportBuffer    radio.RawReport

	counters counters
}

// cell is the bands that sit in one tile's seats, whatever their addresses have become.
type cell struct {
	firstBand, endBand int
	receptions         []reception
	// hasAcceptedLastTile holds the bands that have accepted a packet with the header lastTile.
	lastTile            radio.TileHeader
	hasAcceptedLastTile medium.Mask
}

// counters are a population's cumulative statistics.
type counters struct {
	// scheduledReports and sentReports cover the show only.
	scheduledReports, sentReports int64
	// latePackets arrived after their scheduled end, by at most maxPacketDelay nanoseconds.
	packets, latePackets, invalidPackets int64
	maxPacketDelay, maxHopError          int64
}

func newPopulation(options populationOptions) (*population, error) {
	p := &population{
		scenario:      options.scenario,
		venue:         options.venue,
		tiling:        options.tiling,
		hasSpares:     options.hasSpares,
		bandMasterKey: radio.Key(options.secrets.BandMasterKey),
		broadcastKey:  radio.Key(options.secrets.BroadcastKey),
		random:        rand.New(rand.NewPCG(options.scenario.Seed, ^uint64(options.firstTile))),
		indexByID:     map[uint32]int32{},
		now:           options.now,
		showStart:     math.MaxInt64,
		showEnd:       math.MaxInt64,
	}
	var cellSeats [][]int32
	for _, tile := range options.tiling.Tiles[options.firstTile:options.endTile] {
		seats := listBandSeats(p.venue, tile)
		p.cells = append(p.cells, cell{firstBand: len(p.seats), endBand: len(p.seats) + len(seats)})
		p.seats, cellSeats = append(p.seats, seats...), append(cellSeats, seats)
	}
	var err error
	if p.medium, err = medium.New(medium.Model{
		Radio:                p.scenario.Radio.GetModel(),
		BurstLength:          p.scenario.Radio.BurstLength,
		MaxGatewaysPerReport: p.scenario.Radio.MaxGatewaysPerReport,
		Seed:                 p.random.Uint64(),
	}, p.venue, cellSeats); err != nil {
		return nil, err
	}
	p.provisionBands()
	p.indexListeners()
	return p, nil
}

func (p *population) provisionBands() {
	p.devices, p.reporters = make([]device, len(p.seats)), make([]reporter, len(p.seats))
	wearers := newWearerDistribution(p.scenario.Bands)
	for cellIndex, c := range p.cells {
		for index := c.firstBand; index < c.endBand; index++ {
			seat := p.seats[index]
			// Seeding by seat makes a band the same however the venue is divided into crowds.
			random := rand.New(rand.NewPCG(p.scenario.Seed, uint64(seat)))
			p.devices[index].oscillator = newOscillator(random, p.scenario.Bands.ClockDriftPPM)
			p.installFirmware(index, p.venue.Seats[seat].BandID, band.Stored{Address: p.tiling.GetAddress(seat)})
			p.reporters[index] = reporter{
				wearer:      wearers.draw(random, p.now),
				rateFactor:  1,
				cell:        int32(cellIndex),
				isReachable: p.medium.GetLowestLoss(cellIndex, index-c.firstBand) <= maxReachableLoss,
			}
			p.scheduleReport(index, p.devices[index].oscillator.read(p.now))
		}
	}
}

// installFirmware makes the device at index the band with the given ID.
func (p *population) installFirmware(index int, id uint32, stored band.Stored) {
	p.indexByID[id] = int32(index)
	p.devices[index].firmware = band.New(band.Config{
		ID: id, Key: radio.DeriveBandKey(p.bandMasterKey, id), ReportInterval: p.scenario.Bands.ReportInterval, DriftPPM: getDriftBound(p.scenario),
	}, stored)
}

// getDriftBound returns the drift that the firmware is built for: the tolerances of the band's oscillator
// and the clock master's, as their data sheets would give them. No band learns its own drift.
func getDriftBound(s *scenario.Scenario) uint32 {
	return max(band.DefaultDriftPPM, uint32(math.Ceil(s.Bands.ClockDriftPPM+s.Cluster.ClockDriftPPM))+1)
}

// step simulates every band until reference time now, and replaces plays and reports with the results.
// It borrows packets, which must be ordered by UsableAt and usable between the previous now and this one.
func (p *population) step(now int64, packets []*radiolink.Packet) {
	p.plays, p.reports, p.reportReceivers = p.plays[:0], p.reports[:0], p.reportReceivers[:0]
	p.now = now
	p.routePackets(packets)
	for cellIndex := range p.cells {
		c := &p.cells[cellIndex]
		for _, r := range c.receptions {
			p.deliver(cellIndex, r)
		}
		c.receptions = c.receptions[:0]
		for index := c.firstBand; index < c.endBand; index++ {
			if local := p.devices[index].oscillator.read(now); p.devices[index].hasDueTimer(local) {
				p.runTimers(index, local)
			}
		}
	}
	if p.hasAddressChanged {
		p.indexListeners()
	}
}

// runTimers fires, in order, one band's play and report timers that are due at its reading until.
func (p *population) runTimers(index int, until radio.LocalTime) {
	for d := &p.devices[index]; d.hasDueTimer(until); {
		wakeTime := d.firmware.GetWakeTime()
		if d.nextReportAt < wakeTime {
			p.fireReportTimer(index)
		} else if play, isPlayed := d.firmware.Play(wakeTime); isPlayed {
			p.plays = append(p.plays, check.Play{
				Band: int32(index), Color: play.Color, Epoch: play.Epoch, Frame: play.Frame, Revision: play.Revision,
				At: d.oscillator.getReferenceTime(wakeTime),
			})
		}
	}
}

// countUnsynchronized returns the number of reachable bands that lack a clock or an event.
func (p *population) countUnsynchronized() int {
	count := 0
	for index := range p.devices {
		d := &p.devices[index]
		if p.reporters[index].isReachable && (!d.firmware.IsLocked(d.oscillator.read(p.now)) || d.firmware.GetStored().Event == 0) {
			count++
		}
	}
	return count
}

// getColor returns what the LED of a band shows.
func (p *population) getColor(index int) radio.Color {
	d := &p.devices[index]
	return d.firmware.GetColor(d.oscillator.read(p.now))
}
