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
	seatCounts, packetSizes [MaxGroupSize]uint8
	isCompressible          [MaxGroupSize]bool
	// symbols holds each tile's raw colours, padded with its first colour, which keeps a solid group solid.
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
	var table palette
	kind, payloadSize := table.chooseEncoding(symbol[:2*seatCount])
	g.seatCounts[position], g.packetSizes[position] = uint8(seatCount), uint8(TileOverhead+payloadSize)
	g.isCompressible[position] = kind != KindTileRaw
}

// GetPacketSize returns the size in bytes of the packet of the tile at position.
func (g *Group) GetPacketSize(position uint8) int { return int(g.packetSizes[position]) }

// AppendPacket appends the packet of header.Symbol. The first header.GetGroupSize() tiles must be set.
// Parity is as long as the longest tile, and is compressed only if all tiles are.
func (g *Group) AppendPacket(dst []byte, key Key, header TileHeader) []byte {
	groupSize, symbol := header.GetGroupSize(), header.Symbol
	if symbol < groupSize {
		return appendTilePacket(dst, key, header, g.symbols[symbol][:2*g.seatCounts[symbol]], g.isCompressible[symbol])
	}
	var parity [symbolSize]byte
	seatCount, isCompressible := uint8(0), true
	for position := range groupSize {
		reedsolomon.LowLevel{}.GalMulSliceXor(getCoefficient(symbol, position, groupSize), g.symbols[position][:], parity[:])
		seatCount, isCompressible = max(seatCount, g.seatCounts[position]), isCompressible && g.isCompressible[position]
	}
	return appendTilePacket(dst, key, header, parity[:2*seatCount], isCompressible)
}

func checkSeatCount(seatCount int) {
	if seatCount == 0 || seatCount > MaxTileSeats {
		panic(fmt.Sprintf("radio: tile has %d colours, expected 1 to %d", seatCount, MaxTileSeats))
	}
}
