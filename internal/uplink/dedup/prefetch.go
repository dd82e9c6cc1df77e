package dedup

import (
	"encoding/binary"

	"github.com/serinth-live/serinth/radio"
)

// prefetchCount is the number of reports whose memory is loaded together.
const prefetchCount = 64

// prefetchBands loads into the processor's cache what applying up to prefetchCount report bodies will need.
// Applying a report takes two dependent cache misses, which dominate its cost. Go has no prefetch
// instruction, but in short loops without unpredictable branches the processor overlaps plain loads.
func (e *eventState) prefetchBands(bodies []byte) {
	if len(e.bands) == 0 {
		return
	}
	var buffer [prefetchCount]int32
	ordinals := buffer[:len(bodies)/radio.ReportBodySize]
	for position := range ordinals {
		bandID := binary.LittleEndian.Uint32(bodies[position*radio.ReportBodySize:])
		ordinals[position] = e.bandIndex.slots[e.bandIndex.getHomeSlot(bandID)].ordinal
	}
	for position := range ordinals {
		ordinals[position] = e.bandIndex.findSlot(binary.LittleEndian.Uint32(bodies[position*radio.ReportBodySize:])).ordinal
	}
	var sink uint64
	for _, ordinal := range ordinals {
		band := &e.bands[max(ordinal-1, 0)] // Its first, middle and last words cover every cache line that it spans.
		sink += uint64(band.id) + uint64(band.newestBoot.shakes) + band.newestBoot.window[len(band.newestBoot.window)-1]
	}
	e.prefetchSink = sink
}
