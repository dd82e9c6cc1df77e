package radiolink

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

// Packet is a downlink packet. Its times are on the server's clock.
type Packet struct {
	Gateway int
	// Airtime is when the gateway scheduled the packet, as far as the hop's measurement can tell.
	Airtime medium.Interval
	// HopError bounds the error of Airtime.
	HopError int64
	// UsableAt is the later of Airtime.End and the packet's real arrival.
	UsableAt int64

	Data []byte
}

// OutcomeBatch is a gateway's record of one outcome for several copies.
type OutcomeBatch struct {
	Gateway int
	Outcome forward.Outcome
	// Reports holds the concatenated copies.
	Reports []byte
}

// Inbox is what has become usable between two calls of [Server.Collect].
type Inbox struct {
	// Now is the time of the call. Every packet of a later call has this UsableAt or a later one.
	Now int64
	// Packets is ordered by UsableAt.
	Packets  []*Packet
	Outcomes []OutcomeBatch

	reportBytes []byte
}

// inboxQueue holds what has been read and not collected. Its Now is that of the last collection.
// A radio accepts packets at most medium.MaxLeadTime ahead, which bounds their number.
type inboxQueue struct {
	Inbox
	freePackets []*Packet
}

// addTransmissions queues the packets of a datagram that arrived at now, or none if it is malformed.
// offset converts their times to the server's clock, to within hopError.
func (q *inboxQueue) addTransmissions(gateway int, payload []byte, offset, hopError, now int64) error {
	initialCount := len(q.Packets)
	for len(payload) > 0 {
		airtime, data, rest, err := cutTransmission(payload)
		if err != nil {
			q.Packets = q.Packets[:initialCount]
			return err
		}
		payload = rest
		packet := q.allocatePacket()
		packet.Gateway, packet.HopError = gateway, hopError
		packet.Airtime = medium.Interval{Start: airtime.Start + offset, End: airtime.End + offset}
		packet.UsableAt = max(packet.Airtime.End, now)
		packet.Data = append(packet.Data[:0], data...)
		q.Packets = append(q.Packets, packet)
	}
	return nil
}

func (q *inboxQueue) allocatePacket() *Packet {
	last := len(q.freePackets) - 1
	if last < 0 {
		return &Packet{Data: make([]byte, 0, radio.MaxPacketSize)}
	}
	packet := q.freePackets[last]
	q.freePackets = q.freePackets[:last]
	return packet
}

func (q *inboxQueue) addOutcomes(gateway int, payload []byte) error {
	if len(payload)%radio.ReportSize != 1 {
		return fmt.Errorf("%w: outcomes payload has %d bytes", errMalformed, len(payload))
	}
	start := len(q.reportBytes)
	q.reportBytes = append(q.reportBytes, payload[1:]...)
	q.Outcomes = append(q.Outcomes, OutcomeBatch{gateway, forward.Outcome(payload[0]), q.reportBytes[start:]})
	return nil
}

// exchange recycles the content of inbox, and moves to it the outcomes and the packets usable at now.
func (q *inboxQueue) exchange(inbox *Inbox, now int64) {
	q.freePackets = append(q.freePackets, inbox.Packets...)
	q.Now, inbox.Now, inbox.Packets = now, now, inbox.Packets[:0]
	inbox.Outcomes, q.Outcomes = q.Outcomes, inbox.Outcomes[:0]
	inbox.reportBytes, q.reportBytes = q.reportBytes, inbox.reportBytes[:0]
	pending := q.Packets[:0]
	for _, packet := range q.Packets {
		if packet.UsableAt <= now {
			inbox.Packets = append(inbox.Packets, packet)
		} else {
			pending = append(pending, packet)
		}
	}
	q.Packets = pending
	slices.SortFunc(inbox.Packets, func(a, b *Packet) int {
		if a.UsableAt != b.UsableAt {
			return cmp.Compare(a.UsableAt, b.UsableAt)
		}
		return cmp.Compare(a.Airtime.Start, b.Airtime.Start)
	})
}
