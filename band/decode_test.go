package band

import (
	"testing"

	"github.com/serinth-live/serinth/radio"
)

func TestLostTileIsDecodedFromItsGroup(t *testing.T) {
	f := newLockedFixture(t)
	address, header := f.GetAddress(), newTileHeader(f.getUpcomingFrame(), 1)
	header.Tile, header.ExtraTileCount = address.Tile-1, 2
	var group radio.Group
	for position, color := range []radio.Color{0x1234, 0xbeef, 0x0f0f} {
		red, green, blue := color.RGB()
		group.SetTile(uint8(position), []byte{red, green, blue})
	}
	for _, step := range []struct {
		symbol   uint8
		expected Verdict
	}{{0, Incomplete}, {7, Incomplete}, {7, Incomplete}, {4, Accepted}, {1, Duplicate}} {
		header.Symbol = step.symbol
		var tile radio.Tile
		if err := radio.ParseTile(group.AppendPacket(nil, radio.Key{}, header), radio.Key{}, &tile); err != nil {
			t.Fatal(err)
		}
		value, _ := tile.GetColor(0)
		f.expectVerdict(header, value, step.expected)
	}
	if plays := f.playPending(); len(plays) != 1 || plays[0].Color != 0xbeef {
		t.Errorf("plays are %+v, expected one in 0xbeef", plays)
	}
}

func TestResentAddressKeepsBufferedFrames(t *testing.T) {
	f := newLockedFixture(t)
	f.expectVerdict(newTileHeader(f.getUpcomingFrame(), 1), radio.White, Accepted)
	address := f.GetAddress()
	address.Version++
	if !f.ReceiveAssignment(radio.Assignment{BandID: f.GetID(), Address: address}) || len(f.playPending()) != 1 {
		t.Error("the band refused the new version or dropped its frame")
	}
}
