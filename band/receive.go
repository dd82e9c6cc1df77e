package band

import (
	"time"

	"github.com/serinth-live/serinth/radio"
)

// Receiver describes the band's radio hardware.
type Receiver struct {
	BroadcastKey radio.Key
	// Kbps is the bit rate of a gateway's transmitter.
	Kbps int
	// TimestampError bounds the distance between the true end of a packet and
	// the reading that is passed to ReceivePacket.
	TimestampError time.Duration
}

// ReceivePacket verifies and handles a downlink packet whose last bit arrived at
// now. It borrows packet. On error the band is unchanged.
func (b *Band) ReceivePacket(now radio.LocalTime, packet []byte, receiver *Receiver) error {
	switch kind := radio.GetKind(packet); {
	case kind.IsTile():
		var tile radio.Tile
		if err := radio.ParseTile(packet, receiver.BroadcastKey, &tile); err != nil {
			return err
		}
		b.ReceiveTile(now, &tile)
	case kind == radio.KindBeacon:
		var beacon radio.Beacon
		if err := radio.ParseBeacon(packet, receiver.BroadcastKey, &beacon); err != nil {
			return err
		}
		beacon.AddDelay(radio.GetAirtime(len(packet), receiver.Kbps), receiver.TimestampError)
		b.ReceiveBeacon(now, &beacon)
	case kind == radio.KindAssignments:
		var buffer [radio.MaxAssignments]radio.Assignment
		assignments, err := radio.ParseAssignments(packet, receiver.BroadcastKey, buffer[:0])
		if err != nil {
			return err
		}
		for _, assignment := range assignments {
			b.ReceiveAssignment(assignment)
		}
	default:
		return radio.ErrMalformed
	}
	return nil
}

// ReceiveBeacon handles a verified beacon whose Time is the venue time at now;
// see radio.Beacon.AddDelay. It does not modify or keep beacon.
func (b *Band) ReceiveBeacon(now radio.LocalTime, beacon *radio.Beacon) {
	// These two are ordered across epochs, so a gateway without a clock can send them.
	b.applyEvacuation(beacon)
	if beacon.Event > b.stored.Event {
		b.startEvent(beacon.Event)
	}
	if beacon.Epoch < b.stored.Epoch {
		return
	}
	if beacon.Epoch > b.stored.Epoch {
		b.startEpoch(beacon.Epoch)
	}
	if beacon.ControlVersion > b.controlVersion {
		b.controlVersion, b.reportInterval = beacon.ControlVersion, beacon.ReportInterval
		b.setMode(beacon.Mode)
	}
	for _, boundary := range beacon.Boundaries[:beacon.BoundaryCount] {
		b.player.revisions.add(boundary)
	}
	if beacon.IsProbing && b.clock.addBeacon(now, beacon) {
		b.scheduleWake(now)
	}
}

// ReceiveAssignment handles a verified assignment and reports whether it changed
// the band's address.
func (b *Band) ReceiveAssignment(assignment radio.Assignment) bool {
	if assignment.BandID != b.config.ID || assignment.Address.Version <= b.stored.Address.Version {
		return false
	}
	b.stored.Address.Version = assignment.Address.Version
	if b.stored.Address != assignment.Address { // A resent address must not cost a frame.
		b.stored.Address = assignment.Address
		b.player.discardPending()
	}
	return true
}

func (b *Band) applyEvacuation(beacon *radio.Beacon) {
	isNewer := beacon.EvacuationVersion > b.stored.EvacuationVersion
	winsTie := beacon.EvacuationVersion == b.stored.EvacuationVersion && beacon.IsEvacuating
	if !isNewer && !winsTie {
		return
	}
	b.stored.EvacuationVersion, b.stored.IsEvacuating = beacon.EvacuationVersion, beacon.IsEvacuating
	if beacon.IsEvacuating {
		b.player.discardPending()
	}
}

func (b *Band) setMode(mode radio.Mode) {
	if mode == b.mode {
		return
	}
	b.mode = mode
	b.reporter.finalReportCount = 0
	b.player.discardPending()
}

// startEpoch discards all state that refers to the previous time scale. The
// LED keeps fading on the band's own oscillator.
func (b *Band) startEpoch(epoch uint32) {
	b.stored.Epoch = epoch
	b.controlVersion = 0
	b.clock = clock{driftPPM: b.config.DriftPPM}
	b.player.discardPending()
	b.player.nextFrame, b.player.revisions = 0, revisionFloor{}
}
