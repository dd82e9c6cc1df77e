package render

import (
	"math"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// goldenGamma is the increment of the SplitMix64 generator (Steele, Lea and Flood, 2014).
const goldenGamma = 0x9e3779b97f4a7c15

// mixBits is the output function of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// newNoise gives each seat an independent colour in each frame. docs/effects.md fixes the formula.
func newNoise(*geometry, *show.Params) effect {
	return func(at moment) shader {
		if at.isProbe {
			return fillMean
		}
		key := mixBits(uint64(at.seed)<<32 | uint64(at.frame))
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				setColor(rgb, i, color(mixBits(key+uint64(seat+1)*goldenGamma)>>40))
			}
		}
	}
}

// newSparkle gives each seat its own cycle, in which it may light at once and then decay.
func newSparkle(_ *geometry, params *show.Params) effect {
	background := parseColor(params.Background, "#0a0418")
	palette := parsePalette(params, "#ffffff", "#ffd27a", "#ffb02e")
	speed := parseRate(params, 1.25)
	threshold := uint64(math.Round(math.Ldexp(getOrDefault(params.Density, 0.3), 16)))
	return func(at moment) shader {
		key, phase := mixBits(uint64(at.seed)), speed.getPhase(at.elapsed)
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				seatKey := mixBits(key + uint64(seat+1)*goldenGamma)
				seatPhase := phase + seatKey%fullTurn
				random := mixBits(seatKey + seatPhase>>coordinateBits)
				remaining := uint32(^uint16(seatPhase))
				level := show.Level((remaining*remaining)>>24 + 1)
				if random&0xffff >= threshold {
					level = 0
				}
				setColor(rgb, i, mixColors(background, palette[random>>32*uint64(len(palette))>>32], level))
			}
		}
	}
}
