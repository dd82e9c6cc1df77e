package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/venue"
)

const formatVersion = 1

// Assignment is one transmission in every frame period.
type Assignment struct {
	_           struct{} `cbor:",toarray"`
	Slot        uint8
	Transmitter uint8
	Tile        uint16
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
	tiles := surveyTiles(input)
	cells, err := allocateAirtime(ctx, tiles, len(input.Venue.Gateways), int(grid.TileSlotCount), search)
	if err != nil {
		return nil, err
	}
	assignSlots(cells, len(tiles))

	p := &Plan{FormatVersion: formatVersion, LayoutID: input.Tiling.LayoutID, TileCount: len(tiles), Grid: grid}
	turns, regions := assignTurns(input.Venue.Gateways, input.Model.RangeM), assignRegions(input)
	for gateway := range cells {
		schedule := Schedule{Turns: turns[gateway], Region: regions[gateway]}
		for cell, tile := range cells[gateway] {
			if tile != noTile {
				schedule.Assignments = append(schedule.Assignments, Assignment{
					Slot:        grid.ControlSlotCount + uint8(cell/TransmitterCount),
					Transmitter: uint8(cell % TransmitterCount),
					Tile:        uint16(tile),
				})
			}
		}
		p.Schedules = append(p.Schedules, schedule)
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
	return &p, errors.Join(p.Grid.Validate(), p.validateSchedules())
}

func (p *Plan) validateSchedules() error {
	for gateway, schedule := range p.Schedules {
		minCell := int(p.Grid.ControlSlotCount) * TransmitterCount
		for _, a := range schedule.Assignments {
			cell := int(a.Slot)*TransmitterCount + int(a.Transmitter)
			if cell < minCell || int(a.Slot) >= p.Grid.GetSlotCount() || a.Transmitter >= TransmitterCount || int(a.Tile) >= p.TileCount {
				return fmt.Errorf("gateway %d: tile %d in slot %d of transmitter %d is out of range or out of order", gateway, a.Tile, a.Slot, a.Transmitter)
			}
			minCell = cell + 1
		}
	}
	return nil
}
