package radio

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/reedsolomon"
)

// symbolSize is the raw colours of a full tile, rounded up to whole 32-byte vectors.
const symbolSize = (2*MaxTileSeats + 31) / 32 * 32

// Group holds one frame of the tiles that share parity symbols, and encodes any of their packets.
// It contains no pointers, so that many are cheap to cache.
type Group struct {
	seatCounts [MaxGroupSize]uint8
	// symbols holds each tile's raw colours, padded with its first colour.
	symbols [MaxGroupSize][symbolSize]byte
}

// SetTile replaces the tile at position by rgb, which has three bytes for each of 1 to MaxTileSeats seats.
func (g *Group) SetTile(position uint8, rgb []byte) {
	seatCount, symbol := len(rgb)/3, &g.symbols[position]
	checkSeatCount(seatCount)
	for offset := range seatCount {
		pixel := (*[3]byte)(rgb[3*offset:])
		binary.LittleEndian.PutUint16(symbol[2*offset:], uint16(NewColor(pixel[0], pixel[1], pixel[2])))
	}
	for index := 2 * seatCount; index < symbolSize; index += 2 {
		symbol[index], symbol[index+1] = symbol[0], symbol[1]
	}
	g.seatCounts[position] = uint8(seatCount)
}

// AppendPacket appends the raw packet of header.Symbol. The first header.GetGroupSize() tiles must be set.
// Parity is as long as the longest tile.
func (g *Group) AppendPacket(dst []byte, key Key, header TileHeader) []byte {
	groupSize, symbol := header.GetGroupSize(), header.Symbol
	if symbol < groupSize {
		return appendTilePacket(dst, key, header, g.getTile(symbol), false)
	}
	var parity [symbolSize]byte
	seatCount := uint8(0)
	for position := range groupSize {
		reedsolomon.LowLevel{}.GalMulSliceXor(getCoefficient(symbol, position, groupSize), g.symbols[position][:], parity[:])
		seatCount = max(seatCount, g.seatCounts[position])
	}
	return appendTilePacket(dst, key, header, parity[:2*seatCount], false)
}

// AppendCompressedTile appends the tile at position header.Symbol in its shortest encoding.
func (g *Group) AppendCompressedTile(dst []byte, key Key, header TileHeader) []byte {
	return appendTilePacket(dst, key, header, g.getTile(header.Symbol), true)
}

func (g *Group) getTile(position uint8) []byte { return g.symbols[position][:2*g.seatCounts[position]] }

func checkSeatCount(seatCount int) {
	if seatCount == 0 || seatCount > MaxTileSeats {
		panic(fmt.Sprintf("radio: tile has %d colours, expected 1 to %d", seatCount, MaxTileSeats))
	}
}
