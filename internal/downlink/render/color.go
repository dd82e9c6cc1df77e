package render

import (
	"cmp"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// color is 0xRRGGBB.
type color uint32

// parseColor converts a validated colour, or returns fallback for an unset one.
func parseColor(text, fallback show.Color) color {
	rgb, _ := cmp.Or(text, fallback).Parse()
	return getColor(rgb[:], 0)
}

// parsePalette returns params.Colors, else params.Color, else fallback.
func parsePalette(params *show.Params, fallback ...show.Color) []color {
	texts := fallback
	if len(params.Colors) > 0 {
		texts = params.Colors
	} else if params.Color != "" {
		texts = []show.Color{params.Color}
	}
	palette := make([]color, len(texts))
	for i, text := range texts {
		palette[i] = parseColor(text, "")
	}
	return palette
}

func getColor(rgb []byte, index int) color {
	pixel := rgb[index*BytesPerSeat : index*BytesPerSeat+BytesPerSeat]
	return color(pixel[0])<<16 | color(pixel[1])<<8 | color(pixel[2])
}

func setColor(rgb []byte, index int, c color) {
	pixel := rgb[index*BytesPerSeat : index*BytesPerSeat+BytesPerSeat]
	pixel[0], pixel[1], pixel[2] = byte(c>>16), byte(c>>8), byte(c)
}

// mixChannel returns from at level 0 and to at the full level, rounding down in between.
func mixChannel(from, to byte, level show.Level) byte {
	return byte((uint32(from)*uint32(show.FullLevel-level) + uint32(to)*uint32(level)) >> 8)
}

// mixColors is mixChannel on all channels. Red and blue share one multiplication.
func mixColors(from, to color, level show.Level) color {
	const redBlue, green = 0xff00ff, 0x00ff00
	fromWeight, toWeight := color(show.FullLevel-level), color(level)
	return (from&redBlue*fromWeight+to&redBlue*toWeight)>>8&redBlue | (from&green*fromWeight+to&green*toWeight)>>8&green
}

// smoothStep eases a level in and out: 3t² - 2t³.
func smoothStep(level show.Level) show.Level {
	t := uint32(level)
	return show.Level(t * t * (3*uint32(show.FullLevel) - 2*t) >> 16)
}
