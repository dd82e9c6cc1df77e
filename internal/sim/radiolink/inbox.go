package radiolink

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

// Limits of what a server holds between two calls of Collect. Beyond either it stops reading, and the
// gateways count what they then cannot write. Each is several seconds of the arena's traffic.
const (
	maxPendingPacketCount = 1 << 18
	maxPendingReportBytes = 64 << 20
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
	Gateway   int
	Outcome   forward.Outcome
	ArrivedAt int64
	// Reports holds the concatenated copies.
	Reports []byte
}

// Inbox is what has become usable between two calls of [Server.Collect].
type Inbox struct {
	// Now is the time of the call. Every packet of a later call has a later UsableAt.
	Now int64
	// Packets is ordered by UsableAt.
	Packets  []*Packet
	Outcomes []OutcomeBatch

	reportBytes []byte
}

// inboxQueue holds what has arrived and has not been collected.
type inboxQueue struct {
	Inbox
	freePackets []*Packet
}

func (q *inboxQueue) isFull() bool {
	return len(q.Packets) >= maxPendingPacketCount || len(q.reportBytes) >= maxPendingReportBytes
}

// addDownlink queues the packets of a downlink payload that arrived at now, or none if it is malformed.
func (q *inboxQueue) addDownlink(gateway int, payload []byte, crowdBound, now int64) error {
	if len(payload) < timeSize {
		return fmt.Errorf("%w: downlink payload has %d bytes", errMalformed, len(payload))
	}
	offset, hopError := estimateOffset(crowdBound, getTime(payload))
	initialCount := len(q.Packets)
	for payload = payload[timeSize:]; len(payload) > 0; {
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

func (q *inboxQueue) addOutcomes(gateway int, payload []byte, now int64) error {
	if len(payload)%radio.ReportSize != 1 {
		return fmt.Errorf("%w: outcomes payload has %d bytes", errMalformed, len(payload))
	}
	start := len(q.reportBytes)
	q.reportBytes = append(q.reportBytes, payload[1:]...)
	q.Outcomes = append(q.Outcomes, OutcomeBatch{gateway, forward.Outcome(payload[0]), now, q.reportBytes[start:]})
	return nil
}

// exchange recycles the content of inbox, and moves to it the outcomes and the packets usable at now.
func (q *inboxQueue) exchange(inbox *Inbox, now int64) {
	q.freePackets = append(q.freePackets, inbox.Packets...)
	inbox.Now, inbox.Packets = now, inbox.Packets[:0]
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
}

func (i *Inbox) sortPackets() {
	slices.SortFunc(i.Packets, func(a, b *Packet) int {
		if a.UsableAt != b.UsableAt {
			return cmp.Compare(a.UsableAt, b.UsableAt)
		}
		return cmp.Compare(a.Airtime.Start, b.Airtime.Start)
	})
}
