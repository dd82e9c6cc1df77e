package feed

import (
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// Picture is the colour of every seat in every frame. It is safe for concurrent use.
type Picture interface {
	// GetRevision returns the revision of frame. Together they determine the frame's colours.
	GetRevision(frame uint32) uint32
	// GetScene fails if this hub cannot render frame now. Every subscriber calls it, so it should cache.
	GetScene(frame uint32) (Scene, error)
}

// Scene is one frame of a [Picture].
type Scene interface {
	// Render writes three bytes to rgb for each of seats.
	Render(seats []int32, rgb []byte)
}

// Program is everything that a hub's frames depend on. It is immutable.
type Program struct {
	Picture Picture
	// Encoder serves the frames from FirstFrame on, and PreviousEncoder, unless it is nil, the earlier
	// ones. All hubs therefore change from one plan to the next at the same frame.
	Encoder, PreviousEncoder *Encoder
	FirstFrame               uint32
}

func (p *Program) getEncoder(frame uint32) *Encoder {
	if frame < p.FirstFrame && p.PreviousEncoder != nil {
		return p.PreviousEncoder
	}
	return p.Encoder
}

// Encoder builds the frames of one plan. It renders, encodes and authenticates a tile when the first
// subscriber needs it, and caches the packet for the others. It is safe for concurrent use.
type Encoder struct {
	plan        *plan.Plan
	planVersion uint32
	tiles       [][]int32
	key         radio.Key
	caches      []tileCache
}

type tileCache struct {
	mutex sync.Mutex
	// packets is indexed by frame number. It is nil until a subscriber needs the tile.
	packets *[MaxBufferedFrameCount]cachedPacket
}

type cachedPacket struct {
	header FrameHeader
	size   uint8
	data   [radio.MaxPacketSize]byte
}

// encodeBuffers is the scratch space of one goroutine.
type encodeBuffers struct {
	rgb    [3 * radio.MaxTileSeats]byte
	colors [radio.MaxTileSeats]radio.Color
}

// NewEncoder returns the encoder of a plan. Later plans must have higher versions.
func NewEncoder(p *plan.Plan, planVersion uint32, tiling *venue.Tiling, broadcastKey radio.Key) (*Encoder, error) {
	if p.LayoutID != tiling.LayoutID || p.TileCount != len(tiling.Tiles) {
		return nil, fmt.Errorf("plan is for layout %d with %d tiles, but the venue has layout %d with %d",
			p.LayoutID, p.TileCount, tiling.LayoutID, len(tiling.Tiles))
	}
	return &Encoder{plan: p, planVersion: planVersion, tiles: tiling.Tiles, key: broadcastKey, caches: make([]tileCache, p.TileCount)}, nil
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
		cache := &e.caches[assignment.Tile]
		cache.mutex.Lock()
		if cache.packets == nil {
			cache.packets = new([MaxBufferedFrameCount]cachedPacket)
		}
		cached := &cache.packets[header.Number%MaxBufferedFrameCount]
		if cached.header != header || cached.size == 0 {
			cached.header, cached.size = header, uint8(len(e.appendTile(cached.data[:0], assignment.Tile, header, scene, buffers)))
		}
		dst = AppendPacket(dst, Packet{e.plan.Grid.GetSlotOffset(int(assignment.Slot)), assignment.Transmitter, cached.data[:cached.size]})
		cache.mutex.Unlock()
	}
	return dst
}

func (e *Encoder) appendTile(dst []byte, tile uint16, header FrameHeader, scene Scene, buffers *encodeBuffers) []byte {
	seats := e.tiles[tile]
	rgb := buffers.rgb[:3*len(seats)]
	scene.Render(seats, rgb)
	tileHeader := radio.TileHeader{Epoch: header.Epoch, Frame: header.Number, Revision: header.Revision, LayoutID: e.plan.LayoutID, Tile: tile}
	return radio.AppendTile(dst, e.key, tileHeader, radio.AppendColors(buffers.colors[:0], rgb))
}
