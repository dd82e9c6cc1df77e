package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image/jpeg"
	"sort"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/serinth-live/serinth/internal/venue"
)

// The clip format. Integers are little-endian.
//
//	clipHeader
//	for each frame: duration in ticks (4 bytes), size (4 bytes), compressed pixels
//	CRC-32 of everything above (4 bytes)
const (
	clipMagic       = "SCLP"
	clipVersion     = 1
	frameHeaderSize = 8
)

type clipHeader struct {
	Magic         [4]byte
	Version       uint8
	Kind          Kind
	Width, Height uint32
}

// Limits of one clip.
const (
	MaxClipSize   = 200 << 20
	MaxFrameCount = 500_000
	MaxPixelCount = venue.MaxSeatCount
)

// ticksPerSecond makes both a millisecond and a frame of the show a whole number of ticks.
const ticksPerSecond = 3000

const bytesPerPixel = 3

// Kind says what a clip's pixels mean and how they are compressed.
type Kind uint8

// The kinds of clip.
const (
	KindImage    Kind = iota // A still or animated raster, in Zstandard.
	KindVideo                // A raster, in JPEG.
	KindSequence             // One row in which pixel i is seat i, in Zstandard.
	kindCount
)

func (k Kind) String() string { return [kindCount]string{"image", "video", "sequence"}[k] }

// Constructors fail only on invalid options.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderLowmem(true), zstd.WithDecoderConcurrency(1))

// Clip is a parsed clip.
type Clip struct {
	Kind          Kind
	Width, Height int

	data     []byte
	frames   [][]byte
	endTicks []uint64
}

// ParseClip checks the structure and checksum of data, which it retains.
func ParseClip(data []byte) (*Clip, error) {
	var header clipHeader
	headerSize, err := binary.Decode(data, binary.LittleEndian, &header)
	end := len(data) - crc32.Size
	switch {
	case err != nil || end < headerSize || string(header.Magic[:]) != clipMagic:
		return nil, errors.New("data is not a clip")
	case header.Version != clipVersion:
		return nil, fmt.Errorf("clip format version is %d, this build reads version %d", header.Version, clipVersion)
	case crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]):
		return nil, errors.New("clip checksum mismatch")
	case header.Kind >= kindCount || header.Width == 0 || header.Height == 0 || uint64(header.Width)*uint64(header.Height) > MaxPixelCount:
		return nil, fmt.Errorf("clip has kind %d and %dx%d pixels, expected a known kind and 1 to %d pixels", header.Kind, header.Width, header.Height, MaxPixelCount)
	}
	clip := &Clip{Kind: header.Kind, Width: int(header.Width), Height: int(header.Height), data: data}
	var endTick uint64
	for rest := data[headerSize:end]; len(rest) > 0 || len(clip.frames) == 0; {
		if len(rest) < frameHeaderSize || len(clip.frames) == MaxFrameCount {
			return nil, fmt.Errorf("clip is truncated or has more than %d frames", MaxFrameCount)
		}
		tickCount, size := binary.LittleEndian.Uint32(rest), binary.LittleEndian.Uint32(rest[4:])
		if rest = rest[frameHeaderSize:]; tickCount == 0 || uint64(size) > uint64(len(rest)) {
			return nil, fmt.Errorf("frame %d of the clip has no duration or is truncated", len(clip.frames))
		}
		endTick += uint64(tickCount)
		clip.frames, clip.endTicks, rest = append(clip.frames, rest[:size]), append(clip.endTicks, endTick), rest[size:]
	}
	return clip, nil
}

// GetBytes returns the encoded clip, which the caller must not modify.
func (c *Clip) GetBytes() []byte { return c.data }

// GetFrameCount returns the number of frames.
func (c *Clip) GetFrameCount() int { return len(c.frames) }

func (c *Clip) getTickCount() uint64 { return c.endTicks[len(c.endTicks)-1] }

// GetDuration returns the length of one pass, or 0 for a still image.
func (c *Clip) GetDuration() time.Duration {
	if len(c.frames) == 1 {
		return 0
	}
	return time.Duration(c.getTickCount()) * time.Millisecond / (ticksPerSecond / 1000)
}

// FindFrame returns the index of the frame that is current after elapsedCount intervals of 1/rate
// seconds. Past the end the clip repeats if isLooping, and otherwise stays on its last frame.
func (c *Clip) FindFrame(elapsedCount, rate uint32, isLooping bool) int {
	tick := uint64(elapsedCount) * ticksPerSecond / uint64(rate)
	if isLooping {
		tick %= c.getTickCount()
	}
	return sort.Search(len(c.endTicks)-1, func(i int) bool { return c.endTicks[i] > tick })
}

// DecodeFrame returns a frame's pixels, row by row from the top left, three bytes (RGB) each.
func (c *Clip) DecodeFrame(index int) ([]byte, error) {
	size := c.Width * c.Height * bytesPerPixel
	var rgb []byte
	var err error
	if c.Kind == KindVideo {
		rgb, err = c.decodeJPEG(c.frames[index])
	} else {
		rgb, err = zstdDecoder.DecodeAll(c.frames[index], make([]byte, 0, size))
	}
	if err == nil && len(rgb) != size {
		err = fmt.Errorf("%d bytes of pixels, expected %d", len(rgb), size)
	}
	if err != nil {
		return nil, fmt.Errorf("decode frame %d of the clip: %w", index, err)
	}
	return rgb, nil
}

func (c *Clip) decodeJPEG(data []byte) ([]byte, error) {
	if config, err := jpeg.DecodeConfig(bytes.NewReader(data)); err != nil {
		return nil, err
	} else if config.Width != c.Width || config.Height != c.Height {
		return nil, fmt.Errorf("%dx%d pixels, expected %dx%d", config.Width, config.Height, c.Width, c.Height)
	}
	picture, err := jpeg.Decode(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return resizeToRGB(picture, c.Width, c.Height), nil
}
