package feed

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"iter"
)

// Transport selects how frames travel from hubs to a gateway. The stream always carries everything else.
type Transport string

// The transports. journal/stream-or-datagram-feeds.md has the measurements.
const (
	// TransportStream is the default, and the zero value selects it. It is the cheapest and loses
	// nothing, but on a lossy link a cue's first frames wait behind retransmissions.
	TransportStream Transport = "stream"
	// TransportDatagrams keeps the picture whole when every gateway's link loses 15% of its packets,
	// where streams tear it at each cue. It is off by default because it gains nothing up to 5% loss
	// or on a single bad link, costs hubs 40% more CPU, and needs gateways to accept UDP on any port.
	// Turn it on for a wireless backhaul.
	TransportDatagrams Transport = "datagrams"
)

// Validate checks that t is a known transport or empty.
func (t Transport) Validate() error {
	if t != "" && t != TransportStream && t != TransportDatagrams {
		return fmt.Errorf("feed transport is %q, expected stream or datagrams", t)
	}
	return nil
}

// On the datagram service, the gateway sends one request:
//
//	0      2     18
//	| port | key |
//
// A datagram is a frame message with some of the frame's packets, sealed by AES-GCM with a random nonce.
const (
	datagramServiceName = "feed.datagrams/1"
	kindDatagramRequest = 4

	datagramKeySize = 16
	// maxPartSize leaves room for the nonce, the tag and the UDP and IPv6 headers in 1,500 bytes.
	maxPartSize     = 1400
	maxDatagramSize = maxPartSize + 28
)

type datagramRequest struct {
	port uint16
	key  [datagramKeySize]byte
}

func appendDatagramRequest(dst []byte, r datagramRequest) []byte {
	return append(binary.LittleEndian.AppendUint16(dst, r.port), r.key[:]...)
}

func parseDatagramRequest(payload []byte) (datagramRequest, error) {
	if len(payload) != 2+datagramKeySize {
		return datagramRequest{}, errMalformed
	}
	return datagramRequest{binary.LittleEndian.Uint16(payload), [datagramKeySize]byte(payload[2:])}, nil
}

func newDatagramCipher(key [datagramKeySize]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// splitFrame yields frame messages of at most maxPartSize that together hold frame's packets. Each borrows buffer.
func splitFrame(frame Frame, buffer *[maxPartSize]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		part := appendFrameHeader(buffer[:0], frame.FrameHeader)
		for packet := range frame.GetPackets() {
			if len(part)+packetHeaderSize+len(packet.Data) > maxPartSize {
				if !yield(part) {
					return
				}
				part = part[:frameHeaderSize]
			}
			part = AppendPacket(part, packet)
		}
		yield(part)
	}
}
