package show

import (
	"errors"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

// Limits of one cue.
const (
	MaxLayerCount        = 8
	MaxLayerSectionCount = 2048
)

// Blend names how a layer combines with the picture below it.
type Blend string

// The blend modes. The empty value means BlendOver.
const (
	BlendOver     Blend = "over"
	BlendAdd      Blend = "add"
	BlendMultiply Blend = "multiply"
)

// Layer is one effect on the whole venue or on some sections.
type Layer struct {
	Effect   Effect   `json:"effect,omitempty" yaml:"effect,omitempty"`
	Params   Params   `json:"params,omitzero" yaml:"params,omitempty"`
	Sections []string `json:"sections,omitempty" yaml:"sections,omitempty" doc:"Section names. Default: the whole venue."`
	Opacity  *float64 `json:"opacity,omitempty" yaml:"opacity,omitempty" doc:"0 to 1. Default: 1."`
	Blend    Blend    `json:"blend,omitempty" yaml:"blend,omitempty" doc:"over, add or multiply. Default: over."`
}

// GetOpacity returns the layer's opacity.
func (l *Layer) GetOpacity() Level {
	if l.Opacity == nil {
		return FullLevel
	}
	return NewLevel(*l.Opacity)
}

// IsOpaque reports whether the layer hides the picture below it in its sections.
func (l *Layer) IsOpaque() bool {
	return l.GetOpacity() == FullLevel && (l.Blend == "" || l.Blend == BlendOver)
}

// CoversVenue reports whether the layer hides everything below it.
func (l *Layer) CoversVenue() bool { return len(l.Sections) == 0 && l.IsOpaque() }

func (l *Layer) validate() error {
	if len(l.Sections) > MaxLayerSectionCount {
		return fmt.Errorf("sections has %d names, expected at most %d", len(l.Sections), MaxLayerSectionCount)
	}
	// An empty list would cover the whole venue, which is the opposite of what it says.
	if l.Sections != nil && len(l.Sections) == 0 {
		return errors.New("sections is empty; omit it for the whole venue")
	}
	return errors.Join(checkChoice("blend", l.Blend, BlendOver, BlendAdd, BlendMultiply), checkRange("opacity", l.Opacity, 0, 1), l.Params.validate(l.Effect))
}

// Look is the content of a cue.
type Look struct {
	Layers []Layer `json:"layers"` // Bottom to top.
	// IsExclusive draws the layers on black. Otherwise they are drawn on the cues fired before.
	IsExclusive bool `json:"exclusive,omitempty"`
	// Media holds the content of each name that the layers use, as it was when the cue fired.
	Media map[string]control.Hash `json:"media,omitempty"`
}

func (l *Look) coversVenue() bool {
	return l.IsExclusive || slices.ContainsFunc(l.Layers, func(layer Layer) bool { return layer.CoversVenue() })
}

func (l *Look) countWholeVenueLayers() (count int) {
	for _, layer := range l.Layers {
		if len(layer.Sections) == 0 {
			count++
		}
	}
	return count
}

// CueRequest is a cue as an operator writes it: one effect, a list of layers, or an effect with layers above it.
type CueRequest struct {
	Layer       `yaml:",inline"`
	Layers      []Layer `json:"layers,omitempty" yaml:"layers,omitempty" doc:"Further layers, bottom to top."`
	IsExclusive bool    `json:"exclusive,omitempty" yaml:"exclusive,omitempty" doc:"Draw on black instead of on the earlier cues."`
	FadeSeconds Seconds `json:"fade,omitempty" yaml:"fade,omitempty" doc:"Crossfade time in seconds. Default: 0."`
}

// GetLook returns the request's layers as one stack.
func (r *CueRequest) GetLook() *Look {
	look := &Look{Layers: r.Layers, IsExclusive: r.IsExclusive}
	isFirstLayerSet := r.Effect != "" || len(r.Params.listNames()) > 0 || len(r.Sections) > 0 || r.Opacity != nil || r.Blend != ""
	if isFirstLayerSet || len(r.Layers) == 0 {
		look.Layers = slices.Concat([]Layer{r.Layer}, r.Layers)
	}
	return look
}

// Validate checks everything that does not depend on the venue.
func (r *CueRequest) Validate() error {
	layers := r.GetLook().Layers
	if len(layers) > MaxLayerCount {
		return fmt.Errorf("the cue has %d layers, expected at most %d", len(layers), MaxLayerCount)
	}
	for i := range layers {
		if err := layers[i].validate(); err != nil && len(layers) == 1 {
			return err
		} else if err != nil {
			return fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return checkRange("fade", &r.FadeSeconds, 0, MaxSeconds)
}

// CheckVenue returns an error if the request names a section or a gateway that v lacks.
func (r *CueRequest) CheckVenue(v *venue.Venue) error {
	for _, layer := range r.GetLook().Layers {
		for _, section := range layer.Sections {
			if !slices.Contains(v.Sections, section) {
				return fmt.Errorf("section %q is not in the venue", section)
			}
		}
		if id := layer.Params.Gateway; id != "" && v.FindGateway(id) == nil {
			return fmt.Errorf("gateway %q is not in the venue", id)
		}
	}
	return nil
}
