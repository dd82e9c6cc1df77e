package protocol

import (
	"bytes"
	"encoding/binary"
	"net/netip"
)

// An sACN packet is big-endian. Each layer starts with 12 bits that count the bytes to the packet's end.
//
//	root     0 preamble and identifier | 16 length | 18 vector | 22 CID
//	data    38 length | 40 vector | 44 name | 108 priority | 109 sync address | 111 sequence |
//	       112 options | 113 universe | 115 length | 117 DMP header | 123 count | 125 start code | 126 slots
//	sync    38 length | 40 vector | 44 sequence | 45 sync address | 47 reserved
const (
	sacnPrefix    = "\x00\x10\x00\x00ASC-E1.17\x00\x00\x00"
	sacnDMPHeader = "\x02\xa1\x00\x00\x00\x01"
	sacnSyncSize  = 49
	sacnDataSize  = 126

	sacnRootData     = 4
	sacnRootExtended = 8
	sacnFramingData  = 2
	sacnFramingSync  = 1

	sacnPreviewOption    = 0x80
	sacnTerminatedOption = 0x40
	sacnForceSyncOption  = 0x20

	// MaxSACNUniverse is the highest universe. The lowest is 1.
	MaxSACNUniverse = 63999
	maxSACNPriority = 200
)

// The start codes that a hub uses.
const (
	StartCodeLevels     = 0x00
	StartCodePriorities = 0xdd // A priority for each channel, where 0 means that the source does not send it.
)

// SACN is an sACN data or synchronisation packet.
type SACN struct {
	// CID identifies the source.
	CID      [16]byte
	Sequence uint8
	// SyncAddress is the universe whose synchronisation packets release this data, or 0.
	SyncAddress uint16
	// IsSync is true for a synchronisation packet, which has none of the fields below.
	IsSync bool

	Name         []byte
	Universe     uint16
	Priority     uint8
	IsPreview    bool
	IsTerminated bool
	// RunsWithoutSync says that the data is to be used at once if synchronisation is lost.
	RunsWithoutSync bool
	StartCode       uint8
	Slots           []byte
}

// GetSACNGroup returns the multicast group of universe.
func GetSACNGroup(universe uint16) netip.Addr {
	return netip.AddrFrom4([4]byte{239, 255, byte(universe >> 8), byte(universe)})
}

// ParseSACN parses a datagram. Bytes after the end that its root layer states are ignored.
func ParseSACN(datagram []byte) (SACN, error) {
	if len(datagram) < sacnSyncSize || string(datagram[:len(sacnPrefix)]) != sacnPrefix {
		return SACN{}, newMalformedError("%d bytes without an sACN root layer", len(datagram))
	}
	size := getLayerEnd(datagram, 16)
	if size < sacnSyncSize || size > len(datagram) || getLayerEnd(datagram, 38) != size {
		return SACN{}, newMalformedError("sACN layers end at %d and %d in %d bytes", size, getLayerEnd(datagram, 38), len(datagram))
	}
	packet := SACN{CID: [16]byte(datagram[22:38])}
	var err error
	switch root, framing := binary.BigEndian.Uint32(datagram[18:]), binary.BigEndian.Uint32(datagram[40:]); {
	case root == sacnRootData && framing == sacnFramingData:
		err = packet.parseData(datagram[:size])
	case root == sacnRootExtended && framing == sacnFramingSync:
		packet.IsSync, packet.Sequence, packet.SyncAddress = true, datagram[44], binary.BigEndian.Uint16(datagram[45:])
	default:
		err = newUnsupportedError("sACN vectors %d and %d", root, framing)
	}
	if err == nil && (packet.SyncAddress > MaxSACNUniverse || packet.IsSync && packet.SyncAddress == 0) {
		err = newMalformedError("sACN sync address is %d, expected 1 to %d", packet.SyncAddress, MaxSACNUniverse)
	}
	return packet, err
}

func getLayerEnd(datagram []byte, offset int) int {
	return offset + int(binary.BigEndian.Uint16(datagram[offset:])&0x0fff)
}

func (p *SACN) parseData(datagram []byte) error {
	if len(datagram) < sacnDataSize || getLayerEnd(datagram, 115) != len(datagram) || string(datagram[117:123]) != sacnDMPHeader {
		return newMalformedError("sACN data packet of %d bytes has no valid DMP layer", len(datagram))
	}
	p.Name, _, _ = bytes.Cut(datagram[44:108], []byte{0})
	p.Priority, p.SyncAddress, p.Sequence = datagram[108], binary.BigEndian.Uint16(datagram[109:]), datagram[111]
	p.IsPreview = datagram[112]&sacnPreviewOption != 0
	p.IsTerminated = datagram[112]&sacnTerminatedOption != 0
	p.RunsWithoutSync = datagram[112]&sacnForceSyncOption != 0
	p.Universe, p.StartCode, p.Slots = binary.BigEndian.Uint16(datagram[113:]), datagram[125], datagram[sacnDataSize:]
	switch valueCount := int(binary.BigEndian.Uint16(datagram[123:])); {
	case valueCount != 1+len(p.Slots) || len(p.Slots) > SlotCount:
		return newMalformedError("sACN value count is %d with %d slots, expected one more than at most %d slots", valueCount, len(p.Slots), SlotCount)
	case p.Universe == 0 || p.Universe > MaxSACNUniverse:
		return newMalformedError("sACN universe is %d, expected 1 to %d", p.Universe, MaxSACNUniverse)
	case p.Priority > maxSACNPriority:
		return newMalformedError("sACN priority is %d, expected at most %d", p.Priority, maxSACNPriority)
	}
	return nil
}
