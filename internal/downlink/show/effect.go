package show

import (
	"maps"
	"slices"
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
	EffectMedia       Effect = "media"
	EffectLive        Effect = "live"
	EffectWinner      Effect = "winner"
	EffectChase       Effect = "chase"
	EffectIdentify    Effect = "identify"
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
	EffectMedia:       {"media", "mapping", "fit", "loop"},
	EffectLive:        {},
	EffectWinner:      {"target", "color", "background"},
	EffectChase:       {"color", "background", "speed", "tempo"},
	EffectIdentify:    {"gateway", "color", "background"},
}

// ListEffects returns every effect, in alphabetical order.
func ListEffects() []Effect { return slices.Sorted(maps.Keys(effectParams)) }

// ListParams returns the names of the parameters that the effect accepts.
func (e Effect) ListParams() []string { return slices.Clone(effectParams[e]) }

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

// Fit names how a picture of another shape than the venue is scaled.
type Fit string

// The fits. The empty value means FitContain.
const (
	FitContain Fit = "contain" // The whole picture shows, with black beside it.
	FitCover   Fit = "cover"   // The picture fills the venue and is cropped.
	FitStretch Fit = "stretch" // The picture fills the venue and is distorted.
)

// Target names what the winner effect lights.
type Target string

// The targets. The empty value means TargetSeat.
const (
	TargetSeat    Target = "seat"
	TargetSection Target = "section"
)
