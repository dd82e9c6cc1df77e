package show

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"golang.org/x/image/font/inconsolata"
)

// Limits of parameters.
const (
	MaxTextLength = 256
	MaxColorCount = 16
	MaxSpeed      = 15
	MaxRepeat     = 64
)

// Font is the bitmap font of the text effect.
var Font = inconsolata.Bold8x16

// Params holds the parameters of every effect. A zero field takes the effect's default.
type Params struct {
	Color      Color     `json:"color,omitempty" yaml:"color,omitempty" doc:"#rrggbb or #rgb."`
	Colors     []Color   `json:"colors,omitempty" yaml:"colors,omitempty" doc:"A palette, instead of color."`
	Background Color     `json:"background,omitempty" yaml:"background,omitempty"`
	Speed      *float64  `json:"speed,omitempty" yaml:"speed,omitempty" doc:"Cycles a second; for text, characters a second."`
	Tempo      *float64  `json:"tempo,omitempty" yaml:"tempo,omitempty" doc:"Cycles a minute, instead of speed."`
	Direction  Direction `json:"direction,omitempty" yaml:"direction,omitempty" doc:"clockwise, counterclockwise, outward, inward, east, west, north or south."`
	Repeat     *float64  `json:"repeat,omitempty" yaml:"repeat,omitempty" doc:"Whole cycles across the venue. 0 puts every seat in phase."`
	Density    *float64  `json:"density,omitempty" yaml:"density,omitempty" doc:"Share of the seats that sparkle in each cycle."`
	Text       string    `json:"text,omitempty" yaml:"text,omitempty"`
	Mapping    Mapping   `json:"mapping,omitempty" yaml:"mapping,omitempty" doc:"top or unrolled."`
	Media      string    `json:"media,omitempty" yaml:"media,omitempty" doc:"The name of uploaded media."`
	Fit        Fit       `json:"fit,omitempty" yaml:"fit,omitempty" doc:"contain, cover or stretch."`
	IsLooping  *bool     `json:"loop,omitempty" yaml:"loop,omitempty" doc:"Whether media repeats, or stays on its last frame."`
	Target     Target    `json:"target,omitempty" yaml:"target,omitempty" doc:"seat or section."`
	Gateway    string    `json:"gateway,omitempty" yaml:"gateway,omitempty" doc:"A gateway_id of the venue."`
}

// listNames returns the names of the parameters that are set, in alphabetical order.
func (p *Params) listNames() []string {
	// Encoding fails only for NaN and infinity, which validate refuses first.
	var fields map[string]json.RawMessage
	if encoded, err := json.Marshal(p); err != nil || json.Unmarshal(encoded, &fields) != nil {
		return nil
	}
	return slices.Sorted(maps.Keys(fields))
}

func (p *Params) validate(effect Effect) error {
	acceptedNames, isKnown := effectParams[effect]
	if !isKnown {
		return fmt.Errorf("effect is %q, expected one of %v", effect, ListEffects())
	}
	err := errors.Join(
		checkRange("params.speed", p.Speed, 0, MaxSpeed),
		checkRange("params.tempo", p.Tempo, 0, 60*MaxSpeed),
		checkRange("params.density", p.Density, 0, 1),
		checkRange("params.repeat", p.Repeat, 0, MaxRepeat),
	)
	if err != nil {
		return err
	}
	for _, name := range p.listNames() {
		if !slices.Contains(acceptedNames, name) {
			return fmt.Errorf("effect %s has no parameter %q; its parameters are %v", effect, name, acceptedNames)
		}
	}
	switch {
	case p.Repeat != nil && *p.Repeat != math.Trunc(*p.Repeat): // An int field would let YAML truncate it silently.
		return fmt.Errorf("params.repeat is %v, expected a whole number", *p.Repeat)
	case p.Speed != nil && p.Tempo != nil:
		return errors.New("params.speed and params.tempo are both set, expected at most one")
	case p.Color != "" && len(p.Colors) > 0:
		return errors.New("params.color and params.colors are both set, expected at most one")
	case effect == EffectMedia && p.Media == "":
		return errors.New("effect media needs params.media")
	case effect == EffectIdentify && p.Gateway == "":
		return errors.New("effect identify needs params.gateway")
	}
	return errors.Join(
		p.validateColors(),
		validateText(p.Text),
		checkChoice("params.direction", p.Direction, directions...),
		checkChoice("params.mapping", p.Mapping, MappingTop, MappingUnrolled),
		checkChoice("params.fit", p.Fit, FitContain, FitCover, FitStretch),
		checkChoice("params.target", p.Target, TargetSeat, TargetSection),
	)
}

func (p *Params) validateColors() error {
	if len(p.Colors) > MaxColorCount {
		return fmt.Errorf("params.colors has %d colours, expected at most %d", len(p.Colors), MaxColorCount)
	}
	errs := []error{}
	if p.Color != "" {
		errs = append(errs, p.Color.validate("params.color"))
	}
	if p.Background != "" {
		errs = append(errs, p.Background.validate("params.background"))
	}
	for i, color := range p.Colors {
		errs = append(errs, color.validate(fmt.Sprintf("params.colors[%d]", i)))
	}
	return errors.Join(errs...)
}

func validateText(text string) error {
	if length := utf8.RuneCountInString(text); length > MaxTextLength {
		return fmt.Errorf("params.text has %d characters, expected at most %d", length, MaxTextLength)
	}
	for _, character := range text {
		if _, hasGlyph := Font.GlyphAdvance(character); !hasGlyph {
			return fmt.Errorf("params.text contains %q, which the font lacks", character)
		}
	}
	return nil
}

// checkChoice accepts the empty value.
func checkChoice[T ~string](name string, value T, choices ...T) error {
	if value == "" || slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %.40q, expected one of %v", name, value, choices)
}

// checkRange accepts nil, and refuses NaN.
func checkRange[T ~float64](name string, value *T, minimum, maximum T) error {
	if value == nil || *value >= minimum && *value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, *value, minimum, maximum)
}
