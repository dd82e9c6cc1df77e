package render

import (
	"cmp"
	"image"

	"golang.org/x/image/font"
	"golang.org/x/image/math/fixed"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// textSeparator follows scrolling text, before it repeats.
const textSeparator = "   "

// smoothTextRate is 4 characters a second, about one pixel of the font in each frame. Up to this rate
// the eye follows the letters, so the flash limiter sees the text at rest.
var smoothTextRate = parseRate(&show.Params{}, 4)

// newText scrolls one line of text to the left. At speed 0 the text stands still, centred and scaled to fit.
func newText(g *geometry, params *show.Params) effect {
	foreground, background := parseColor(params.Color, "#ffffff"), parseColor(params.Background, "#000000")
	speed := parseRate(params, 3)
	text := cmp.Or(params.Text, "SERINTH")
	if speed > 0 {
		text += textSeparator
	}
	bitmap := rasterizeText(text)
	width, height := int64(bitmap.Rect.Dx()), int64(bitmap.Rect.Dy())
	var colors [256]color
	for alpha := range colors {
		colors[alpha] = mixColors(background, foreground, show.Level(alpha+alpha>>7))
	}

	// columnCount font pixels span the venue. Pixels are square, and at least eight characters fit.
	p := g.getProjection(params.Mapping)
	columnCount := max(height*p.width/p.height, 8*int64(show.Font.Advance))
	if speed == 0 {
		columnCount = max(columnCount, width)
	} else if repeatCount := (columnCount + width/3) / width; p.horizontal == axisAngle && repeatCount > 0 {
		columnCount = repeatCount * width // The text closes around the bowl.
	}
	centered := newPlacement(p, width, height, columnCount, max(height, columnCount*p.height/p.width))

	return func(at moment) shader {
		placed := centered
		if at.isProbe && speed <= smoothTextRate {
			at.elapsed = 0
		}
		if speed > 0 {
			placed.columnOffset = int64(speed.getPhase(at.elapsed) * uint64(show.Font.Advance) % uint64(width<<coordinateBits))
			placed.isRepeating = true
		}
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				var alpha byte
				if pixel := placed.findPixel(&g.seats[seat]); pixel >= 0 {
					alpha = bitmap.Pix[pixel]
				}
				setColor(rgb, i, colors[alpha])
			}
		}
	}
}

func rasterizeText(text string) *image.Alpha {
	bitmap := image.NewAlpha(image.Rect(0, 0, max(1, font.MeasureString(show.Font, text).Ceil()), show.Font.Ascent+show.Font.Descent))
	drawer := font.Drawer{Dst: bitmap, Src: image.Opaque, Face: show.Font, Dot: fixed.P(0, show.Font.Ascent)}
	drawer.DrawString(text)
	return bitmap
}
