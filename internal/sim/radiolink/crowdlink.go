package radiolink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

// crowdLink is a gateway's end of the link to one crowd. The zero value is a link that is down.
type crowdLink struct {
	writer   *messageWriter
	bound    offsetBound
	isRemote bool

	// These are set by the crowd's subscription.
	isSubscribed bool
	datagrams    socket
	tiles        TileSet

	// datagram is the downlink datagram being built. Its header is encoded again when it is sent.
	datagram    []byte
	header      downlinkHeader
	packetCount int64
	// outcomes is the payload of the outcomes message being built.
	outcomes []byte
}

// serveCrowd connects to one crowd and handles its messages until the connection fails.
func (r *Radio) serveCrowd(ctx context.Context, index int) error {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", r.options.CrowdAddresses[index])
	if err != nil {
		return err
	}
	conn := dialed.(*net.TCPConn)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	poller, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	stream, err := duplicateSocket(conn)
	if err != nil {
		return err
	}
	r.openLink(index, stream, isRemote(conn))
	defer r.closeLink(index)

	reader, crowdIP := messageReader{socket: stream, now: getMachineTime}, conn.RemoteAddr().(*net.TCPAddr).IP
	handle := func(m message, arrivedAt int64) error {
		if err := r.handleMessage(index, crowdIP, m, arrivedAt); err != nil {
			return err
		}
		if m.kind == kindUplink {
			r.receiver.deliver(ctx, index, getTime(m.payload), m.payload[timeSize:])
		}
		return ctx.Err()
	}
	// The poller calls this function whenever the socket becomes readable, until it returns true.
	pollErr := poller.Read(func(uintptr) bool {
		for isEmpty := false; !isEmpty; {
			isEmpty, err = reader.drain(handle)
		}
		return err != nil
	})
	return errors.Join(pollErr, err)
}

func (r *Radio) openLink(index int, stream socket, isRemote bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.crowds[index] = crowdLink{
		writer:   &messageWriter{socket: stream},
		isRemote: isRemote,
		header:   downlinkHeader{token: getToken(r.options.Key, r.options.GatewayIndex)},
	}
	r.crowds[index].send(kindHello, newHello(r.options.Key, r.options.GatewayIndex))
}

func (r *Radio) closeLink(index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	crowd := &r.crowds[index]
	if crowd.writer.socket.Close(); crowd.isSubscribed {
		crowd.datagrams.Close()
	}
	*crowd = crowdLink{}
}

// handleMessage validates m and updates the link's state from it.
func (r *Radio) handleMessage(index int, crowdIP net.IP, m message, arrivedAt int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	crowd := &r.crowds[index]
	crowd.bound.observe(m.sentAt, arrivedAt)
	switch {
	case m.kind == kindSubscription && len(m.payload) >= 2:
		return crowd.subscribe(&net.UDPAddr{IP: crowdIP, Port: int(binary.LittleEndian.Uint16(m.payload))}, m.payload[2:])
	case m.kind == kindUplink && len(m.payload)%uplinkItemSize == timeSize:
		for items := m.payload[timeSize:]; len(items) > 0; items = items[uplinkItemSize:] {
			r.crowdByBand[(*radio.RawReport)(items[timeSize:]).BandID()] = uint16(index)
		}
		return nil
	}
	return fmt.Errorf("%w: kind %d with %d bytes from a crowd", errMalformed, m.kind, len(m.payload))
}

func (c *crowdLink) subscribe(address *net.UDPAddr, tiles TileSet) error {
	if !c.isSubscribed {
		conn, err := net.DialUDP("udp", nil, address)
		if err != nil {
			return err
		}
		defer conn.Close()
		if c.datagrams, err = duplicateSocket(conn); err != nil {
			return err
		}
	}
	c.isSubscribed, c.tiles = true, append(c.tiles[:0], tiles...)
	return nil
}

// send writes one message to the stream, and reports whether there was room for it.
func (c *crowdLink) send(kind byte, payload []byte) bool {
	if c.writer == nil {
		return false
	}
	isWritten := c.writer.write(message{kind, getMachineTime(), payload})
	// A gateway has outcomes from every aggregator many times a second. Towards another machine the kernel holds
	// them until it has a packet to send anyway, which is statusInterval later at most. It still sends them when
	// the process is killed, unless that has unread reports. Heard outcomes start the measurement of lag.
	if c.isRemote && kind == kindOutcomes && forward.Outcome(payload[0]) != forward.Heard {
		c.writer.flush(unix.MSG_MORE)
	} else {
		c.writer.flush(0)
	}
	return isWritten
}

// addPacket adds a packet to the datagram, first sending a full one. It returns the number of packets lost by that.
func (c *crowdLink) addPacket(airtime medium.Interval, packet []byte) (lostCount int64) {
	if c.packetCount > 0 && len(c.datagram)+transmissionHeaderSize+len(packet) > maxDatagramSize {
		lostCount = c.sendDatagram()
	}
	if c.packetCount == 0 {
		c.datagram = c.header.append(c.datagram[:0])
	}
	c.datagram = appendTransmission(c.datagram, airtime, packet)
	c.packetCount++
	return lostCount
}

// sendDatagram sends the packets that were added, and returns their number if that fails.
func (c *crowdLink) sendDatagram() (lostCount int64) {
	lostCount, c.packetCount = c.packetCount, 0
	if lostCount == 0 || !c.isSubscribed {
		return lostCount
	}
	c.header.sequence++
	c.header.sentAt = getMachineTime()
	c.header.gatewayBound = c.bound.get(c.header.sentAt)
	c.header.append(c.datagram[:0])
	if size, _ := c.datagrams.write(c.datagram, 0); size == len(c.datagram) {
		return 0
	}
	return lostCount
}
