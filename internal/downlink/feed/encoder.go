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
	// compactPackets has the packets of all tiles if they fit in one slot, and is otherwise empty.
	compactPackets []byte
	compactSizes   [radio.MaxGroupSize]uint8
	tiles          radio.Group
}

// encodeBuffers is the scratch space of one goroutine.
type encodeBuffers struct {
	rgb    [3 * radio.MaxTileSeats]byte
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
		if group.header != header || group.tileHeader.GetGroupSize() != assignment.GroupSize {
			e.renderGroup(group, assignment, header, scene, buffers)
		}
		dst = e.appendSlot(dst, group, assignment, buffers)
		cache.mutex.Unlock()
	}
	return dst
}

func (e *Encoder) renderGroup(group *renderedGroup, assignment plan.Assignment, header FrameHeader, scene Scene, buffers *encodeBuffers) {
	checksum := uint32(0)
	for position := range assignment.GroupSize {
		seats := e.tiles[int(assignment.FirstTile)+int(position)]
		rgb := buffers.rgb[:3*len(seats)]
		scene.Render(seats, rgb)
		group.tiles.SetTile(position, rgb)
		checksum = crc32.Update(checksum, castagnoliTable, rgb)
	}
	group.header = header
	group.tileHeader = radio.TileHeader{
		Epoch: header.Epoch, Frame: header.Number, Revision: header.Revision, LayoutID: e.plan.LayoutID,
		Tile: assignment.FirstTile, ExtraTileCount: assignment.GroupSize - 1, Tag: uint8(checksum),
	}
	e.compressGroup(group, buffers)
}

// compressGroup sets compactPackets. It stops at the first tile that rules out a single slot: a shorter
// packet in a slot of its own frees no airtime, and the search for a palette costs more than its bytes do.
func (e *Encoder) compressGroup(group *renderedGroup, buffers *encodeBuffers) {
	header, solidAirtime := group.tileHeader, e.getAirtime(radio.GetMaxTileSize(1))
	spareAirtime := e.plan.GetSlotAirtime() - time.Duration(header.GetGroupSize())*solidAirtime
	group.compactPackets = group.compactPackets[:0]
	for header.Symbol = range header.GetGroupSize() {
		packet := group.tiles.AppendCompressedTile(buffers.packet[:0], e.key, header)
		if spareAirtime -= e.getAirtime(len(packet)) - solidAirtime; spareAirtime < 0 {
			group.compactPackets = group.compactPackets[:0]
			return
		}
		group.compactPackets, group.compactSizes[header.Symbol] = append(group.compactPackets, packet...), uint8(len(packet))
	}
}

// appendSlot appends the packets of one slot. That is the planned symbol, unless the whole group
// compresses enough to fit: then this slot alone gives each band its colour.
func (e *Encoder) appendSlot(dst []byte, group *renderedGroup, assignment plan.Assignment, buffers *encodeBuffers) []byte {
	packet := Packet{Offset: e.plan.Grid.GetSlotOffset(int(assignment.Slot)), Transmitter: assignment.Transmitter}
	remaining := group.compactPackets
	if len(remaining) == 0 {
		header := group.tileHeader
		header.Symbol = assignment.Symbol
		packet.Data = group.tiles.AppendPacket(buffers.packet[:0], e.key, header)
		return AppendPacket(dst, packet)
	}
	for _, size := range group.compactSizes[:assignment.GroupSize] {
		packet.Data, remaining = remaining[:size], remaining[size:]
		dst = AppendPacket(dst, packet)
		packet.Offset += e.getAirtime(int(size))
	}
	return dst
}

func (e *Encoder) getAirtime(packetSize int) time.Duration {
	return radio.GetAirtime(packetSize, e.plan.TransmitterKbps) + packetGap
}
