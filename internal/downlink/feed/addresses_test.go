package feed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/radio"
)

// newTestBook returns a book in which band i is expected in tiles[i]. Band 0 has the newest address.
func newTestBook(tiles []int) *AddressBook {
	return NewAddressBook(func(yield func(radio.Assignment, int) bool) {
		for band, tile := range tiles {
			if !yield(radio.Assignment{BandID: uint32(band), Address: radio.Address{Version: uint32(max(2-band, 1))}}, tile) {
				return
			}
		}
	})
}

func selectBands(book *AddressBook, tiles []int, random *rand.Rand) (bands []uint32) {
	for _, assignment := range book.appendSelection(nil, tiles, random) {
		bands = append(bands, assignment.BandID)
	}
	slices.Sort(bands)
	return bands
}

func TestFewPendingAddressesAreAllSent(t *testing.T) {
	book, random := newTestBook([]int{3, 9, AnyTile, 3, 5, 5, 5, 5, 5, 3}), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		if bands := selectBands(book, []int{AnyTile, 3, 4, 5, 70}, random); !slices.Equal(bands, []uint32{0, 2, 3, 4, 5, 6, 7, 8, 9}) {
			t.Fatalf("selected bands %v, expected all but 1", bands)
		}
	}
}

func TestBulkImportStarvesNoAddress(t *testing.T) {
	book, random := newTestBook(slices.Repeat([]int{0, 1, 2}, 300)), rand.New(rand.NewPCG(1, 1))
	counts := map[uint32]int{}
	const packetCount = 1000
	for range packetCount {
		bands := selectBands(book, []int{0, 2}, random)
		if len(slices.Compact(bands)) != radio.MaxAssignments {
			t.Fatalf("packet has bands %v", bands)
		}
		for _, band := range bands {
			counts[band]++
		}
	}
	if len(counts) != 600 || counts[0] != packetCount || counts[2] > packetCount/10 {
		t.Errorf("%d of 600 bands were sent, and the newest in %d of %d packets", len(counts), counts[0], packetCount)
	}
}

func TestAddressesUseOnlyTheGatewaysTurn(t *testing.T) {
	encoder, book, packetCount := newTestEncoder(t, 1), newTestBook([]int{0, 1}), 0
	for number := range uint32(32) {
		frame := Frame{Body: encoder.appendAddresses(nil, 1, number, book, &encodeBuffers{})}
		for packet := range frame.GetPackets() {
			packetCount++
			assignments, err := radio.ParseAssignments(packet.Data, testKey, nil)
			if err != nil || len(assignments) != 1 || assignments[0].BandID != 1 || packet.Offset >= encoder.plan.Grid.GetSlotOffset(3) {
				t.Errorf("frame %d has assignments %v at %v, error %v", number, assignments, packet.Offset, err)
			}
		}
	}
	if packetCount != 2 {
		t.Errorf("%d address packets in 32 frames, expected 2", packetCount)
	}
}
