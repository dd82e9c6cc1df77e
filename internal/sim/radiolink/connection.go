package radiolink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/radio"
)

const (
	helloTimeout = 30 * time.Second
	// datagramBufferSize holds seconds of a gateway's packets. Linux's default limit leaves most of a second.
	datagramBufferSize = 1 << 20
	// maxDatagramsPerPoll exceeds what that buffer holds of real traffic, and bounds the work of one poll.
	maxDatagramsPerPoll = 1024
	// remoteFlushInterval batches the reports for a gateway on another machine. The wait counts as lag.
	remoteFlushInterval = 90 * time.Millisecond
)

// gatewayConnection is a crowd's end of the link to one gateway process.
type gatewayConnection struct {
	gateway int
	reader  messageReader
	writer  messageWriter

	// Each connection has its own datagram socket, because the kernel limits the buffer of each.
	datagrams    socket
	datagramPort uint16
	token        uint64
	sequence     int64
	bound        offsetBound

	hasSubscription bool
	isRemote        bool
	flushedAt       int64
	// payload is the uplink message being built.
	payload []byte
}

// acceptGateway reads the hello on conn and takes over its socket. The caller must still close conn.
func acceptGateway(conn *net.TCPConn, options ServerOptions) (*gatewayConnection, error) {
	gateway, err := readHello(conn, options.Key)
	if err != nil {
		return nil, err
	}
	if gateway >= options.GatewayCount {
		return nil, fmt.Errorf("gateway index is %d, expected below %d", gateway, options.GatewayCount)
	}
	datagramConn, err := net.ListenUDP("udp", &net.UDPAddr{IP: conn.LocalAddr().(*net.TCPAddr).IP})
	if err != nil {
		return nil, err
	}
	defer datagramConn.Close()
	if err := datagramConn.SetReadBuffer(datagramBufferSize); err != nil {
		return nil, err
	}
	stream, datagrams, err := duplicateSockets(conn, datagramConn)
	if err != nil {
		return nil, err
	}
	return &gatewayConnection{
		gateway:      gateway,
		isRemote:     isRemote(conn),
		reader:       messageReader{socket: stream, now: options.Now},
		writer:       messageWriter{socket: stream},
		datagrams:    datagrams,
		datagramPort: datagramConn.LocalAddr().(*net.UDPAddr).AddrPort().Port(),
		token:        getToken(options.Key, gateway),
		payload:      make([]byte, timeSize),
	}, nil
}

func duplicateSockets(conn *net.TCPConn, datagramConn *net.UDPConn) (stream, datagrams socket, err error) {
	if stream, err = duplicateSocket(conn); err != nil {
		return 0, 0, err
	}
	if datagrams, err = duplicateSocket(datagramConn); err != nil {
		stream.Close()
	}
	return stream, datagrams, err
}

func readHello(conn *net.TCPConn, key radio.Key) (gateway int, err error) {
	if err := conn.SetReadDeadline(time.Now().Add(helloTimeout)); err != nil {
		return 0, err
	}
	data := make([]byte, headerSize+helloSize)
	if _, err := io.ReadFull(conn, data); err != nil {
		return 0, fmt.Errorf("read hello: %w", err)
	}
	m, _, err := cutMessage(data)
	if err != nil {
		return 0, fmt.Errorf("parse hello: %w", err)
	}
	return parseHello(key, m)
}

func (c *gatewayConnection) close() {
	c.reader.socket.Close()
	c.datagrams.Close()
}

// discardCounts counts the datagrams that did not reach the bands.
type discardCounts struct{ invalid, lost int64 }

// readDatagrams queues the downlink packets that have arrived.
func (c *gatewayConnection) readDatagrams(queue *inboxQueue, buffer []byte, discards *discardCounts) error {
	for range maxDatagramsPerPoll {
		size, age, err := c.datagrams.read(buffer)
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return err
		}
		// Whatever arrived before the previous poll was read then, unless the wall clock has stepped.
		arrivedAt := max(c.reader.now()-int64(age), queue.Now)
		header, transmissions, err := cutDownlinkHeader(buffer[:size])
		if err != nil || header.token != c.token {
			discards.invalid++
			continue
		}
		// A datagram that arrives out of order takes back the loss that was counted for it.
		discards.lost += max(header.sequence-c.sequence, 0) - 1
		c.sequence = max(c.sequence, header.sequence)
		c.bound.observe(header.sentAt, arrivedAt)
		offset, hopError := estimateOffset(c.bound.get(arrivedAt), header.gatewayBound)
		if queue.addTransmissions(c.gateway, transmissions, offset, hopError, arrivedAt) != nil {
			discards.invalid++
		}
	}
	return nil
}

// flush sends the queued reports, and tiles if the gateway does not have them.
func (c *gatewayConnection) flush(tiles TileSet, watermark int64) {
	now := c.reader.now()
	if c.isRemote && c.hasSubscription && now-c.flushedAt < int64(remoteFlushInterval) && len(c.payload) < maxPayloadSize/4 {
		return
	}
	c.flushedAt = now
	if !c.hasSubscription {
		subscription := append(binary.LittleEndian.AppendUint16(nil, c.datagramPort), tiles...)
		if c.writer.hasRoom(len(subscription) + headerSize + len(c.payload)) {
			c.hasSubscription = c.writer.write(message{kindSubscription, now, subscription})
		}
	}
	binary.LittleEndian.PutUint64(c.payload, uint64(watermark))
	c.writer.write(message{kindUplink, now, c.payload}) // QueueReport has checked that any reports fit.
	c.payload = c.payload[:timeSize]
	c.writer.flush(0)
}
