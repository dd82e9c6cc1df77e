package plan

import (
	"fmt"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// TransmitterCount is the number of transmitters that share a gateway's bit rate.
	TransmitterCount = 2
	// TurnCount is the number of turns in the cycle of beacons and in the cycle of address packets.
	TurnCount = 16

	framePeriod = radio.FrameInterval
	// decodeTime separates a frame's last slot from its play-at time.
	decodeTime = 5 * time.Millisecond
	// WindowLead is the time from the start of a frame's first slot to its play-at time.
	WindowLead = framePeriod + decodeTime

	// minGuardTime absorbs rounding and the drift of a gateway's oscillator between two slots.
	minGuardTime = 10 * time.Microsecond
	// maxAirtimeShare is the share of a transmitter's time that tiles may use.
	maxAirtimeShare = 0.9
	// addressSlotInterval makes every third control slot carry addresses, and the others beacons.
	addressSlotInterval = 3
)

// Grid divides a frame period into slots that each hold one full packet. All gateways share it.
// At 4,000 kbit/s:
//
//	-38.3 ms                                              -5 ms   play-at
//	| 3 control slots |            25 tile slots              |      |
//
// No gateway sends tiles in a control slot, so a band's receiver is free for beacons and addresses.
type Grid struct {
	_                struct{} `cbor:",toarray"`
	ControlSlotCount uint8
	TileSlotCount    uint8
}

// NewGrid returns the grid of gateways whose transmitters together send downlinkKbps.
func NewGrid(downlinkKbps int) (Grid, error) {
	airtime := radio.GetAirtime(radio.MaxPacketSize, max(1, downlinkKbps/TransmitterCount))
	slotCount := int(framePeriod / (airtime + minGuardTime))
	tileSlotCount := min(slotCount-1, int(maxAirtimeShare*float64(framePeriod)/float64(airtime)))
	if tileSlotCount < 1 {
		return Grid{}, fmt.Errorf("downlink_kbps is %d, too low for a tile and a beacon in one frame period", downlinkKbps)
	}
	return Grid{ControlSlotCount: uint8(slotCount - tileSlotCount), TileSlotCount: uint8(tileSlotCount)}, nil
}

// Validate checks that the grid has slots of both kinds.
func (g Grid) Validate() error {
	if g.ControlSlotCount == 0 || g.TileSlotCount == 0 {
		return fmt.Errorf("grid has %d control slots and %d tile slots, expected at least 1 of each", g.ControlSlotCount, g.TileSlotCount)
	}
	return nil
}

// GetSlotCount returns the number of slots in a frame period. Control slots have the lowest numbers.
func (g Grid) GetSlotCount() int { return int(g.ControlSlotCount) + int(g.TileSlotCount) }

// GetSlotOffset returns the time from the start of a frame's first slot to the start of slot.
func (g Grid) GetSlotOffset(slot int) time.Duration {
	return framePeriod * time.Duration(slot) / time.Duration(g.GetSlotCount())
}

// Turns is the set of turns, one bit each, in which a gateway may use a control slot.
type Turns uint16

// FindBeaconSlot returns the first control slot of frame in which the holder of turns sends a beacon.
func (g Grid) FindBeaconSlot(frame uint32, turns Turns) (slot int, isFound bool) {
	return g.findControlSlot(frame, turns, false)
}

// FindAddressSlot returns the first control slot of frame in which the holder of turns may send addresses.
func (g Grid) FindAddressSlot(frame uint32, turns Turns) (slot int, isFound bool) {
	return g.findControlSlot(frame, turns, true)
}

func (g Grid) findControlSlot(frame uint32, turns Turns, isAddressSlot bool) (int, bool) {
	for slot := range int(g.ControlSlotCount) {
		counter := uint64(frame)*uint64(g.ControlSlotCount) + uint64(slot)
		addressCount := counter / addressSlotInterval
		turn := counter - addressCount
		if isAddressSlot {
			turn = addressCount
		}
		if (counter%addressSlotInterval == addressSlotInterval-1) == isAddressSlot && turns>>(turn%TurnCount)&1 != 0 {
			return slot, true
		}
	}
	return 0, false
}
