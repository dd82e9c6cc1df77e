package input

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol/protocoltest"
	"github.com/serinth-live/serinth/internal/downlink/input/udpgroup"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

const (
	mainDesk   = 1
	backupDesk = 2
	startTime  = radio.VenueTime(time.Hour)
)

var testWallTime = time.Unix(1_800_000_000, 0)

// newVenue returns seatCount seats in a row, the first half in section A.
func newVenue(seatCount int) *venue.Venue {
	v := &venue.Venue{Sections: []string{"A", "=B"}}
	for index := range seatCount {
		v.Seats = append(v.Seats, venue.Seat{Section: int32(2 * index / seatCount), Row: "1", Seat: fmt.Sprint(index + 1), X: int32(500 * index)})
	}
	return v
}

func withAddresses(input client.Input) client.Input {
	input.Listen, input.Sources = "127.0.0.1:5568", []string{"10.0.0.0/24"}
	return input
}

// harness is a receiver for 600 seats, with a clock and desks that number their packets.
type harness struct {
	*receiver
	t         testing.TB
	now       radio.VenueTime
	sequences map[[2]int]uint8
}

func newHarness(t testing.TB, input client.Input) *harness {
	p, err := newPatch(withAddresses(input), newVenue(600))
	if err != nil {
		t.Fatal(err)
	}
	return &harness{receiver: newReceiver(p), t: t, now: startTime, sequences: map[[2]int]uint8{}}
}

func (h *harness) wait(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.advance(h.now)
}

func (h *harness) send(desk byte, data []byte) outcome {
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, desk}), 6454)
	return h.handleDatagram(h.now, udpgroup.Datagram{Source: source, ReceivedAt: testWallTime, Data: data})
}

func (h *harness) expectOutcome(desk byte, data []byte, expected outcome) {
	h.t.Helper()
	if actual := h.send(desk, data); actual != expected {
		h.t.Fatalf("outcome is %s, expected %s", actual, expected)
	}
}

func (h *harness) takeSequence(desk byte, universe uint16) uint8 {
	key := [2]int{int(desk), int(universe)}
	h.sequences[key]++
	return h.sequences[key]
}

func (h *harness) sendSACN(desk byte, packet protocol.SACN) outcome {
	packet.CID, packet.Sequence = [16]byte{desk}, h.takeSequence(desk, packet.Universe)
	return h.send(desk, protocoltest.EncodeSACN(packet))
}

func (h *harness) sendArtDMX(desk byte, universe uint16, levels ...byte) outcome {
	return h.send(desk, protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpDMX, Universe: universe, Sequence: h.takeSequence(desk, universe), Slots: levels}))
}

func (h *harness) expectPixels(offset int, expected ...byte) {
	h.t.Helper()
	if actual := h.canvas.pixels[offset:][:len(expected)]; !bytes.Equal(actual, expected) {
		h.t.Fatalf("canvas at %d is %v, expected %v", offset, actual, expected)
	}
}

// expectCommands waits for the fader interval, and compares the kind and value of the commands that are then due.
func (h *harness) expectCommands(expected ...string) []command {
	h.t.Helper()
	h.wait(faderInterval)
	due := h.commands.takeDue(h.now)
	var actual []string
	for _, c := range due {
		actual = append(actual, c.Kind+":"+c.Value)
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("commands are %q, expected %q", actual, expected)
	}
	return due
}
