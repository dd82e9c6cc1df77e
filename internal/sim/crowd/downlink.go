package crowd

import (
	"slices"
	"time"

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
			for _, listeners := range p.listeners[d.tile.Tile] {
				p.cells[listeners.cell].receptions = append(p.cells[listeners.cell].receptions, reception{d, listeners.bands})
			}
		} else {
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
	packet, firstBand := r.delivery.packet, p.cells[cellIndex].firstBand
	receivers := p.medium.PropagateDownlink(cellIndex, packet.Gateway, packet.Airtime, r.listeners)
	if r.delivery.kind == radio.KindAssignments {
		p.deliverAssignments(cellIndex, r.delivery, receivers)
		return
	}
	isBeacon, devices := r.delivery.kind == radio.KindBeacon, p.devices[firstBand:]
	for offset := range receivers.All() {
		d := &devices[offset]
		now := d.oscillator.read(packet.UsableAt)
		if d.hasDueTimer(now) {
			p.runTimers(firstBand+offset, now)
		}
		if isBeacon {
			d.firmware.ReceiveBeacon(now, &r.delivery.beacon)
		} else {
			d.firmware.ReceiveTile(now, &r.delivery.tile)
		}
	}
}

// deliverAssignments gives each assignment only to the band that it names, since every other ignores it.
func (p *population) deliverAssignments(cellIndex int, d *delivery, receivers medium.Mask) {
	c := &p.cells[cellIndex]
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
		if current := target.firmware.GetAddress(); current.Tile != previous.Tile || current.Offset != previous.Offset {
			p.hasAddressChanged = true
		}
	}
}
