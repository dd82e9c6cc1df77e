package preview

import (
	"image"
	"image/color"
	"image/draw"
	"math"

	"golang.org/x/image/font"
	"golang.org/x/image/math/fixed"

	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

const (
	margin        = 8
	captionHeight = 24
	maxPointSize  = 10
	// minBrightness keeps an unlit seat visible against the black background.
	minBrightness = 16
)

// canvas draws the seats from above, under a caption.
type canvas struct {
	bounds    image.Rectangle
	corners   []image.Point // The top left pixel of each seat.
	pointSize int
}

func newCanvas(v *venue.Venue, size int) *canvas {
	bounds := v.GetBounds()
	width, height := float64(bounds.MaxX-bounds.MinX), float64(bounds.MaxY-bounds.MinY)
	scale := float64(size) / max(width, height, 1)
	spacing := math.Sqrt(width*height/float64(len(v.Seats))) * scale
	c := &canvas{corners: make([]image.Point, len(v.Seats)), pointSize: min(maxPointSize, int(spacing)+1)}
	c.bounds = image.Rect(0, 0, size+c.pointSize+2*margin, int(height*scale)+c.pointSize+captionHeight+margin)
	left := margin + (size-int(width*scale))/2
	for i, seat := range v.Seats {
		c.corners[i] = image.Pt(left+int(float64(seat.X-bounds.MinX)*scale), captionHeight+int(float64(bounds.MaxY-seat.Y)*scale))
	}
	return c
}

func (c *canvas) getPixelCount() int { return c.bounds.Dx() * c.bounds.Dy() }

func (c *canvas) drawPicture(rgb []byte, caption string) *image.RGBA {
	picture := image.NewRGBA(c.bounds)
	draw.Draw(picture, c.bounds, image.Black, image.Point{}, draw.Src)
	for seat, corner := range c.corners {
		pixel := rgb[seat*render.BytesPerSeat:]
		seatColor := color.RGBA{max(pixel[0], minBrightness), max(pixel[1], minBrightness), max(pixel[2], minBrightness), 255}
		for i := range c.pointSize * c.pointSize {
			picture.SetRGBA(corner.X+i%c.pointSize, corner.Y+i/c.pointSize, seatColor)
		}
	}
	drawer := font.Drawer{Dst: picture, Src: image.White, Face: show.Font, Dot: fixed.P(margin, show.Font.Ascent+3)}
	drawer.DrawString(caption)
	return picture
}
