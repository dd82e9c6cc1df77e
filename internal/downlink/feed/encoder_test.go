package feed

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// maskedScene shows noise in the bits of its value: red in the low byte, green in the high. Fewer bits compress better.
type maskedScene uint16

func (s maskedScene) Render(seats []int32, rgb []byte) {
	for i, seat := range seats {
		rgb[3*i], rgb[3*i+1], rgb[3*i+2] = byte(seat*73)&byte(s), byte(seat*151)&byte(s>>8), 0
	}
}

// encodeGroupFrame returns the packets of a gateway that sends symbols 0 to 5 of one group of three tiles.
func encodeGroupFrame(t *testing.T, scene Scene) (*venue.Tiling, []Packet) {
	tiling := &venue.Tiling{Tiles: make([][]int32, 3)}
	for seat := range int32(3*radio.MaxTileSeats - 20) {
		tiling.Tiles[seat/radio.MaxTileSeats] = append(tiling.Tiles[seat/radio.MaxTileSeats], seat)
	}
	p := &plan.Plan{TileCount: 3, TransmitterKbps: 2000, Grid: plan.Grid{ControlSlotCount: 3, TileSlotCount: 25}, Schedules: make([]plan.Schedule, 1)}
	for symbol := range uint8(6) {
		p.Schedules[0].Assignments = append(p.Schedules[0].Assignments, plan.Assignment{Slot: 3 + symbol, GroupSize: 3, Symbol: symbol})
	}
	encoder, err := NewEncoder(p, 1, tiling, testKey)
	if err != nil {
		t.Fatal(err)
	}
	frame, err := parseFrame(encoder.appendFrame(nil, 0, FrameHeader{Epoch: testEpoch}, scene, &encodeBuffers{}))
	if err != nil {
		t.Fatal(err)
	}
	packets := slices.Collect(frame.GetPackets())
	for i, packet := range packets[1:] {
		if previous := packets[i]; packet.Offset < previous.Offset+radio.GetAirtime(len(previous.Data), p.TransmitterKbps) {
			t.Errorf("packet %d overlaps the next", i)
		}
	}
	return tiling, packets
}

func checkEverySeatDecodes(t *testing.T, tiling *venue.Tiling, scene Scene, packets []Packet) {
	t.Helper()
	tiles := make([]radio.Tile, len(packets))
	for i, packet := range packets {
		if err := radio.ParseTile(packet.Data, testKey, &tiles[i]); err != nil {
			t.Fatal(err)
		}
	}
	for tile, seats := range tiling.Tiles {
		for offset, seat := range seats {
			var decoder radio.Decoder
			var rgb [3]byte
			scene.Render([]int32{seat}, rgb[:])
			if !slices.ContainsFunc(tiles, func(packet radio.Tile) bool {
				color, hasColor := decoder.AddSymbol(&packet, &radio.Address{Tile: uint16(tile), Offset: uint8(offset)})
				return hasColor && color == radio.NewColor(rgb[0], rgb[1], rgb[2])
			}) {
				t.Fatalf("seat %d did not get its colour", seat)
			}
		}
	}
}

func TestAnyThreeSlotsGiveEverySeatItsColor(t *testing.T) {
	tiling, packets := encodeGroupFrame(t, maskedScene(0xffff))
	for mask := range uint(1 << 6) {
		var received []Packet
		for i, packet := range packets {
			if mask>>i&1 != 0 {
				received = append(received, packet)
			}
		}
		if bits.OnesCount(mask) == 3 {
			checkEverySeatDecodes(t, tiling, maskedScene(0xffff), received)
		}
	}
}

func TestCompressedGroupFillsEachSlot(t *testing.T) {
	tiling, packets := encodeGroupFrame(t, maskedScene(0x80))
	if len(packets) != 6*3 {
		t.Fatalf("%d packets in 6 slots, expected 3 in each", len(packets))
	}
	checkEverySeatDecodes(t, tiling, maskedScene(0x80), packets[15:])
}
