package render

import (
	"slices"
	"sync"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// chunkSeatCount is the number of seats composited at a time, which keeps the buffers in the L1 cache.
const chunkSeatCount = 256

type chunkBuffers struct {
	cue, layer [chunkSeatCount * BytesPerSeat]byte
	seats      [chunkSeatCount]int32
	sections   [chunkSeatCount]uint16
}

var chunkBufferPool = sync.Pool{New: func() any { return new(chunkBuffers) }}

// Scene is one frame, ready to render.
type Scene struct {
	geometry  *geometry
	hasMask   bool
	isLimited bool
	cues      []preparedCue
	master    show.Level
}

type preparedCue struct {
	layers      []preparedLayer
	level       show.Level
	isExclusive bool
}

type preparedLayer struct {
	*layer
	shade shader
}

// IsLimited reports whether the flash limiter has replaced the frame with an earlier one.
func (s *Scene) IsLimited() bool { return s.isLimited }

// Render writes the colour of seats[i] to rgb[3*i:3*i+3]. It does not allocate.
func (s *Scene) Render(seats []int32, rgb []byte) {
	buffers := chunkBufferPool.Get().(*chunkBuffers)
	defer chunkBufferPool.Put(buffers)
	for first := 0; first < len(seats); first += chunkSeatCount {
		end := min(first+chunkSeatCount, len(seats))
		s.renderChunk(buffers, seats[first:end], rgb[first*BytesPerSeat:end*BytesPerSeat])
	}
}

// RenderAll returns the colours of all seats, in the order of the venue's seats.
func (s *Scene) RenderAll() []byte {
	buffers := chunkBufferPool.Get().(*chunkBuffers)
	defer chunkBufferPool.Put(buffers)
	seatCount := len(s.geometry.seats)
	rgb := make([]byte, seatCount*BytesPerSeat)
	for first := 0; first < seatCount; first += chunkSeatCount {
		end := min(first+chunkSeatCount, seatCount)
		seats := buffers.seats[:end-first]
		for i := range seats {
			seats[i] = int32(first + i)
		}
		s.renderChunk(buffers, seats, rgb[first*BytesPerSeat:end*BytesPerSeat])
	}
	return rgb
}

func (s *Scene) renderChunk(buffers *chunkBuffers, seats []int32, rgb []byte) {
	clear(rgb)
	var sections []uint16
	if s.hasMask {
		sections = s.geometry.appendSections(buffers.sections[:0], seats)
	}
	isVisible := func(l preparedLayer) bool {
		return l.mask == nil || slices.ContainsFunc(sections, func(section uint16) bool { return l.mask[section] })
	}
	for _, cue := range s.cues {
		target := rgb
		if cue.level < show.FullLevel {
			target = buffers.cue[:len(rgb)]
			copy(target, rgb)
		}
		if cue.isExclusive {
			clear(target)
		}
		for _, layer := range cue.layers {
			if layer.isDirect {
				layer.shade(seats, target)
			} else if isVisible(layer) {
				layer.shade(seats, buffers.layer[:len(rgb)])
				s.blendLayer(layer.layer, seats, buffers.layer[:len(rgb)], target)
			}
		}
		if cue.level < show.FullLevel {
			for i := range rgb {
				rgb[i] = mixChannel(rgb[i], target[i], cue.level)
			}
		}
	}
	if s.master < show.FullLevel {
		for i := range rgb {
			rgb[i] = mixChannel(0, rgb[i], s.master)
		}
	}
}

// blendLayer combines source, which it overwrites, into target for the seats in the layer's mask.
func (s *Scene) blendLayer(l *layer, seats []int32, source, target []byte) {
	switch l.blend {
	case show.BlendAdd:
		for i := range source {
			source[i] = byte(min(255, uint(source[i])+uint(target[i])))
		}
	case show.BlendMultiply:
		for i := range source {
			source[i] = byte(uint(source[i]) * uint(target[i]) / 255)
		}
	}
	for i, seat := range seats {
		if l.mask == nil || l.mask[s.geometry.seats[seat].section] {
			setColor(target, i, mixColors(getColor(target, i), getColor(source, i), l.opacity))
		}
	}
}
