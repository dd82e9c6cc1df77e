package radiolink

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/radio"
)

// Payloads from a gateway to a crowd:
//
//	hello     | gateway index (2) | HMAC-SHA-256 of the index under the run's key (32) |
//	outcomes  | outcome (1) | report (32) ... |
//	status    | Status, in encoding/binary's layout |
//
// and from a crowd to a gateway:
//
//	subscription | datagram port (2) | bitmap of the tiles that the crowd's bands listen for |
//	uplink       | watermark (8) | { start (8) | report (32) } ... |
//
// Downlink packets travel in datagrams, because the kernel stamps the arrival of each:
//
//	| token (8) | sequence (8) | send time (8) | gateway's offset bound (8) | { start (8) | airtime (4) | size (1) | packet } ... |
//
// Downlink times are on the gateway machine's clock. Uplink times are on the simulator's reference
// clock and serve only to find collisions; no later message holds a report that starts before watermark.
const (
	kindHello = iota + 1
	kindOutcomes
	kindStatus
	kindSubscription
	kindUplink
)

const (
	timeSize           = 8
	helloSize          = 2 + sha256.Size
	downlinkHeaderSize = 32
	// maxDatagramSize holds one frame at the default bit rate.
	maxDatagramSize        = 16 << 10
	transmissionHeaderSize = timeSize + 4 + 1
	uplinkItemSize         = timeSize + radio.ReportSize
)

// Replayed is the start time of a report that does not pass through the air, and cannot collide.
const Replayed = math.MinInt64

var errMalformed = errors.New("malformed radio link message")

func appendTime(destination []byte, at int64) []byte {
	return binary.LittleEndian.AppendUint64(destination, uint64(at))
}

func getTime(source []byte) int64 { return int64(binary.LittleEndian.Uint64(source)) }

// newHello returns the payload by which a gateway proves that it belongs to the same run as the crowd.
func newHello(key radio.Key, gateway int) []byte {
	hello := binary.LittleEndian.AppendUint16(nil, uint16(gateway))
	mac := hmac.New(sha256.New, key[:])
	mac.Write(hello)
	return mac.Sum(hello)
}

func parseHello(key radio.Key, m message) (gateway int, err error) {
	if m.kind != kindHello || len(m.payload) != helloSize {
		return 0, fmt.Errorf("%w: first message has kind %d and %d bytes, expected a hello", errMalformed, m.kind, len(m.payload))
	}
	gateway = int(binary.LittleEndian.Uint16(m.payload))
	if !hmac.Equal(m.payload, newHello(key, gateway)) {
		return 0, fmt.Errorf("hello of gateway %d does not match this run's key", gateway)
	}
	return gateway, nil
}

// getToken returns the value that tells a gateway's datagrams from those of another run.
func getToken(key radio.Key, gateway int) uint64 {
	return binary.LittleEndian.Uint64(newHello(key, gateway)[2:])
}

type downlinkHeader struct {
	token uint64
	// sequence is 1 in the first datagram of a connection.
	sequence, sentAt, gatewayBound int64
}

func (h downlinkHeader) append(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, h.token)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(h.sequence))
	return appendTime(appendTime(destination, h.sentAt), h.gatewayBound)
}

func cutDownlinkHeader(source []byte) (header downlinkHeader, rest []byte, err error) {
	if len(source) < downlinkHeaderSize {
		return header, nil, fmt.Errorf("%w: datagram has %d bytes", errMalformed, len(source))
	}
	return downlinkHeader{
		token:        binary.LittleEndian.Uint64(source),
		sequence:     int64(binary.LittleEndian.Uint64(source[8:])),
		sentAt:       getTime(source[16:]),
		gatewayBound: getTime(source[24:]),
	}, source[downlinkHeaderSize:], nil
}

func appendTransmission(destination []byte, airtime medium.Interval, packet []byte) []byte {
	destination = appendTime(destination, airtime.Start)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(airtime.End-airtime.Start))
	return append(append(destination, byte(len(packet))), packet...)
}

// cutTransmission splits the first transmission from source.
func cutTransmission(source []byte) (airtime medium.Interval, packet, rest []byte, err error) {
	if len(source) < transmissionHeaderSize {
		return airtime, nil, nil, fmt.Errorf("%w: transmission header has %d bytes", errMalformed, len(source))
	}
	size, rest := int(source[transmissionHeaderSize-1]), source[transmissionHeaderSize:]
	if size > min(len(rest), radio.MaxPacketSize) {
		return airtime, nil, nil, fmt.Errorf("%w: packet size is %d with %d bytes left", errMalformed, size, len(rest))
	}
	airtime.Start = getTime(source)
	airtime.End = airtime.Start + int64(binary.LittleEndian.Uint32(source[timeSize:]))
	return airtime, rest[:size], rest[size:], nil
}

// TileSet is a bitmap of tile numbers.
type TileSet []byte

// Add inserts tile.
func (s *TileSet) Add(tile uint16) {
	if missing := int(tile/8) + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]byte, missing)...)
	}
	(*s)[tile/8] |= 1 << (tile % 8)
}

// Contains reports whether tile is in s.
func (s TileSet) Contains(tile uint16) bool {
	return int(tile/8) < len(s) && s[tile/8]>>(tile%8)&1 != 0
}

// ContainsGroup reports whether any tile of a packet's group is in s.
func (s TileSet) ContainsGroup(header *radio.TileHeader) bool {
	for position := range uint16(header.GetGroupSize()) {
		if s.Contains(header.Tile + position) {
			return true
		}
	}
	return false
}

// Status holds the cumulative counters of one gateway process's [Radio].
type Status struct {
	// MaxAirtimeShare is the airtime requested for the busiest second, as a share of the capacity.
	MaxAirtimeShare float64
	// Transmitted counts packets that went on air. The next three count those that did not.
	Transmitted, TooLate, TooEarly, TransmitterBusy int64
	// UplinkCollisions counts reports that overlapped another on a receive channel.
	UplinkCollisions int64
	// LostPackets and LostOutcomes count what the simulator itself lost, because a crowd was not
	// connected or did not read. [Server.GetDiscardCounts] counts datagrams that were lost after sending.
	LostPackets, LostOutcomes int64
}

// Merge adds the counters of other, and keeps the higher MaxAirtimeShare.
func (s *Status) Merge(other Status) {
	s.MaxAirtimeShare = max(s.MaxAirtimeShare, other.MaxAirtimeShare)
	s.Transmitted += other.Transmitted
	s.TooLate += other.TooLate
	s.TooEarly += other.TooEarly
	s.TransmitterBusy += other.TransmitterBusy
	s.UplinkCollisions += other.UplinkCollisions
	s.LostPackets += other.LostPackets
	s.LostOutcomes += other.LostOutcomes
}
