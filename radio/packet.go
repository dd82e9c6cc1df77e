package radio

import (
	"encoding/binary"
	"errors"

	"github.com/dchest/siphash"
)

const (
	// MaxPacketSize is the largest payload of one radio packet, in bytes.
	MaxPacketSize = 250
	// MACSize is the size of the MAC that ends every packet, in bytes.
	MACSize = 8
)

// Errors of the Parse functions. They carry no details so that rejecting a
// packet does not allocate.
var (
	ErrMalformed = errors.New("radio: packet has an invalid kind, size or field")
	ErrBadMAC    = errors.New("radio: packet MAC does not match")
)

// Kind is the first byte of a downlink packet: the format version in the high
// four bits and the packet type in the low four.
type Kind uint8

// The downlink packet kinds. Receivers ignore all others.
const (
	KindBeacon      Kind = 0x10
	KindTileRaw     Kind = 0x11
	KindTileSolid   Kind = 0x12
	KindTilePalette Kind = 0x13
	KindAssignments Kind = 0x14
)

// GetKind returns the unauthenticated kind of a downlink packet, or 0 if the
// packet is empty.
func GetKind(packet []byte) Kind {
	if len(packet) == 0 {
		return 0
	}
	return Kind(packet[0])
}

// IsTile reports whether k is one of the tile encodings.
func (k Kind) IsTile() bool { return k >= KindTileRaw && k <= KindTilePalette }

// Key is a SipHash key: the broadcast key, the band master key or one band's
// key.
type Key [16]byte

// DeriveBandKey returns the key that authenticates the reports of bandID: the
// 128-bit SipHash-2-4 of the ID under master.
func DeriveBandKey(master Key, bandID uint32) Key {
	var message [4]byte
	binary.LittleEndian.PutUint32(message[:], bandID)
	low, high := siphash.Hash128(binary.LittleEndian.Uint64(master[:8]), binary.LittleEndian.Uint64(master[8:]), message[:])
	var key Key
	binary.LittleEndian.PutUint64(key[:8], low)
	binary.LittleEndian.PutUint64(key[8:], high)
	return key
}

func computeMAC(key Key, message []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:]), message)
}

// AppendMAC appends the MAC of dst[start:] to dst.
func AppendMAC(dst []byte, start int, key Key) []byte {
	return binary.LittleEndian.AppendUint64(dst, computeMAC(key, dst[start:]))
}

// VerifyMAC checks the size and the MAC of packet and returns the bytes that
// precede the MAC.
func VerifyMAC(packet []byte, key Key) ([]byte, error) {
	if len(packet) <= MACSize || len(packet) > MaxPacketSize {
		return nil, ErrMalformed
	}
	body := packet[:len(packet)-MACSize]
	if computeMAC(key, body) != binary.LittleEndian.Uint64(packet[len(body):]) {
		return nil, ErrBadMAC
	}
	return body, nil
}
