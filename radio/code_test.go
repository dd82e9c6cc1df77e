package radio

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func newGroup(tiles [][]Color) *Group {
	var group Group
	for position, colors := range tiles {
		var rgb []byte
		for _, color := range colors {
			red, green, blue := color.RGB()
			rgb = append(rgb, red, green, blue)
		}
		group.SetTile(uint8(position), rgb)
	}
	return &group
}

// encodeSymbol returns the parsed packet of one symbol of a group that starts at tile 40.
func encodeSymbol(t interface{ Fatal(...any) }, tiles [][]Color, revision uint32, symbol uint8) *Tile {
	header := TileHeader{Epoch: 1, Frame: 9, Revision: revision, Tile: 40, ExtraTileCount: uint8(len(tiles) - 1), Symbol: symbol}
	var tile Tile
	if err := ParseTile(newGroup(tiles).AppendPacket(nil, Key{}, header), Key{}, &tile); err != nil {
		t.Fatal(err)
	}
	return &tile
}

func TestAnyDistinctSymbolsDecodeEverySeat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		color := rapid.Map(rapid.Uint16(), func(value uint16) Color { return Color(value) })
		tiles := rapid.SliceOfN(rapid.SliceOfN(color, 1, MaxTileSeats), 1, MaxGroupSize).Draw(t, "tiles")
		symbols := rapid.SliceOfNDistinct(rapid.Uint8Range(0, MaxSymbolCount-1), len(tiles), len(tiles), rapid.ID).Draw(t, "symbols")
		var packets []*Tile
		for _, symbol := range symbols {
			packets = append(packets, encodeSymbol(t, tiles, 1, symbol), encodeSymbol(t, tiles, 1, symbol))
		}
		for position, colors := range tiles {
			for offset, expected := range colors {
				var decoder Decoder
				isDecoded := false
				for _, packet := range packets {
					actual, hasColor := decoder.AddSymbol(packet, &Address{Tile: uint16(40 + position), Offset: uint8(offset)})
					if isDecoded = isDecoded || hasColor; hasColor && actual != expected {
						t.Fatalf("tile %d, offset %d: decoded %#x, expected %#x", position, offset, actual, expected)
					}
				}
				if !isDecoded {
					t.Fatalf("tile %d, offset %d was not decoded", position, offset)
				}
			}
		}
	})
}

func TestDecoderNeverMixesRevisions(t *testing.T) {
	older, newer, address := [][]Color{{1}, {2}}, [][]Color{{300}, {400}}, &Address{Tile: 40}
	var decoder Decoder
	for index, packet := range []*Tile{encodeSymbol(t, older, 1, 1), encodeSymbol(t, newer, 2, 2), encodeSymbol(t, older, 1, 3)} {
		if color, hasColor := decoder.AddSymbol(packet, address); hasColor {
			t.Fatalf("packet %d decoded to %#x", index, color)
		}
	}
	if color, _ := decoder.AddSymbol(encodeSymbol(t, newer, 2, 4), address); color != 300 {
		t.Errorf("decoded %d, expected 300", color)
	}
}

func TestDecoderNeverMixesTags(t *testing.T) {
	first, second := encodeSymbol(t, [][]Color{{1}, {2}}, 1, 1), encodeSymbol(t, [][]Color{{3}, {4}}, 1, 2)
	second.Tag++
	var decoder Decoder
	decoder.AddSymbol(first, &Address{Tile: 40})
	if color, hasColor := decoder.AddSymbol(second, &Address{Tile: 40}); hasColor {
		t.Errorf("decoded %#x from two versions of a frame", color)
	}
}

func TestParityMatchesSpecification(t *testing.T) {
	// 1/2 is 0x8e and 1/3 is 0xf4, and 0x8e times 2 is 1.
	if value, _ := encodeSymbol(t, [][]Color{{0x0201}, {0x0001}}, 1, 2).GetColor(0); value != 0x01<<8|(0x8e^0xf4) {
		t.Errorf("symbol 2 is %#x", value)
	}
}

func TestGroupEncodesTilesLikeAppendTile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		color := rapid.Map(rapid.Uint16Max(rapid.Uint16().Draw(t, "maximum")), func(value uint16) Color { return Color(value) })
		colors := rapid.SliceOfN(color, 1, MaxTileSeats).Draw(t, "colors")
		group, expected := newGroup([][]Color{colors}), AppendTile(nil, testKey, TileHeader{}, colors)
		if actual := group.AppendCompressedTile(nil, testKey, TileHeader{}); !bytes.Equal(actual, expected) {
			t.Fatalf("packet is %x, expected %x", actual, expected)
		}
	})
}

func newRandomGroup(size int) [][]Color {
	tiles := make([][]Color, size)
	for position := range tiles {
		for range MaxTileSeats {
			tiles[position] = append(tiles[position], Color(rand.Uint32()))
		}
	}
	return tiles
}

func BenchmarkAppendParity(b *testing.B) {
	group, packet := newGroup(newRandomGroup(3)), make([]byte, 0, MaxPacketSize)
	b.ReportAllocs()
	for b.Loop() {
		group.AppendPacket(packet, Key{}, TileHeader{ExtraTileCount: 2, Symbol: 5})
	}
}

func BenchmarkDecode(b *testing.B) {
	for name, size := range map[string]int{"pair": 2, "three": 3, "four": 4} {
		b.Run(name, func(b *testing.B) {
			var packets []*Tile
			for symbol, tiles := 1, newRandomGroup(size); symbol <= size; symbol++ {
				packets = append(packets, encodeSymbol(b, tiles, 1, uint8(symbol)))
			}
			var decoder Decoder
			b.ReportAllocs()
			for b.Loop() {
				for _, packet := range packets {
					decoder.AddSymbol(packet, &Address{Tile: 40, Offset: 7})
				}
			}
		})
	}
}
