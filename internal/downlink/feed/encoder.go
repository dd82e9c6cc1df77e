package feed

import (
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

const (
	// cachedFrameCount covers two batches. Subscribers move in step, and one that lags renders for itself.
	cachedFrameCount = 8
	// packetGap separates two packets in one slot by more than the resolution of their offsets.
	packetGap = 3 * time.Microsecond
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Encoder builds the frames of one plan. It renders, encodes and authenticates a tile when the first
// subscriber needs it, and caches the result for the others. It is safe for concurrent use.
type Encoder struct {
	plan        *plan.Plan
	planVersion uint32
	tiles       [][]int32
	key         radio.Key
	// caches is indexed by the first tile of a group.
	caches []groupCache
}

type groupCache struct {
	mutex sync.Mutex
	// frames is indexed by frame number. It is nil until a subscriber needs the group.
	frames *[cachedFrameCount]renderedGroup
}

// renderedGroup is one frame of one group.
type renderedGroup struct {
	header     FrameHeader
	tileHeader radio.TileHeader
	// colors and packets have an element for each tile.
	colors  [][]radio.Color
	packets [][]byte
	// airtime is what all of packets take in one slot.
	airtime time.Duration
}

// encodeBuffers is the scratch space of one goroutine.
type encodeBuffers struct {
	rgb    [3 * radio.MaxTileSeats]byte
	values [radio.MaxTileSeats]radio.Color
	packet [radio.MaxPacketSize]byte
}

// NewEncoder returns the encoder of a plan. Later plans must have higher versions.
func NewEncoder(p *plan.Plan, planVersion uint32, tiling *venue.Tiling, broadcastKey radio.Key) (*Encoder, error) {
	if p.LayoutID != tiling.LayoutID || p.TileCount != len(tiling.Tiles) {
		return nil, fmt.Errorf("plan is for layout %d with %d tiles, but the venue has layout %d with %d",
			p.LayoutID, p.TileCount, tiling.LayoutID, len(tiling.Tiles))
	}
	return &Encoder{plan: p, planVersion: planVersion, tiles: tiling.Tiles, key: broadcastKey, caches: make([]groupCache, p.TileCount)}, nil
}

// getSchedule returns false if the venue has no such gateway.
func (e *Encoder) getSchedule(gateway int) (Schedule, bool) {
	if gateway >= len(e.plan.Schedules) {
		return Schedule{}, false
	}
	s := &e.plan.Schedules[gateway]
	return Schedule{Grid: e.plan.Grid, Turns: s.Turns, Region: s.Region, PacketCount: uint16(len(s.Assignments))}, true
}

// appendFrame appends the frame message of one gateway.
func (e *Encoder) appendFrame(dst []byte, gateway int, header FrameHeader, scene Scene, buffers *encodeBuffers) []byte {
	dst = appendFrameHeader(dst, header)
	for _, assignment := range e.plan.Schedules[gateway].Assignments {
		cache := &e.caches[assignment.FirstTile]
		cache.mutex.Lock()
		if cache.frames == nil {
			cache.frames = new([cachedFrameCount]renderedGroup)
		}
		group := &cache.frames[header.Number%cachedFrameCount]
		if group.header != header || len(group.packets) != int(assignment.GroupSize) {
			e.renderGroup(group, assignment, header, scene, buffers)
		}
		dst = e.appendSlot(dst, group, assignment, buffers)
		cache.mutex.Unlock()
	}
	return dst
}

func (e *Encoder) renderGroup(group *renderedGroup, assignment plan.Assignment, header FrameHeader, scene Scene, buffers *encodeBuffers) {
	if len(group.packets) != int(assignment.GroupSize) {
		group.colors, group.packets = make([][]radio.Color, assignment.GroupSize), make([][]byte, assignment.GroupSize)
	}
	checksum := uint32(0)
	for position := range group.colors {
		seats := e.tiles[int(assignment.FirstTile)+position]
		rgb := buffers.rgb[:3*len(seats)]
		scene.Render(seats, rgb)
		group.colors[position], checksum = radio.AppendColors(group.colors[position][:0], rgb), crc32.Update(checksum, castagnoliTable, rgb)
	}
	group.header, group.airtime = header, 0
	group.tileHeader = radio.TileHeader{
		Epoch: header.Epoch, Frame: header.Number, Revision: header.Revision, LayoutID: e.plan.LayoutID,
		Tile: assignment.FirstTile, ExtraTileCount: assignment.GroupSize - 1, Tag: uint8(checksum),
	}
	for position, colors := range group.colors {
		group.packets[position] = e.appendSymbol(group.packets[position][:0], group, uint8(position), colors)
		group.airtime += e.getAirtime(group.packets[position])
	}
}

// appendSlot appends the packets of one slot. That is the planned symbol, unless the whole group
// compresses enough to fit: then this slot alone gives each band its colour.
func (e *Encoder) appendSlot(dst []byte, group *renderedGroup, assignment plan.Assignment, buffers *encodeBuffers) []byte {
	packet := Packet{Offset: e.plan.Grid.GetSlotOffset(int(assignment.Slot)), Transmitter: assignment.Transmitter}
	switch {
	case group.airtime <= e.plan.GetSlotAirtime():
		for _, packet.Data = range group.packets {
			dst = AppendPacket(dst, packet)
			packet.Offset += e.getAirtime(packet.Data)
		}
		return dst
	case assignment.Symbol < assignment.GroupSize:
		packet.Data = group.packets[assignment.Symbol]
	default:
		values := radio.AppendSymbol(buffers.values[:0], assignment.Symbol, group.colors)
		packet.Data = e.appendSymbol(buffers.packet[:0], group, assignment.Symbol, values)
	}
	return AppendPacket(dst, packet)
}

func (e *Encoder) getAirtime(packet []byte) time.Duration {
	return radio.GetAirtime(len(packet), e.plan.TransmitterKbps) + packetGap
}

func (e *Encoder) appendSymbol(dst []byte, group *renderedGroup, symbol uint8, values []radio.Color) []byte {
	header := group.tileHeader
	header.Symbol = symbol
	return radio.AppendTile(dst, e.key, header, values)
}
