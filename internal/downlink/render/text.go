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

	// columnCount and rowCount are the font pixels that span the venue. Pixels are square, and at
	// least eight characters fit.
	p := g.getProjection(params.Mapping)
	columnCount := max(height*p.width/p.height, 8*int64(show.Font.Advance))
	if speed == 0 {
		columnCount = max(columnCount, width)
	} else if repeatCount := (columnCount + width/3) / width; p.horizontal == axisAngle && repeatCount > 0 {
		columnCount = repeatCount * width // The text closes around the bowl.
	}
	rowCount := max(height, columnCount*p.height/p.width)
	rowOffset := (height - rowCount) << coordinateBits / 2
	// The seam of an unrolled picture is at the south, so that its middle reads upright from above.
	var seam uint16
	if p.horizontal == axisAngle {
		seam = fullTurn / 2
	}

	return func(at moment) shader {
		columnOffset := (width - columnCount) << coordinateBits / 2
		if speed > 0 {
			columnOffset = int64(speed.getPhase(at.elapsed) * uint64(show.Font.Advance) % uint64(width<<coordinateBits))
		}
		return func(seats []int32, rgb []byte) {
			for i, seat := range seats {
				coordinates := &g.seats[seat].coordinates
				column := (int64(coordinates[p.horizontal]+seam)*columnCount + columnOffset) >> coordinateBits
				row := (int64(coordinates[p.vertical])*rowCount + rowOffset) >> coordinateBits
				if speed > 0 {
					column = int64(uint32(column) % uint32(width))
				}
				var alpha byte
				if uint64(column) < uint64(width) && uint64(row) < uint64(height) {
					alpha = bitmap.Pix[row*width+column]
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
