package render

import (
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

// BytesPerSeat is the size of one seat's colour: red, green, blue.
const BytesPerSeat = 3

// maxCachedLookCount bounds the cache of compiled looks, which is cleared when full.
const maxCachedLookCount = 256

// Renderer renders the frames of one venue.
type Renderer struct {
	geometry *geometry

	mutex sync.Mutex
	looks map[*show.Look][]layer
}

// New returns a renderer for v.
func New(v *venue.Venue) *Renderer {
	return &Renderer{geometry: newGeometry(v), looks: map[*show.Look][]layer{}}
}

// GetSeatCount returns the number of seats in the renderer's venue.
func (r *Renderer) GetSeatCount() int { return len(r.geometry.seats) }

// Prepare resolves everything about one frame that does not depend on the seat. After an error the
// frame cannot be rendered by this hub, which must send nothing for it.
func (r *Renderer) Prepare(timeline *show.Timeline, frame uint32) (*Scene, error) {
	entry := timeline.GetEntry(frame)
	scene := &Scene{geometry: r.geometry, frame: frame, master: entry.Master.GetLevel(frame)}
	if entry.IsBlackout {
		return scene, nil
	}
	for _, cue := range entry.GetVisibleCues(frame) {
		layers, err := r.compileLook(cue.Look)
		if err != nil {
			return nil, fmt.Errorf("render cue %d: %w", cue.ID, err)
		}
		prepared := preparedCue{level: cue.Level.GetLevel(frame), isExclusive: cue.Look.IsExclusive}
		for i := range layers {
			at := moment{frame: frame, elapsed: frame - cue.StartFrame, seed: cue.Seed + uint32(i), standings: entry.Standings}
			prepared.layers = append(prepared.layers, preparedLayer{&layers[i], layers[i].effect(at), at.seed})
		}
		scene.cues = append(scene.cues, prepared)
	}
	return scene, nil
}

// RenderSeats is Prepare followed by Scene.Render.
func (r *Renderer) RenderSeats(timeline *show.Timeline, frame uint32, seats []int32, rgb []byte) error {
	scene, err := r.Prepare(timeline, frame)
	if err == nil {
		scene.Render(seats, rgb)
	}
	return err
}

// layer is a show.Layer compiled for one venue.
type layer struct {
	source  *show.Layer
	effect  effect
	mask    []bool // For each section, whether the layer covers it; nil for the whole venue.
	opacity show.Level
	blend   show.Blend
	// isDirect means that the layer overwrites every seat, so its shader can write to the output.
	isDirect bool
}

func (r *Renderer) compileLook(look *show.Look) ([]layer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if layers, isCached := r.looks[look]; isCached {
		return layers, nil
	}
	layers := make([]layer, len(look.Layers))
	for i := range look.Layers {
		source := &look.Layers[i]
		newEffect, isKnown := effectConstructors[source.Effect]
		if !isKnown {
			return nil, fmt.Errorf("effect %q is unknown to this build", source.Effect)
		}
		layers[i] = layer{
			source:   source,
			effect:   newEffect(r.geometry, &source.Params),
			mask:     r.geometry.buildMask(source.Sections),
			opacity:  source.GetOpacity(),
			blend:    source.Blend,
			isDirect: source.IsOpaque() && len(source.Sections) == 0,
		}
	}
	if len(r.looks) == maxCachedLookCount {
		clear(r.looks)
	}
	r.looks[look] = layers
	return layers, nil
}
