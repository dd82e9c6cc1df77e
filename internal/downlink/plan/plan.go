package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

const (
	formatVersion = 1
	// defaultGroupSize is the number of tiles that share parity packets unless the radio model says otherwise.
	defaultGroupSize = 3
)

// Assignment is one transmission in every frame period.
type Assignment struct {
	_           struct{} `cbor:",toarray"`
	Slot        uint8
	Transmitter uint8
	// FirstTile and GroupSize identify a group of tiles, and Symbol one of its packets; see [radio.TileHeader].
	FirstTile         uint16
	GroupSize, Symbol uint8
}

// Schedule is one gateway's part of a plan.
type Schedule struct {
	// Assignments are sorted by slot, then by transmitter.
	Assignments []Assignment
	Turns       Turns
	// Region places the gateway on a curve through the venue, from 0 to 65,535. Gateways in one
	// interval share most of their tiles, so the hub that feeds them renders few others.
	Region uint16
}

// Plan is the transmit plan of one venue.
type Plan struct {
	FormatVersion int
	LayoutID      uint16
	TileCount     int
	Grid          Grid
	// TransmitterKbps is the bit rate that the grid assumes.
	TransmitterKbps int
	// Schedules has one entry for each of the venue's gateways.
	Schedules []Schedule
}

// Input is everything that a plan depends on.
type Input struct {
	Venue  *venue.Venue
	Tiling *venue.Tiling
	Model  venue.RadioModel
	// DownGateways lists the indexes of gateways on which no tile should rely. They still get a full
	// schedule, which helps as soon as they return, or at once if they were wrongly suspected.
	DownGateways []int
}

// Compute returns a plan for input. It fails only for an unusable radio model or when ctx ends.
func Compute(ctx context.Context, input Input) (*Plan, error) {
	return compute(ctx, input, defaultSearch)
}

func compute(ctx context.Context, input Input, search searchOptions) (*Plan, error) {
	if err := input.Model.Validate(); err != nil {
		return nil, err
	}
	grid, err := NewGrid(input.Model.DownlinkKbps)
	if err != nil {
		return nil, err
	}
	groups := formGroups(input, cmp.Or(input.Model.GroupSize, defaultGroupSize))
	cells, err := allocateAirtime(ctx, surveyGroups(input, groups), len(input.Venue.Gateways), int(grid.TileSlotCount), search)
	if err != nil {
		return nil, err
	}
	assignSlots(cells, len(groups))

	p := &Plan{FormatVersion: formatVersion, LayoutID: input.Tiling.LayoutID, TileCount: len(input.Tiling.Tiles), Grid: grid}
	p.TransmitterKbps = input.Model.DownlinkKbps / TransmitterCount
	regions := assignRegions(input)
	for gateway, turns := range assignTurns(input.Venue.Gateways, input.Model.RangeM) {
		p.Schedules = append(p.Schedules, Schedule{Turns: turns, Region: regions[gateway]})
	}
	// Symbols are numbered in time order, so a group's own tiles come first and most bands decode nothing.
	nextSymbols := make([]uint8, len(groups))
	for cell := range int(grid.TileSlotCount) * TransmitterCount {
		for gateway := range cells {
			index := cells[gateway][cell]
			if index == noGroup {
				continue
			}
			p.Schedules[gateway].Assignments = append(p.Schedules[gateway].Assignments, Assignment{
				Slot:        grid.ControlSlotCount + uint8(cell/TransmitterCount),
				Transmitter: uint8(cell % TransmitterCount),
				FirstTile:   uint16(groups[index].firstTile),
				GroupSize:   uint8(groups[index].size),
				Symbol:      nextSymbols[index],
			})
			if groups[index].size > 1 {
				nextSymbols[index]++
			}
		}
	}
	return p, nil
}

// assignRegions ranks the gateways by their nearest tile; tile numbers follow a curve through the venue.
func assignRegions(input Input) []uint16 {
	gateways := input.Venue.Gateways
	nearestTiles, order := make([]int, len(gateways)), make([]int, len(gateways))
	for gateway := range gateways {
		order[gateway] = gateway
		minDistance := math.Inf(1)
		for tile, seats := range input.Tiling.Tiles {
			if distance := venue.GetDistance(&input.Venue.Seats[seats[0]], &gateways[gateway]); distance < minDistance {
				nearestTiles[gateway], minDistance = tile, distance
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(nearestTiles[a], nearestTiles[b]) })
	regions := make([]uint16, len(gateways))
	for rank, gateway := range order {
		regions[gateway] = uint16((2*rank + 1) << 15 / len(gateways))
	}
	return regions
}

// GetSlotAirtime returns the airtime that the packets of one slot may take together.
func (p *Plan) GetSlotAirtime() time.Duration {
	return radio.GetAirtime(radio.MaxPacketSize, p.TransmitterKbps)
}

// Encode returns the plan as CBOR. The blob store adds the checksum.
func (p *Plan) Encode() ([]byte, error) { return cbor.Marshal(p) }

// Decode parses and validates the result of [Plan.Encode].
func Decode(data []byte) (*Plan, error) {
	var header struct{ FormatVersion int }
	if err := cbor.Unmarshal(data, &header); err != nil {
		return nil, fmt.Errorf("decode plan: %w", err)
	}
	if header.FormatVersion != formatVersion {
		return nil, fmt.Errorf("plan has format version %d, but this version of serinth reads %d", header.FormatVersion, formatVersion)
	}
	var p Plan
	if err := cbor.Unmarshal(data, &p); err != nil {
		return nil, fmt.Errorf("decode plan: %w", err)
	}
	if p.TransmitterKbps < 1 {
		return nil, fmt.Errorf("plan has a bit rate of %d kbit/s", p.TransmitterKbps)
	}
	return &p, errors.Join(p.Grid.Validate(), p.validateSchedules())
}

func (p *Plan) validateSchedules() error {
	for gateway, schedule := range p.Schedules {
		minCell := int(p.Grid.ControlSlotCount) * TransmitterCount
		for _, a := range schedule.Assignments {
			cell := int(a.Slot)*TransmitterCount + int(a.Transmitter)
			isCellValid := cell >= minCell && int(a.Slot) < p.Grid.GetSlotCount() && a.Transmitter < TransmitterCount
			isGroupValid := a.GroupSize >= 1 && a.GroupSize <= radio.MaxGroupSize && int(a.FirstTile)+int(a.GroupSize) <= p.TileCount
			if !isCellValid || !isGroupValid || a.Symbol >= radio.MaxSymbolCount {
				return fmt.Errorf("gateway %d: assignment %+v is out of range or out of order", gateway, a)
			}
			minCell = cell + 1
		}
	}
	return nil
}
