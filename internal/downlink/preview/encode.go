package preview

import (
	"image"
	"image/color"
	"image/draw"
	"image/gif"
	"image/png"
	"io"
	"math"

	"github.com/serinth-live/serinth/radio"
)

// gifFrameStep gives 10 pictures a second. A GIF's delays are whole centiseconds, so it cannot have 30.
const gifFrameStep = 3

// channelLevels are the values of each channel in the GIF palette, closer together among the dark ones.
var channelLevels = [3][]uint8{{0, minBrightness, 56, 112, 180, 255}, {0, minBrightness, 48, 92, 140, 196, 255}, {0, minBrightness, 48, 104, 176, 255}}

func (p *Preview) drawFrame(s segment, frame uint32) (*image.RGBA, error) {
	scene, err := p.renderer.Prepare(s.timeline, frame)
	if err != nil {
		return nil, err
	}
	if scene.IsLimited() {
		s.caption += " (flash limited)"
	}
	return p.canvas.drawPicture(scene.RenderAll(), s.caption), nil
}

// WritePNG writes a grid with the last frame of each cue.
func (p *Preview) WritePNG(w io.Writer) error {
	if err := p.checkPictureCount(len(p.segments)); err != nil {
		return err
	}
	cell, columnCount := p.canvas.bounds, int(math.Ceil(math.Sqrt(float64(len(p.segments)))))
	sheet := image.NewRGBA(image.Rect(0, 0, columnCount*cell.Dx(), (len(p.segments)+columnCount-1)/columnCount*cell.Dy()))
	draw.Draw(sheet, sheet.Rect, image.Black, image.Point{}, draw.Src)
	for i, s := range p.segments {
		picture, err := p.drawFrame(s, max(s.startFrame+1, s.endFrame)-1)
		if err != nil {
			return err
		}
		draw.Draw(sheet, cell.Add(image.Pt(i%columnCount*cell.Dx(), i/columnCount*cell.Dy())), picture, image.Point{}, draw.Src)
	}
	return png.Encode(w, sheet)
}

// WriteGIF writes the cues as an animation.
func (p *Preview) WriteGIF(w io.Writer) error {
	endFrame := max(1, p.segments[len(p.segments)-1].endFrame)
	if err := p.checkPictureCount(int(endFrame / gifFrameStep)); err != nil {
		return err
	}
	var animation gif.GIF
	q, segments := newQuantizer(), p.segments
	for frame := uint32(0); frame < endFrame; frame += gifFrameStep {
		for len(segments) > 1 && frame >= segments[0].endFrame {
			segments = segments[1:]
		}
		picture, err := p.drawFrame(segments[0], frame)
		if err != nil {
			return err
		}
		animation.Image, animation.Delay = append(animation.Image, q.quantize(picture)), append(animation.Delay, gifFrameStep*100/radio.FrameRate)
	}
	return gif.EncodeAll(w, &animation)
}

// quantizer maps colours to a fixed palette with one table for each channel. image/draw would search
// the whole palette for every pixel.
type quantizer struct {
	palette color.Palette
	offsets [3][256]uint8 // Their sum over the channels is the palette index.
}

func newQuantizer() *quantizer {
	q := &quantizer{}
	for _, red := range channelLevels[0] {
		for _, green := range channelLevels[1] {
			for _, blue := range channelLevels[2] {
				q.palette = append(q.palette, color.RGBA{red, green, blue, 255})
			}
		}
	}
	stride := len(q.palette)
	for channel, levels := range channelLevels {
		stride /= len(levels)
		nearest := 0
		for value := range 256 {
			if nearest+1 < len(levels) && 2*value > int(levels[nearest])+int(levels[nearest+1]) {
				nearest++
			}
			q.offsets[channel][value] = uint8(nearest * stride)
		}
	}
	return q
}

func (q *quantizer) quantize(picture *image.RGBA) *image.Paletted {
	paletted := image.NewPaletted(picture.Rect, q.palette)
	for i := range paletted.Pix {
		pixel := picture.Pix[4*i:]
		paletted.Pix[i] = q.offsets[0][pixel[0]] + q.offsets[1][pixel[1]] + q.offsets[2][pixel[2]]
	}
	return paletted
}
