package render

import (
	"math"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

// moment is everything that an effect may depend on besides its parameters and the seat.
type moment struct {
	frame     uint32
	elapsed   uint32 // Frames since the cue's start.
	seed      uint32
	standings *show.Standings // Never nil.
	// isHeld says that the flash limiter shows frame instead of a later one.
	isHeld bool
	// isProbe asks for the flash limiter's view, in which noise is its mean colour and slow text is at rest.
	isProbe bool
}

// effect returns the shader of one frame.
type effect func(moment) shader

// shader writes the colour of seats[i] to pixel i of rgb.
type shader func(seats []int32, rgb []byte)

var effectConstructors = map[show.Effect]func(*geometry, *show.Params) effect{
	show.EffectSolid:       newSolid,
	show.EffectWave:        newWave,
	show.EffectRainbow:     newRainbow,
	show.EffectSparkle:     newSparkle,
	show.EffectNoise:       newNoise,
	show.EffectText:        newText,
	show.EffectLeaderboard: newLeaderboard,
	show.EffectBlackout:    newBlackout,
	show.EffectWinner:      newWinner,
	show.EffectChase:       newChase,
	show.EffectIdentify:    newIdentify,
}

func newSolid(_ *geometry, params *show.Params) effect {
	fill := newFill(parseColor(params.Color, "#ffffff"))
	return func(moment) shader { return fill }
}

func newBlackout(*geometry, *show.Params) effect {
	return func(moment) shader { return fillBlack }
}

var (
	fillBlack = newFill(0)
	// fillMean has the mean luminance of uniformly random colours: 255 / sqrt(3) in each channel.
	fillMean = newFill(0x939393)
)

func newFill(c color) shader {
	return func(seats []int32, rgb []byte) {
		for i := range seats {
			setColor(rgb, i, c)
		}
	}
}

// rate is a speed in 2^-32 cycles a frame.
type rate uint64

func parseRate(params *show.Params, defaultSpeed float64) rate {
	speed := getOrDefault(params.Speed, defaultSpeed)
	if params.Tempo != nil {
		speed = *params.Tempo / 60
	}
	return rate(math.Round(math.Ldexp(speed, 32) / radio.FrameRate))
}

// getPhase returns the cycles completed after elapsed frames, with coordinateBits fractional bits.
func (r rate) getPhase(elapsed uint32) uint64 {
	return uint64(r) * uint64(elapsed) >> (32 - coordinateBits)
}

func getOrDefault[T any](value *T, defaultValue T) T {
	if value == nil {
		return defaultValue
	}
	return *value
}
