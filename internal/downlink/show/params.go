package show

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/image/font/inconsolata"
)

// Effect names a picture generator. docs/effects.md describes each one.
type Effect string

// The effects.
const (
	EffectSolid       Effect = "solid"
	EffectWave        Effect = "wave"
	EffectRainbow     Effect = "rainbow"
	EffectSparkle     Effect = "sparkle"
	EffectNoise       Effect = "noise"
	EffectText        Effect = "text"
	EffectLeaderboard Effect = "leaderboard"
	EffectBlackout    Effect = "blackout"
)

// effectParams lists the parameters that each effect accepts.
var effectParams = map[Effect][]string{
	EffectSolid:       {"color"},
	EffectWave:        {"color", "colors", "background", "speed", "tempo", "direction", "repeat"},
	EffectRainbow:     {"colors", "speed", "tempo", "direction", "repeat"},
	EffectSparkle:     {"color", "colors", "background", "speed", "tempo", "density"},
	EffectNoise:       {},
	EffectText:        {"text", "color", "background", "speed", "mapping"},
	EffectLeaderboard: {"color", "background"},
	EffectBlackout:    {},
}

// Direction names where a pattern moves, seen from above.
type Direction string

// The directions. Rotation is about the centre of the venue; outward and inward refer to the stage.
const (
	DirectionClockwise        Direction = "clockwise"
	DirectionCounterclockwise Direction = "counterclockwise"
	DirectionOutward          Direction = "outward"
	DirectionInward           Direction = "inward"
	DirectionEast             Direction = "east"
	DirectionWest             Direction = "west"
	DirectionNorth            Direction = "north"
	DirectionSouth            Direction = "south"
)

var directions = []Direction{
	DirectionClockwise, DirectionCounterclockwise, DirectionOutward, DirectionInward,
	DirectionEast, DirectionWest, DirectionNorth, DirectionSouth,
}

// Mapping names how a rectangular picture is laid on the seats.
type Mapping string

// The mappings. The empty value selects MappingUnrolled in a venue with an empty centre, else MappingTop.
const (
	MappingTop      Mapping = "top"      // Seen from above, north up.
	MappingUnrolled Mapping = "unrolled" // Wrapped clockwise around the bowl, the last row up.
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
	Repeat     *int      `json:"repeat,omitempty" yaml:"repeat,omitempty" doc:"Cycles across the venue. 0 puts every seat in phase."`
	Density    *float64  `json:"density,omitempty" yaml:"density,omitempty" doc:"Share of the seats that sparkle in each cycle."`
	Text       string    `json:"text,omitempty" yaml:"text,omitempty"`
	Mapping    Mapping   `json:"mapping,omitempty" yaml:"mapping,omitempty" doc:"top or unrolled."`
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
		return fmt.Errorf("effect is %q, expected one of %v", effect, slices.Sorted(maps.Keys(effectParams)))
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
	case p.Speed != nil && p.Tempo != nil:
		return errors.New("params.speed and params.tempo are both set, expected at most one")
	case p.Color != "" && len(p.Colors) > 0:
		return errors.New("params.color and params.colors are both set, expected at most one")
	case p.Direction != "" && !slices.Contains(directions, p.Direction):
		return fmt.Errorf("params.direction is %q, expected one of %v", p.Direction, directions)
	case p.Mapping != "" && p.Mapping != MappingTop && p.Mapping != MappingUnrolled:
		return fmt.Errorf("params.mapping is %q, expected top or unrolled", p.Mapping)
	}
	return errors.Join(p.validateColors(), validateText(p.Text))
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

// checkRange accepts nil, and refuses NaN.
func checkRange[T int | float64](name string, value *T, minimum, maximum T) error {
	if value == nil || *value >= minimum && *value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, *value, minimum, maximum)
}

// Color is a colour written as #rrggbb or #rgb.
type Color string

// Parse returns the red, green and blue bytes, and whether c is well formed.
func (c Color) Parse() (rgb [3]byte, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(string(c), "#")
	if len(digits) == 3 {
		digits = string([]byte{digits[0], digits[0], digits[1], digits[1], digits[2], digits[2]})
	}
	if !hasPrefix || len(digits) != 6 {
		return rgb, false
	}
	_, err := hex.Decode(rgb[:], []byte(digits))
	return rgb, err == nil
}

func (c Color) validate(name string) error {
	if _, isValid := c.Parse(); !isValid {
		return fmt.Errorf("%s is %.20q, expected #rrggbb or #rgb", name, c)
	}
	return nil
}
