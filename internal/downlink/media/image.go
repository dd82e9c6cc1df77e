package media

import (
	"bytes"
	"fmt"
	"image"
	"image/gif"
	_ "image/png" // Registers the format.

	_ "golang.org/x/image/bmp" // Registers the format.
	"golang.org/x/image/draw"
	_ "golang.org/x/image/webp" // Registers the format.
)

// Limits on decoded pixels, which a small file can make arbitrarily many.
const (
	maxImagePixelCount     = 50_000_000
	maxAnimationPixelCount = 400_000_000
)

// readImageSize refuses an image that is too large to decode.
func readImageSize(file []byte) (width, height int, err error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(file))
	if err != nil {
		return 0, 0, fmt.Errorf("decode %s: %w", format, err)
	}
	if pixelCount := int64(config.Width) * int64(config.Height); pixelCount < 1 || pixelCount > maxImagePixelCount {
		return 0, 0, fmt.Errorf("the image has %dx%d pixels, expected 1 to %d in all", config.Width, config.Height, maxImagePixelCount)
	}
	return config.Width, config.Height, nil
}

func (c conversion) convertImage(file []byte) (*Clip, error) {
	width, height, err := readImageSize(file)
	if err != nil {
		return nil, err
	}
	picture, format, err := image.Decode(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", format, err)
	}
	width, height = c.fitToBudget(width, height, maxStillPixelBudget)
	builder := newClipBuilder(KindImage, width, height)
	if err := builder.addPixels(resizeToRGB(picture, width, height), 1); err != nil {
		return nil, err
	}
	return builder.finish()
}

func (c conversion) convertAnimation(file []byte) (*Clip, error) {
	width, height, err := readImageSize(file)
	if err != nil {
		return nil, err
	}
	if frameCount := countGIFFrames(file); int64(frameCount)*int64(width*height) > maxAnimationPixelCount {
		return nil, fmt.Errorf("the GIF has %d frames of %dx%d pixels, expected at most %d pixels in all", frameCount, width, height, maxAnimationPixelCount)
	}
	animation, err := gif.DecodeAll(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("decode gif: %w", err)
	}
	canvas := image.NewRGBA(image.Rect(0, 0, width, height))
	width, height = c.fitToBudget(width, height, maxAnimatedPixelBudget)
	builder := newClipBuilder(KindImage, width, height)
	for index, patch := range animation.Image {
		var saved []byte
		if animation.Disposal[index] == gif.DisposalPrevious {
			saved = bytes.Clone(canvas.Pix)
		}
		draw.Draw(canvas, patch.Rect, patch, patch.Rect.Min, draw.Over)
		// Browsers show a frame with a delay under 2 centiseconds for 10, and authors rely on it.
		centiseconds := animation.Delay[index]
		if centiseconds < 2 {
			centiseconds = 10
		}
		if err := builder.addPixels(resizeToRGB(canvas, width, height), uint32(centiseconds*ticksPerSecond/100)); err != nil {
			return nil, err
		}
		if err := c.advance(index+1, len(animation.Image)); err != nil {
			return nil, err
		}
		if copy(canvas.Pix, saved); animation.Disposal[index] == gif.DisposalBackground {
			draw.Draw(canvas, patch.Rect, image.Transparent, image.Point{}, draw.Src)
		}
	}
	return builder.finish()
}

// countGIFFrames walks a GIF's blocks without decompressing them, because gif.DecodeAll has no memory limit.
func countGIFFrames(file []byte) (frameCount int) {
	const screenDescriptorEnd, imageDescriptorSize, extensionBlock, imageBlock = 13, 10, 0x21, 0x2c
	getColorTableSize := func(flags byte) int { return int(flags>>7) * 3 << (flags&7 + 1) }
	for offset := screenDescriptorEnd + getColorTableSize(file[10]); offset+imageDescriptorSize < len(file); offset++ {
		switch file[offset] {
		case extensionBlock:
			offset += 2
		case imageBlock:
			frameCount++
			offset += imageDescriptorSize + getColorTableSize(file[offset+imageDescriptorSize-1]) + 1
		default:
			return frameCount
		}
		for offset < len(file) && file[offset] != 0 { // Length-prefixed sub-blocks.
			offset += 1 + int(file[offset])
		}
	}
	return frameCount
}

// resizeToRGB returns picture on black, at the given size. At the picture's own size it uses only integers.
func resizeToRGB(picture image.Image, width, height int) []byte {
	resized := image.NewRGBA(image.Rect(0, 0, width, height))
	if bounds := picture.Bounds(); bounds.Size() == resized.Rect.Size() {
		draw.Draw(resized, resized.Rect, picture, bounds.Min, draw.Src)
	} else {
		draw.BiLinear.Scale(resized, resized.Rect, picture, bounds, draw.Src, nil)
	}
	// RGBA is premultiplied, so dropping alpha composites on black. The result overwrites the input.
	pixels := resized.Pix
	for i := range width * height {
		pixels[3*i], pixels[3*i+1], pixels[3*i+2] = pixels[4*i], pixels[4*i+1], pixels[4*i+2]
	}
	return pixels[:width*height*bytesPerPixel]
}
