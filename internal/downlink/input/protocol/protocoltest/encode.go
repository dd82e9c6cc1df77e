// Package protocoltest encodes the datagrams that a lighting desk sends, for tests and benchmarks.
package protocoltest

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
)

// EncodeSACN returns the datagram of packet.
func EncodeSACN(packet protocol.SACN) []byte {
	datagram, layerOffsets := make([]byte, 49), []int{16, 38}
	if packet.IsSync {
		datagram[21], datagram[43], datagram[44] = 8, 1, packet.Sequence
		binary.BigEndian.PutUint16(datagram[45:], packet.SyncAddress)
	} else {
		datagram, layerOffsets = append(make([]byte, 126, 126+len(packet.Slots)), packet.Slots...), append(layerOffsets, 115)
		datagram[21], datagram[43], datagram[108], datagram[111], datagram[125] = 4, 2, packet.Priority, packet.Sequence, packet.StartCode
		copy(datagram[44:108], packet.Name)
		binary.BigEndian.PutUint16(datagram[109:], packet.SyncAddress)
		for bit, isSet := range []bool{packet.IsPreview, packet.IsTerminated, packet.RunsWithoutSync} {
			if isSet {
				datagram[112] |= 0x80 >> bit
			}
		}
		binary.BigEndian.PutUint16(datagram[113:], packet.Universe)
		copy(datagram[117:], "\x02\xa1\x00\x00\x00\x01")
		binary.BigEndian.PutUint16(datagram[123:], uint16(1+len(packet.Slots)))
	}
	copy(datagram, "\x00\x10\x00\x00ASC-E1.17")
	copy(datagram[22:], packet.CID[:])
	for _, offset := range layerOffsets {
		binary.BigEndian.PutUint16(datagram[offset:], 0x7000|uint16(len(datagram)-offset))
	}
	return datagram
}

// EncodeArtNet returns the datagram of packet.
func EncodeArtNet(packet protocol.ArtNet) []byte {
	datagram := append(binary.LittleEndian.AppendUint16([]byte("Art-Net\x00"), uint16(packet.Opcode)), 0, 14, packet.Sequence, 0)
	switch label := packet.Timecode; packet.Opcode {
	case protocol.OpDMX:
		datagram = binary.LittleEndian.AppendUint16(datagram, packet.Universe)
		return append(binary.BigEndian.AppendUint16(datagram, uint16(len(packet.Slots))), packet.Slots...)
	case protocol.OpTimecode:
		return append(datagram, label.Frames, label.Seconds, label.Minutes, label.Hours, byte(label.Rate))
	}
	return datagram
}

// EncodeDDP returns the datagram of packet.
func EncodeDDP(packet protocol.DDP) []byte {
	datagram := binary.BigEndian.AppendUint32([]byte{0x40, 0, 0x0b, 1}, packet.Offset)
	if packet.IsPush {
		datagram[0] |= 1
	}
	return append(binary.BigEndian.AppendUint16(datagram, uint16(len(packet.Data))), packet.Data...)
}

// EncodeOSCBundle returns a bundle of elements that is due at due, or at once if that is zero.
func EncodeOSCBundle(due time.Time, elements ...[]byte) []byte {
	tag := uint64(1)
	if !due.IsZero() {
		tag = uint64(due.Unix()+2_208_988_800)<<32 | uint64(due.Nanosecond())<<32/1e9
	}
	datagram := binary.BigEndian.AppendUint64([]byte("#bundle\x00"), tag)
	for _, element := range elements {
		datagram = append(binary.BigEndian.AppendUint32(datagram, uint32(len(element))), element...)
	}
	return datagram
}

// EncodeSACNFrame returns the data packets that carry pixels in universes of 510 channels from 1 on,
// followed by a synchronisation packet if template has a sync address.
func EncodeSACNFrame(template protocol.SACN, pixels []byte) (datagrams [][]byte) {
	for template.Slots = range slices.Chunk(pixels, 510) {
		template.Universe = uint16(1 + len(datagrams))
		datagrams = append(datagrams, EncodeSACN(template))
	}
	if template.IsSync = template.SyncAddress != 0; template.IsSync {
		datagrams = append(datagrams, EncodeSACN(template))
	}
	return datagrams
}
