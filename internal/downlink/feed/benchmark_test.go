package feed

import (
	"testing"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

// BenchmarkHubFrame measures one frame for the gateways of one hub, without the sockets.
func BenchmarkHubFrame(b *testing.B) {
	for _, test := range []struct {
		name     string
		effect   show.Effect
		layout   venue.Layout
		hubCount int
	}{
		{"arena", show.EffectNoise, venue.ArenaLayout, 3},
		{"arena-wave", show.EffectWave, venue.ArenaLayout, 3},
		{"arena-sparkle", show.EffectSparkle, venue.ArenaLayout, 3},
		{"festival", show.EffectNoise, venue.Layout{Shape: venue.ShapeIrregular, DiameterM: 1400, SeatCount: 1_000_000, GatewayCount: 640}, 12},
	} {
		b.Run(test.name, func(b *testing.B) {
			v, err := venue.Generate(test.layout)
			if err != nil {
				b.Fatal(err)
			}
			input := plan.Input{Venue: v, Tiling: venue.NewTiling(v), Model: venue.DefaultRadioModel}
			p, err := plan.Compute(b.Context(), input)
			if err != nil {
				b.Fatal(err)
			}
			encoder, _ := NewEncoder(p, 1, input.Tiling, testKey)
			cue := show.CueRequest{Layer: show.Layer{Effect: test.effect}}
			timeline := new(show.Timeline).WithCue(show.Stamp{Revision: 1}, show.ActiveCue{ID: 1, Look: cue.GetLook()}, 0)
			renderer, s, header := render.New(v), &sender{}, FrameHeader{Epoch: testEpoch, Number: 100}
			b.ReportAllocs()
			for b.Loop() {
				header.Number++
				scene, err := renderer.Prepare(timeline, header.Number)
				if err != nil {
					b.Fatal(err)
				}
				for gateway, schedule := range p.Schedules {
					if int(schedule.Region)*test.hubCount>>16 < feedCount {
						s.message = encoder.appendFrame(s.message[:0], gateway, header, scene, &s.buffers)
					}
				}
			}
			renderedCount := 0
			for i := range encoder.caches {
				if frames := encoder.caches[i].frames; frames != nil {
					renderedCount += int(frames[header.Number%cachedFrameCount].tileHeader.GetGroupSize())
				}
			}
			b.ReportMetric(float64(renderedCount)/float64(p.TileCount), "share-of-tiles")
		})
	}
}
