package media

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/zstd"
)

// Constructors fail only on invalid options.
var zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))

// clipBuilder encodes a clip frame by frame.
type clipBuilder struct {
	data       []byte
	frameCount int
	scratch    []byte
}

func newClipBuilder(kind Kind, width, height int) *clipBuilder {
	header := clipHeader{Magic: [4]byte([]byte(clipMagic)), Version: clipVersion, Kind: kind, Width: uint32(width), Height: uint32(height)}
	data, _ := binary.Append(nil, binary.LittleEndian, header) // The header has a fixed size.
	return &clipBuilder{data: data}
}

// addPixels adds a frame in Zstandard. It borrows rgb.
func (b *clipBuilder) addPixels(rgb []byte, tickCount uint32) error {
	b.scratch = zstdEncoder.EncodeAll(rgb, b.scratch[:0])
	return b.addCompressed(b.scratch, tickCount)
}

func (b *clipBuilder) addCompressed(frame []byte, tickCount uint32) error {
	b.data = binary.LittleEndian.AppendUint32(b.data, tickCount)
	b.data = binary.LittleEndian.AppendUint32(b.data, uint32(len(frame)))
	b.data = append(b.data, frame...)
	if b.frameCount++; b.frameCount > MaxFrameCount || len(b.data)+crc32.Size > MaxClipSize {
		return fmt.Errorf("at frame %d the clip passes the limit of %d frames or %d MiB; shorten or split the file", b.frameCount, MaxFrameCount, MaxClipSize>>20)
	}
	return nil
}

func (b *clipBuilder) finish() (*Clip, error) {
	return ParseClip(binary.LittleEndian.AppendUint32(b.data, crc32.ChecksumIEEE(b.data)))
}
