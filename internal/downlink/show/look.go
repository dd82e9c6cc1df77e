package show

import (
	"errors"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

// Limits of one cue.
const (
	MaxLayerCount        = 8
	MaxLayerSectionCount = 2048
	MaxFadeSeconds       = 3600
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

func (l *Layer) validate() error {
	switch {
	case len(l.Sections) > MaxLayerSectionCount:
		return fmt.Errorf("sections has %d names, expected at most %d", len(l.Sections), MaxLayerSectionCount)
	case !slices.Contains([]Blend{"", BlendOver, BlendAdd, BlendMultiply}, l.Blend):
		return fmt.Errorf("blend is %q, expected over, add or multiply", l.Blend)
	}
	return errors.Join(checkRange("opacity", l.Opacity, 0, 1), l.Params.validate(l.Effect))
}

// Look is the content of a cue.
type Look struct {
	Layers []Layer `json:"layers"` // Bottom to top.
	// IsExclusive draws the layers on black. Otherwise they are drawn on the cues fired before.
	IsExclusive bool `json:"exclusive,omitempty"`
}

func (l *Look) coversVenue() bool {
	return l.IsExclusive || slices.ContainsFunc(l.Layers, func(layer Layer) bool {
		return len(layer.Sections) == 0 && layer.IsOpaque()
	})
}

// CueRequest is a cue as an operator writes it: one effect, a list of layers, or an effect with layers above it.
type CueRequest struct {
	Layer       `yaml:",inline"`
	Layers      []Layer `json:"layers,omitempty" yaml:"layers,omitempty" doc:"Further layers, bottom to top."`
	IsExclusive bool    `json:"exclusive,omitempty" yaml:"exclusive,omitempty" doc:"Draw on black instead of on the earlier cues."`
	FadeSeconds float64 `json:"fade,omitempty" yaml:"fade,omitempty" doc:"Crossfade time in seconds. Default: 0."`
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
	return checkRange("fade", &r.FadeSeconds, 0, MaxFadeSeconds)
}

// CheckSections returns an error if the request names a section that v lacks. v may be nil.
func (r *CueRequest) CheckSections(v *venue.Venue) error {
	for _, layer := range r.GetLook().Layers {
		for _, section := range layer.Sections {
			if v == nil || !slices.Contains(v.Sections, section) {
				return fmt.Errorf("section %q is not in the venue", section)
			}
		}
	}
	return nil
}
