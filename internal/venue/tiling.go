package venue

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/serinth-live/serinth/radio"
)

// maxTileExtent bounds the width and height of a tile in millimetres, so that a gateway near one
// seat of a tile reaches all of them. It only takes effect where seats are sparse.
const maxTileExtent = 40_000

// Tiling assigns every seat to one tile, which is one radio packet in each frame.
type Tiling struct {
	// LayoutID is a non-zero hash of the tiling. Packets carry it, so that a band ignores the
	// tiles of a layout in which it has no address.
	LayoutID uint16
	// Tiles lists the seat indexes of each tile in ascending order. Tiles with close numbers are
	// close in space, so a range of tile numbers is a compact region.
	Tiles [][]int32

	locations []uint32 // For each seat, tile<<8 | offset.
}

// NewTiling splits the seats recursively along the longer axis, into tiles of nearly equal size
// with at most radio.MaxTileSeats seats. The result depends only on the seats' order and positions.
func NewTiling(v *Venue) *Tiling {
	splitter := tileSplitter{seats: v.Seats, maxExtent: maxTileExtent, keys: make([]uint64, len(v.Seats))}
	indexes := make([]int32, len(v.Seats))
	for i := range indexes {
		indexes[i] = int32(i)
	}
	for splitter.split(indexes); len(splitter.tiles) > math.MaxUint16; splitter.split(indexes) {
		splitter.tiles, splitter.maxExtent = nil, 2*splitter.maxExtent
	}
	t := &Tiling{Tiles: splitter.tiles, locations: make([]uint32, len(v.Seats))}
	for tile, seats := range t.Tiles {
		for offset, seat := range seats {
			t.locations[seat] = uint32(tile)<<8 | uint32(offset)
		}
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, t.locations) // A []uint32 always encodes.
	t.LayoutID = uint16(crc32.ChecksumIEEE(encoded)%math.MaxUint16) + 1
	return t
}

// GetAddress returns the address of the seat with the given index. The caller sets its Version.
func (t *Tiling) GetAddress(seat int32) radio.Address {
	location := t.locations[seat]
	return radio.Address{LayoutID: t.LayoutID, Tile: uint16(location >> 8), Offset: uint8(location)}
}

type tileSplitter struct {
	seats     []Seat
	maxExtent int32
	keys      []uint64 // Scratch space for sorting.
	tiles     [][]int32
}

// split reorders indexes and appends subslices of it to s.tiles.
func (s *tileSplitter) split(indexes []int32) {
	if len(indexes) == 0 {
		return
	}
	bounds := emptyBounds
	for _, index := range indexes {
		bounds = bounds.extend(s.seats[index].X, s.seats[index].Y)
	}
	width, height := bounds.MaxX-bounds.MinX, bounds.MaxY-bounds.MinY
	tileCount := (len(indexes) + radio.MaxTileSeats - 1) / radio.MaxTileSeats
	if tileCount == 1 && max(width, height) <= s.maxExtent {
		slices.Sort(indexes)
		s.tiles = append(s.tiles, slices.Clip(indexes))
		return
	}

	// A key is the coordinate above the seat index, which breaks ties deterministically.
	keys := s.keys[:len(indexes)]
	for i, index := range indexes {
		coordinate := s.seats[index].X - bounds.MinX
		if height > width {
			coordinate = s.seats[index].Y - bounds.MinY
		}
		keys[i] = uint64(coordinate)<<32 | uint64(index)
	}
	slices.Sort(keys)
	for i, key := range keys {
		indexes[i] = int32(uint32(key))
	}

	cut, gap := findWidestGap(keys)
	switch {
	case gap > s.maxExtent/2: // Separate stands: no tile should span the gap.
	case tileCount == 1:
		cut = len(indexes) / 2
	default:
		cut = len(indexes) * (tileCount / 2) / tileCount
	}
	s.split(indexes[:cut])
	s.split(indexes[cut:])
}

// findWidestGap returns the index that follows the largest step in coordinate, and that step.
func findWidestGap(sortedKeys []uint64) (index int, gap int32) {
	for i := 1; i < len(sortedKeys); i++ {
		if step := int32(sortedKeys[i]>>32 - sortedKeys[i-1]>>32); step > gap {
			index, gap = i, step
		}
	}
	return index, gap
}
