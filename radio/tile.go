package radio

import (
	"encoding/binary"
	"math/bits"
)

// A tile packet:
//
//	0     1      5      9         13        15    17     18    19          20       -8
//	| kind | epoch | frame | revision | layout ID | tile | code | tag | seat count | colours | MAC |
//
// The code holds the extra tile count in its high two bits and the symbol in its low six.
// The kind selects the encoding of the colours:
//
//	raw      one RGB565 value for each seat
//	solid    one RGB565 value for all seats
//	palette  an entry count n, n RGB565 values, then ceil(log2 n) bits for each
//	         seat, packed from the least significant bit of each byte
const (
	tileHeaderSize = 20
	// TileOverhead is the size of a tile packet without its colours, in bytes.
	TileOverhead = tileHeaderSize + MACSize
	// MaxTileSeats is the number of raw colours that fit in one packet.
	MaxTileSeats = (MaxPacketSize - TileOverhead) / 2
	// maxPaletteSize limits the search for repeated colours. A full tile with
	// 32 colours takes 135 bytes instead of 222; with 64 it would take 213.
	maxPaletteSize = 32
)

// TileHeader identifies the frame and the seats of a tile packet.
type TileHeader struct {
	Epoch    uint32
	Frame    uint32
	Revision uint32
	LayoutID uint16
	// Tile and the ExtraTileCount tiles after it form a group; see [Group]. The packet is tile
	// Tile+Symbol if that is in the group, and otherwise parity.
	Tile           uint16
	ExtraTileCount uint8
	Symbol         uint8
	// Tag is a hash of the group's colours. Two hubs can disagree about a frame of live input,
	// and a band must not decode from both versions.
	Tag uint8
}

// GetGroupSize returns the number of tiles in the packet's group.
func (h *TileHeader) GetGroupSize() uint8 { return h.ExtraTileCount + 1 }

// HasTile reports whether tile is in the packet's group.
func (h *TileHeader) HasTile(tile uint16) bool { return tile-h.Tile <= uint16(h.ExtraTileCount) }

// Tile is a parsed tile packet. It borrows the packet's bytes.
type Tile struct {
	TileHeader
	SeatCount uint8
	kind      Kind
	indexBits uint8
	colors    []byte
	indexes   []byte
}

// GetMaxTileSize returns the size in bytes of a tile packet for seatCount seats
// whose colours do not compress.
func GetMaxTileSize(seatCount int) int { return TileOverhead + 2*seatCount }

// AppendTile appends a tile packet in the shortest encoding of colors. It
// panics unless there are 1 to MaxTileSeats colours. ExtraTileCount must be below
// MaxGroupSize, and Symbol below MaxSymbolCount.
func AppendTile(dst []byte, key Key, header TileHeader, colors []Color) []byte {
	checkSeatCount(len(colors))
	var buffer [2 * MaxTileSeats]byte
	return appendTilePacket(dst, key, header, appendRawColors(buffer[:0], colors), true)
}

// appendTilePacket appends the packet whose raw encoding is raw. With shouldCompress it searches for a shorter one.
func appendTilePacket(dst []byte, key Key, header TileHeader, raw []byte, shouldCompress bool) []byte {
	var table palette
	kind := KindTileRaw
	if shouldCompress {
		kind = table.chooseEncoding(raw)
	}
	start := len(dst)
	dst = append(dst, byte(kind))
	dst = binary.LittleEndian.AppendUint32(dst, header.Epoch)
	dst = binary.LittleEndian.AppendUint32(dst, header.Frame)
	dst = binary.LittleEndian.AppendUint32(dst, header.Revision)
	dst = binary.LittleEndian.AppendUint16(dst, header.LayoutID)
	dst = binary.LittleEndian.AppendUint16(dst, header.Tile)
	dst = append(dst, header.ExtraTileCount*MaxSymbolCount+header.Symbol, header.Tag, byte(len(raw)/2))
	switch kind {
	case KindTileSolid:
		dst = append(dst, raw[:2]...)
	case KindTilePalette:
		dst = table.appendEncoded(dst, len(raw)/2)
	default:
		dst = append(dst, raw...)
	}
	return AppendMAC(dst, start, key)
}

func appendRawColors(dst []byte, colors []Color) []byte {
	for _, color := range colors {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(color))
	}
	return dst
}

// PeekTileHeader returns the header of a tile packet without verifying the MAC,
// for packets that came over an authenticated connection.
func PeekTileHeader(packet []byte) (TileHeader, error) {
	if !GetKind(packet).IsTile() || len(packet) < GetMaxTileSize(1) || len(packet) > MaxPacketSize {
		return TileHeader{}, ErrMalformed
	}
	return TileHeader{
		Epoch:    binary.LittleEndian.Uint32(packet[1:]),
		Frame:    binary.LittleEndian.Uint32(packet[5:]),
		Revision: binary.LittleEndian.Uint32(packet[9:]),
		LayoutID: binary.LittleEndian.Uint16(packet[13:]),
		Tile:     binary.LittleEndian.Uint16(packet[15:]),

		ExtraTileCount: packet[17] / MaxSymbolCount,
		Symbol:         packet[17] % MaxSymbolCount,
		Tag:            packet[18],
	}, nil
}

// ParseTile verifies packet and decodes it into tile, which borrows packet.
func ParseTile(packet []byte, key Key, tile *Tile) error {
	body, err := VerifyMAC(packet, key)
	if err != nil {
		return err
	}
	header, err := PeekTileHeader(packet)
	if err != nil {
		return err
	}
	parsed := Tile{TileHeader: header, SeatCount: body[tileHeaderSize-1], kind: GetKind(packet)}
	seatCount, payload := int(parsed.SeatCount), body[tileHeaderSize:]
	colorCount, indexSize := seatCount, 0
	switch parsed.kind {
	case KindTileSolid:
		colorCount = 1
	case KindTilePalette:
		colorCount, payload = int(payload[0]), payload[1:]
		if colorCount < 2 || colorCount > maxPaletteSize {
			return ErrMalformed
		}
		parsed.indexBits = uint8(getIndexBits(colorCount))
		indexSize = getIndexSize(seatCount, colorCount)
	}
	if seatCount == 0 || seatCount > MaxTileSeats || len(payload) != 2*colorCount+indexSize {
		return ErrMalformed
	}
	parsed.colors, parsed.indexes = payload[:2*colorCount], payload[2*colorCount:]
	*tile = parsed
	return nil
}

// GetColor returns the colour of the seat at offset, or false if the packet has
// none for it. It reads only that seat's bytes.
func (t *Tile) GetColor(offset uint8) (Color, bool) {
	if offset >= t.SeatCount {
		return Black, false
	}
	index := uint(offset)
	switch t.kind {
	case KindTileSolid:
		index = 0
	case KindTilePalette:
		position := index * uint(t.indexBits)
		window := uint(t.indexes[position/8])
		if position%8+uint(t.indexBits) > 8 {
			window |= uint(t.indexes[position/8+1]) << 8
		}
		index = window >> (position % 8) & (1<<t.indexBits - 1)
		if 2*index >= uint(len(t.colors)) {
			return Black, false
		}
	}
	return Color(binary.LittleEndian.Uint16(t.colors[2*index:])), true
}

func getIndexBits(colorCount int) int { return bits.Len(uint(colorCount - 1)) }

func getIndexSize(seatCount, colorCount int) int {
	return (seatCount*getIndexBits(colorCount) + 7) / 8
}
