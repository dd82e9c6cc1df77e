package media

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"math"
	"net/http"
)

// MaxFileSize is the largest file that Convert accepts.
const MaxFileSize = 1 << 30

// signatureSize covers the longest signature of a supported format, which is WebP's.
const signatureSize = 16

// A raster needs about one pixel for each seat. More would alias, because a seat shows one pixel, and
// would cost decoding time in every frame: about 20 ns a pixel for video.
const (
	minPixelBudget         = 128 * 128
	maxStillPixelBudget    = 1024 * 1024
	maxAnimatedPixelBudget = 480 * 270
)

// Options controls a conversion.
type Options struct {
	// SeatCount is the size of the venue, to which rasters are scaled down.
	SeatCount int
	// ReportProgress, if set, is called with the share of the work that is done.
	ReportProgress func(share float64)
}

// conversion is one call of Convert.
type conversion struct {
	Options
	ctx context.Context
}

// Convert returns the clip of a PNG, JPEG, WebP, BMP, GIF, FSEQ or video file, recognised by its
// content. Video needs ffmpeg, and is never held in memory. A file that is already a clip is verified.
func Convert(ctx context.Context, file io.Reader, options Options) (*Clip, error) {
	c := conversion{options, ctx}
	input := bufio.NewReader(http.MaxBytesReader(nil, io.NopCloser(file), MaxFileSize))
	signature, err := input.Peek(signatureSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, describeReadError(err)
	}
	convert := c.convertImage
	switch _, format, err := image.DecodeConfig(bytes.NewReader(signature)); {
	case len(signature) == 0:
		return nil, fmt.Errorf("the file has 0 bytes, expected 1 to %d", MaxFileSize)
	case bytes.HasPrefix(signature, []byte(clipMagic)):
		convert = c.verifyClip
	case bytes.HasPrefix(signature, []byte("PSEQ")), bytes.HasPrefix(signature, []byte("FSEQ")):
		convert = c.convertSequence
	case errors.Is(err, image.ErrFormat):
		return c.convertVideo(input)
	case format == "gif":
		convert = c.convertAnimation
	}
	data, err := io.ReadAll(input)
	if err != nil {
		return nil, describeReadError(err)
	}
	return convert(data)
}

func describeReadError(err error) error {
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return fmt.Errorf("the file exceeds the limit of %d MiB", tooLarge.Limit>>20)
	}
	return fmt.Errorf("read the file: %w", err)
}

// advance reports progress, and returns an error once the conversion is cancelled.
func (c conversion) advance(doneCount, totalCount int) error {
	if c.ReportProgress != nil {
		c.ReportProgress(min(1, float64(doneCount)/float64(max(1, totalCount))))
	}
	return c.ctx.Err()
}

// fitToBudget returns the size to which a raster is scaled down.
func (c conversion) fitToBudget(width, height, maxPixelBudget int) (int, int) {
	budget := min(max(c.SeatCount, minPixelBudget), maxPixelBudget)
	scale := min(1, math.Sqrt(float64(budget)/(float64(width)*float64(height))))
	return max(1, int(float64(width)*scale)), max(1, int(float64(height)*scale))
}

// verifyClip decodes every frame, so that none can fail during a show.
func (c conversion) verifyClip(data []byte) (*Clip, error) {
	if len(data) > MaxClipSize {
		return nil, fmt.Errorf("the clip has %d bytes, expected at most %d", len(data), MaxClipSize)
	}
	clip, err := ParseClip(data)
	if err != nil {
		return nil, err
	}
	for index := range clip.frames {
		if _, err := clip.DecodeFrame(index); err != nil {
			return nil, err
		}
		if err := c.advance(index+1, len(clip.frames)); err != nil {
			return nil, err
		}
	}
	return clip, nil
}
