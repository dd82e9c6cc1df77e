package feed

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// Transport selects how frames travel from hubs to a gateway. The stream always carries everything else.
type Transport string

// The transports. journal/stream-or-datagram-feeds.md has the measurements.
const (
	// TransportStream is the default, and the zero value selects it. It is the cheapest and loses
	// nothing, but on a lossy link a cue's first frames wait behind retransmissions.
	TransportStream Transport = "stream"
	// TransportDatagrams never waits, but loses what both feeds lose and takes 30 times as many system calls.
	TransportDatagrams Transport = "datagrams"
	// TransportBoth adds datagram copies of the frames that are about to be handed off. It is off
	// by default because gateways must then accept UDP from the hubs on any port. Turn it on if the
	// links of many gateways lose packets at once, as on a wireless backhaul.
	TransportBoth Transport = "both"
)

// Validate checks that t is a known transport or empty.
func (t Transport) Validate() error {
	if !slices.Contains([]Transport{"", TransportStream, TransportDatagrams, TransportBoth}, t) {
		return fmt.Errorf("feed transport is %q, expected stream, datagrams or both", t)
	}
	return nil
}

// On the datagram service, the gateway sends one request:
//
//	0      2     18
//	| port | key | transport (text) |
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
	port      uint16
	key       [datagramKeySize]byte
	transport Transport
}

func appendDatagramRequest(dst []byte, r datagramRequest) []byte {
	return append(append(binary.LittleEndian.AppendUint16(dst, r.port), r.key[:]...), r.transport...)
}

func parseDatagramRequest(payload []byte) (datagramRequest, error) {
	if len(payload) < 2+datagramKeySize {
		return datagramRequest{}, errMalformed
	}
	r := datagramRequest{binary.LittleEndian.Uint16(payload), [datagramKeySize]byte(payload[2:]), Transport(payload[2+datagramKeySize:])}
	return r, r.transport.Validate()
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
