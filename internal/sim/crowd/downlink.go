package crowd

import (
	"slices"
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/radio"
)

// delivery is a downlink packet whose MAC has been verified, once for all bands.
type delivery struct {
	packet *radiolink.Packet
	// kind selects which of the following fields is valid.
	kind        radio.Kind
	tile        radio.Tile
	beacon      radio.Beacon
	assignments []radio.Assignment
}

// reception is a delivery, and the bands of one cell that listen for it.
type reception struct {
	delivery  *delivery
	listeners medium.Mask
}

type cellListeners struct {
	cell  int
	bands medium.Mask
}

// indexListeners rebuilds listeners from the bands' addresses.
func (p *population) indexListeners() {
	p.listeners, p.hasAddressChanged = map[uint16][]cellListeners{}, false
	for cellIndex, c := range p.cells {
		for index := c.firstBand; index < c.endBand; index++ {
			address := p.devices[index].firmware.GetAddress()
			if address.Offset == radio.NoSeat {
				continue
			}
			listeners := p.listeners[address.Tile]
			if len(listeners) == 0 || listeners[len(listeners)-1].cell != cellIndex {
				listeners = append(listeners, cellListeners{cell: cellIndex})
				p.listeners[address.Tile] = listeners
			}
			listeners[len(listeners)-1].bands.Add(index - c.firstBand)
		}
	}
	p.tiles = nil
	for tile := range p.listeners {
		p.tiles.Add(tile)
	}
}

// routePackets parses packets and appends each to the receptions of the cells that listen for it.
func (p *population) routePackets(packets []*radiolink.Packet) {
	p.deliveries = slices.Grow(p.deliveries[:0], len(packets))[:len(packets)]
	for index, packet := range packets {
		p.counters.recordArrival(packet)
		d := &p.deliveries[index]
		if err := d.parse(packet, p.broadcastKey); err != nil {
			p.counters.invalidPackets++
		} else if d.kind.IsTile() {
			for position := range uint16(d.tile.GetGroupSize()) {
				for _, listeners := range p.listeners[d.tile.Tile+position] {
					p.cells[listeners.cell].receptions = append(p.cells[listeners.cell].receptions, reception{d, listeners.bands})
				}
			}
		} else {
			if d.kind == radio.KindAssignments && p.hasSpares {
				p.issueSpares(d.assignments, packet.UsableAt)
			}
			for _, cellIndex := range p.medium.GetCellsInRange(packet.Gateway) {
				p.cells[cellIndex].receptions = append(p.cells[cellIndex].receptions, reception{d, medium.AllBands})
			}
		}
	}
}

func (c *counters) recordArrival(packet *radiolink.Packet) {
	c.packets++
	c.maxHopError = max(c.maxHopError, packet.HopError)
	if delay := packet.UsableAt - packet.Airtime.End; delay > 0 {
		c.latePackets++
		c.maxPacketDelay = max(c.maxPacketDelay, delay)
	}
}

func (d *delivery) parse(packet *radiolink.Packet, key radio.Key) (err error) {
	data := packet.Data
	d.packet, d.kind = packet, radio.GetKind(data)
	switch {
	case d.kind.IsTile():
		return radio.ParseTile(data, key, &d.tile)
	case d.kind == radio.KindBeacon:
		if err := radio.ParseBeacon(data, key, &d.beacon); err != nil {
			return err
		}
		// The delay is the airtime plus any time by which the network hop overran it. The hop's
		// measurement is not exact, so its error becomes part of the beacon's.
		delay := time.Duration(packet.UsableAt - packet.Airtime.Start)
		d.beacon.AddDelay(delay, time.Duration(packet.HopError))
		return nil
	default:
		d.assignments, err = radio.ParseAssignments(data, key, d.assignments[:0])
		return err
	}
}

// deliver passes a packet through the medium to the bands of one cell.
func (p *population) deliver(cellIndex int, r reception) {
	c, d := &p.cells[cellIndex], r.delivery
	receivers := p.medium.PropagateDownlink(cellIndex, d.packet.Gateway, d.packet.Airtime, r.listeners)
	switch d.kind {
	case radio.KindBeacon:
		p.deliverBeacon(c, d, receivers)
	case radio.KindAssignments:
		p.deliverAssignments(c, d, receivers)
	default:
		p.deliverTile(c, d, receivers)
	}
}

func (p *population) deliverBeacon(c *cell, d *delivery, receivers medium.Mask) {
	for offset := range receivers.All() {
		target := &p.devices[c.firstBand+offset]
		now := target.oscillator.read(d.packet.UsableAt)
		if target.hasDueTimer(now) {
			p.runTimers(c.firstBand+offset, now)
		}
		interval := target.firmware.GetReportInterval()
		target.firmware.ReceiveBeacon(now, &d.beacon)
		if target.firmware.GetReportInterval() < interval {
			p.advanceReport(c.firstBand+offset, now)
		}
	}
}

// deliverTile skips the bands that have accepted the same frame and revision of the group, as they would ignore this packet.
func (p *population) deliverTile(c *cell, d *delivery, receivers medium.Mask) {
	header := d.tile.TileHeader
	if header.Symbol = 0; c.lastTile != header {
		c.lastTile, c.hasAcceptedLastTile = header, medium.Mask{}
	}
	for offset := range receivers.Subtract(c.hasAcceptedLastTile).All() {
		target := &p.devices[c.firstBand+offset]
		now := target.oscillator.read(d.packet.UsableAt)
		if target.hasDueTimer(now) {
			p.runTimers(c.firstBand+offset, now)
		}
		if target.firmware.ReceiveTile(now, &d.tile) == band.Accepted {
			c.hasAcceptedLastTile.Add(offset)
		}
	}
}

// deliverAssignments gives each assignment only to the band that it names, since every other ignores it.
func (p *population) deliverAssignments(c *cell, d *delivery, receivers medium.Mask) {
	for _, assignment := range d.assignments {
		found, isKnown := p.indexByID[assignment.BandID]
		index := int(found)
		if !isKnown || index < c.firstBand || index >= c.endBand || !receivers.Contains(index-c.firstBand) {
			continue
		}
		target := &p.devices[index]
		p.runTimers(index, target.oscillator.read(d.packet.UsableAt))
		previous := target.firmware.GetAddress()
		target.firmware.ReceiveAssignment(assignment)
		c.hasAcceptedLastTile.Remove(index - c.firstBand) // A new address discards buffered frames.
		if current := target.firmware.GetAddress(); current.Tile != previous.Tile || current.Offset != previous.Offset {
			p.hasAddressChanged = true
		}
	}
}
