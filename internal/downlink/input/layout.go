package input

import (
	"fmt"

	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/venue"
)

// layout is the input settings resolved against a venue. It is immutable.
type layout struct {
	State
	venue    *venue.Venue
	renderer *render.Renderer
	// patches and seatMaps have an element for each input. They are empty if err is set, which happens
	// when a later venue no longer fits the settings.
	patches  []*patch
	seatMaps []seatMap
	err      error
}

func newLayout(state State, v *venue.Venue, renderer *render.Renderer) *layout {
	l := &layout{State: state, venue: v, renderer: renderer}
	for index, input := range state.Settings.Inputs {
		p, err := newPatch(input, v)
		if err != nil {
			l.patches, l.seatMaps, l.err = nil, nil, fmt.Errorf("inputs[%d] does not fit the venue: %w", index, err)
			break
		}
		l.patches, l.seatMaps = append(l.patches, p), append(l.seatMaps, p.newSeatMap(v, renderer))
	}
	return l
}

func (l *layout) hasPixels() bool {
	for _, p := range l.patches {
		if p.canvasSize > 0 {
			return true
		}
	}
	return false
}

// hasSamePorts reports whether the ports and canvases of other also serve l.
func (l *layout) hasSamePorts(other *layout) bool {
	if other == nil || l.PortVersion != other.PortVersion || len(l.patches) != len(other.patches) {
		return false
	}
	for index, p := range l.patches {
		if p.canvasSize != other.patches[index].canvasSize {
			return false
		}
	}
	return true
}
