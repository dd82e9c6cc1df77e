package radio

import "encoding/binary"

// palette collects the distinct colours of one tile in order of first use.
type palette struct {
	colorCount int
	colors     [maxPaletteSize]Color
	indexes    [MaxTileSeats]uint8
	// buckets is an open-addressed hash table of palette index plus one.
	buckets [256]uint8
}

// chooseEncoding fills the empty palette from the raw encoding of a tile, and returns the kind with
// the shortest encoding. It stops at the first colour that does not fit.
func (p *palette) chooseEncoding(raw []byte) Kind {
	seatCount := len(raw) / 2
	for offset := range seatCount {
		color := Color(binary.LittleEndian.Uint16(raw[2*offset:]))
		bucket := uint8(color * 40503 >> 8) // Fibonacci hashing: 2^16 / golden ratio.
		for p.buckets[bucket] != 0 && p.colors[p.buckets[bucket]-1] != color {
			bucket++
		}
		if p.buckets[bucket] == 0 {
			if p.colorCount == maxPaletteSize {
				return KindTileRaw
			}
			p.colors[p.colorCount] = color
			p.colorCount++
			p.buckets[bucket] = uint8(p.colorCount)
		}
		p.indexes[offset] = p.buckets[bucket] - 1
	}
	switch {
	case p.colorCount == 1:
		return KindTileSolid
	case 1+2*p.colorCount+getIndexSize(seatCount, p.colorCount) < len(raw):
		return KindTilePalette
	default:
		return KindTileRaw
	}
}

// appendEncoded appends the palette encoding of the first seatCount seats.
func (p *palette) appendEncoded(dst []byte, seatCount int) []byte {
	dst = append(dst, byte(p.colorCount))
	dst = appendRawColors(dst, p.colors[:p.colorCount])
	indexBits := getIndexBits(p.colorCount)
	pending, pendingBits := uint(0), 0
	for _, index := range p.indexes[:seatCount] {
		pending |= uint(index) << pendingBits
		if pendingBits += indexBits; pendingBits >= 8 {
			dst = append(dst, byte(pending))
			pending >>= 8
			pendingBits -= 8
		}
	}
	if pendingBits > 0 {
		dst = append(dst, byte(pending))
	}
	return dst
}
