package render

import "github.com/serinth-live/serinth/internal/downlink/show"

// gradientBits is the base-2 logarithm of the number of steps in one cycle of a moving gradient.
const gradientBits = 8

const gradientSize = 1 << gradientBits

// newWave draws crests with a sharp front and a long tail, in the palette's colours in turn.
func newWave(g *geometry, params *show.Params) effect {
	const frontSize = gradientSize / 8
	background := parseColor(params.Background, "#040a28")
	palette := parsePalette(params, "#19c8ff")
	gradient := make([]color, 0, len(palette)*gradientSize)
	for _, crest := range palette {
		for step := range gradientSize {
			level := smoothStep(show.Level(step * int(show.FullLevel) / frontSize))
			if step > frontSize {
				remaining := (gradientSize - step) * int(show.FullLevel) / (gradientSize - frontSize)
				level = show.Level(remaining * remaining / int(show.FullLevel))
			}
			gradient = append(gradient, mixColors(background, crest, level))
		}
	}
	return newMovingGradient(g, params, gradient, 0.4, 3)
}

// newRainbow blends through the whole palette once in each cycle.
func newRainbow(g *geometry, params *show.Params) effect {
	palette := parsePalette(params, "#ff0000", "#ffff00", "#00ff00", "#00ffff", "#0000ff", "#ff00ff")
	gradient := make([]color, gradientSize)
	for step := range gradient {
		position := step * len(palette)
		index, level := position/gradientSize, show.Level(position%gradientSize*int(show.FullLevel)/gradientSize)
		gradient[step] = mixColors(palette[index], palette[(index+1)%len(palette)], level)
	}
	return newMovingGradient(g, params, gradient, 0.2, 1)
}

// newMovingGradient moves a periodic gradient across the venue. One cycle is gradientSize steps.
func newMovingGradient(g *geometry, params *show.Params, gradient []color, defaultSpeed, defaultRepeat float64) effect {
	along, isReversed := g.getMotion(params.Direction)
	speed := parseRate(params, defaultSpeed)
	repeat := uint32(getOrDefault(params.Repeat, defaultRepeat))
	// A seat lags the start of the motion by its coordinate. Complementing it keeps the phase positive.
	complement := uint16(fullTurn - 1)
	if isReversed {
		complement = 0
	}
	// Repeating the gradient for the largest possible phase avoids a division for each seat.
	period := uint64(len(gradient)) << (coordinateBits - gradientBits)
	table := make([]color, len(gradient)+int(repeat)*gradientSize)
	for i := range table {
		table[i] = gradient[i%len(gradient)]
	}
	return func(at moment) shader {
		phase := uint32(speed.getPhase(at.elapsed) % period)
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				lead := uint32(g.seats[seat].coordinates[along]^complement) * repeat
				setColor(rgb, i, table[(phase+lead)>>(coordinateBits-gradientBits)])
			}
		}
	}
}
