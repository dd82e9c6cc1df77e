package input

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/udpgroup"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

const (
	// bufferSizeFactor is the kernel memory for each byte of the canvas: nine frames, or 200 ms at 44 Hz,
	// at about 2,300 bytes for each universe of 510.
	bufferSizeFactor = 40
	// syncGroupCount is the number of sACN synchronisation universes that can be joined.
	syncGroupCount = 8
	// The low byte of an ArtDmx port-address and the second-lowest of a DDP offset vary within a frame.
	artNetKeyOffset = 14
	ddpKeyOffset    = 6

	// A datagram that waited for stallThreshold shows that the process was paused, and that later ones may be lost.
	stallThreshold = 150 * time.Millisecond
	reopenInterval = time.Second
)

// port is the sockets and the receiver of one input.
type port struct {
	*receiver
	name       string
	portOffset int
	// group is nil while the port cannot be opened.
	group    *udpgroup.Group
	openedAt time.Time
	err      error
}

// open binds the port and joins its multicast groups, and retries whichever failed every reopenInterval.
func (p *port) open() {
	if p.group != nil && p.err == nil || time.Since(p.openedAt) < reopenInterval {
		return
	}
	p.openedAt = time.Now()
	var groups []netip.Addr
	options := udpgroup.Options{BufferSize: bufferSizeFactor * p.patch.canvasSize, Interface: p.patch.Interface}
	switch {
	case p.isMulticast():
		for _, universe := range p.patch.listUniverses() {
			groups = append(groups, protocol.GetSACNGroup(universe))
		}
		options.MaxGroupCount = len(groups) + syncGroupCount
	case p.patch.Protocol == protocolArtNet:
		options.KeyOffset = artNetKeyOffset
	case p.patch.Protocol == protocolDDP:
		options.KeyOffset = ddpKeyOffset
	}
	if p.group == nil {
		if options.Address, p.err = p.getAddress(); p.err == nil {
			p.group, p.err = udpgroup.Open(options)
		}
	}
	if p.group != nil {
		p.err = p.group.Join(groups...)
	}
}

func (p *port) getAddress() (netip.AddrPort, error) {
	number := int(p.patch.address.Port()) + p.portOffset
	if number > math.MaxUint16 {
		return p.patch.address, fmt.Errorf("port_per_hub gives port %d, limit %d", number, math.MaxUint16)
	}
	return netip.AddrPortFrom(p.patch.address.Addr(), uint16(number)), nil
}

func (p *port) isMulticast() bool {
	return p.patch.Protocol == protocolSACN && p.patch.address.Addr().IsUnspecified()
}

func (p *port) close() {
	if p.group != nil {
		p.group.Close()
		p.group = nil
	}
}

// poll handles the datagrams that arrived until venue time cutoff. The reading was taken at wall time now.
func (p *port) poll(reading venueclock.Reading, now time.Time, cutoff radio.VenueTime) {
	if p.open(); p.group == nil {
		return
	}
	datagrams, err := p.group.Poll(now.Add(cutoff.Sub(reading.Time)))
	if err != nil {
		p.err = err
		p.close()
		return
	}
	if !reading.IsSynchronized {
		p.traffic.outcomes[outcomeUnsynchronized] += uint64(len(datagrams))
		p.recordGap(cutoff)
		return
	}
	for _, datagram := range datagrams {
		p.handleDatagram(min(reading.Time.Add(datagram.ReceivedAt.Sub(now)), cutoff), datagram)
	}
	if len(datagrams) > 0 && now.Sub(datagrams[0].ReceivedAt) > stallThreshold {
		p.recordGap(reading.Time.Add(time.Since(now))) // The sockets were full until this poll.
	}
	p.advance(cutoff)
	if p.syncAddress != 0 && p.isMulticast() && p.err == nil {
		p.err = p.group.Join(protocol.GetSACNGroup(p.syncAddress))
	}
	for _, poller := range p.pollers {
		p.answerPoll(poller)
	}
	p.pollers, p.syncAddress = p.pollers[:0], 0
}

// answerPoll ignores failures, since the desk polls again within 3 s.
func (p *port) answerPoll(poller netip.AddrPort) {
	address := p.patch.address.Addr()
	if address.IsUnspecified() {
		// Connecting a UDP socket sends nothing, and reveals the address that leads to the desk.
		conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(poller))
		if err != nil {
			return
		}
		address = conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
		conn.Close()
	}
	for _, reply := range protocol.EncodePollReplies(address, p.name, p.patch.listUniverses()) {
		_ = p.group.Send(reply, poller)
	}
}

func (p *port) getStatus(now radio.VenueTime) client.InputStatus {
	address, _ := p.getAddress()
	status := client.InputStatus{Protocol: p.patch.Protocol, Listen: address.String(), Packets: map[string]uint64{}, Sources: []client.InputSource{}}
	if p.err != nil {
		status.Error = p.err.Error()
	}
	if p.patch.ChasesTimecode {
		status.Timecode, status.TimecodeState = p.chaser.label.String(), p.chaser.getState(now)
	}
	p.traffic.fillStatus(now, &status)
	return status
}
