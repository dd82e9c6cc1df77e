package media

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/color"
	"image/gif"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func convertFile(t testing.TB, file []byte) *Clip {
	t.Helper()
	clip, err := Convert(t.Context(), bytes.NewReader(file), Options{SeatCount: 62_000})
	if err != nil {
		t.Fatal(err)
	}
	return clip
}

func decodeFrame(t testing.TB, clip *Clip, index int) []byte {
	t.Helper()
	rgb, err := clip.DecodeFrame(index)
	if err != nil {
		t.Fatal(err)
	}
	return rgb
}

func expectRefusal(t *testing.T, file []byte, expected string) {
	t.Helper()
	if _, err := Convert(t.Context(), bytes.NewReader(file), Options{}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func encodePNG(t testing.TB, picture image.Image) []byte {
	var file bytes.Buffer
	if err := png.Encode(&file, picture); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func newTestPNG(t testing.TB) []byte {
	return encodePNG(t, &image.NRGBA{Pix: []byte{255, 0, 0, 255, 0, 200, 0, 128}, Stride: 8, Rect: image.Rect(0, 0, 2, 1)})
}

// newTestGIF returns three pixels: all red; green over the second, then restored; blue over the third, then cleared; no change.
func newTestGIF(t testing.TB) []byte {
	palette := color.Palette{color.Transparent, color.RGBA{255, 0, 0, 255}, color.RGBA{0, 255, 0, 255}, color.RGBA{0, 0, 255, 255}}
	newPatch := func(x int, indexes ...byte) *image.Paletted {
		return &image.Paletted{Pix: indexes, Stride: len(indexes), Rect: image.Rect(x, 0, x+len(indexes), 1), Palette: palette}
	}
	var file bytes.Buffer
	if err := gif.EncodeAll(&file, &gif.GIF{
		Image:    []*image.Paletted{newPatch(0, 1, 1, 1), newPatch(1, 2), newPatch(2, 3), newPatch(0, 0)},
		Delay:    []int{50, 0, 20, 20},
		Disposal: []byte{gif.DisposalNone, gif.DisposalPrevious, gif.DisposalBackground, gif.DisposalNone},
	}); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestImageIsCompositedOnBlack(t *testing.T) {
	clip := convertFile(t, newTestPNG(t))
	if rgb := decodeFrame(t, clip, 0); !bytes.Equal(rgb, []byte{255, 0, 0, 0, 100, 0}) || clip.GetDuration() != 0 {
		t.Errorf("pixels = %v, duration = %v", rgb, clip.GetDuration())
	}
}

func TestLargeImageIsAveragedDownToTheVenue(t *testing.T) {
	stripes := image.NewGray(image.Rect(0, 0, 1000, 500))
	for i := range stripes.Pix {
		stripes.Pix[i] = byte(i % 2 * 255)
	}
	clip := convertFile(t, encodePNG(t, stripes))
	if middle := decodeFrame(t, clip, 0)[3*100]; clip.Width != 352 || clip.Height != 176 || middle < 110 || middle > 145 {
		t.Errorf("%dx%d pixels with value %d, expected 352x176 and grey", clip.Width, clip.Height, middle)
	}
}

func TestGIFDisposalAndTiming(t *testing.T) {
	file := newTestGIF(t)
	clip := convertFile(t, file)
	for index, expected := range [][]byte{
		{255, 0, 0, 255, 0, 0, 255, 0, 0}, {255, 0, 0, 0, 255, 0, 255, 0, 0}, {255, 0, 0, 255, 0, 0, 0, 0, 255}, {255, 0, 0, 255, 0, 0, 0, 0, 0},
	} {
		if rgb := decodeFrame(t, clip, index); !bytes.Equal(rgb, expected) {
			t.Errorf("frame %d = %v, expected %v", index, rgb, expected)
		}
	}
	for elapsed, expected := range map[uint32]int{0: 0, 14: 0, 15: 1, 17: 1, 18: 2, 29: 3, 30: 0} {
		if index := clip.FindFrame(elapsed, 30, true); index != expected {
			t.Errorf("frame after %d/30 s = %d, expected %d", elapsed, index, expected)
		}
	}
	if last, count := clip.FindFrame(1000, 30, false), countGIFFrames(file); last != 3 || count != 4 {
		t.Errorf("frame after the end = %d and counted frames = %d, expected 3 and 4", last, count)
	}
}

func TestOversizedAndDamagedFilesAreRefused(t *testing.T) {
	file := newTestGIF(t)
	expectRefusal(t, file[:len(file)-9], "decode gif")
	copy(file[6:], []byte{0xff, 0xff, 0xff, 0xff})
	expectRefusal(t, file, "65535x65535 pixels")

	single := newTestGIF(t)
	copy(single[6:], []byte{0x70, 0x17, 0x70, 0x17}) // 6000x6000.
	firstBlock := bytes.IndexByte(single, 0x21)
	expectRefusal(t, append(single[:firstBlock:firstBlock], append(bytes.Repeat(single[firstBlock:len(single)-1], 3), ';')...), "12 frames of 6000x6000")

	expectRefusal(t, nil, "0 bytes")
	expectRefusal(t, newTestPNG(t)[:45], "decode png")
	clip := bytes.Clone(convertFile(t, newTestPNG(t)).GetBytes())
	clip[20] ^= 1
	expectRefusal(t, clip, "checksum")
	clip[len(clipMagic)]++
	expectRefusal(t, clip, "format version is 2")
}

func TestCancelledConversionStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := Convert(ctx, bytes.NewReader(newTestGIF(t)), Options{ReportProgress: func(float64) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v", err)
	}
}

// encodeVideo returns a file that ffmpeg makes from the given arguments.
func encodeVideo(t testing.TB, name, arguments string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("ffmpeg is not installed")
	}
	path := filepath.Join(t.TempDir(), name)
	if output, err := exec.Command("ffmpeg", append(strings.Fields("-loglevel error -f lavfi "+arguments), path)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestVideoIsResampledByTimeWithSquarePixels(t *testing.T) {
	file := encodeVideo(t, "two.mp4", "-i color=red:s=64x48:r=25:d=1[a];color=blue:s=64x48:r=25:d=1[b];[a][b]concat,setsar=2 -c:v mpeg4")
	clip := convertFile(t, file)
	if clip.Width != 128 || clip.Height != 48 || clip.GetDuration() != 2*time.Second {
		t.Errorf("%dx%d pixels for %v, expected 128x48 for 2s", clip.Width, clip.Height, clip.GetDuration())
	}
	if before, after := decodeFrame(t, clip, 29), decodeFrame(t, clip, 30); before[0] < 240 || before[2] > 15 || after[0] > 15 || after[2] < 240 {
		t.Errorf("frames 29 and 30 are %v and %v, expected red and blue", before[:3], after[:3])
	}
	expectRefusal(t, file[:len(file)/2], "ffmpeg cannot decode it")
	expectRefusal(t, encodeVideo(t, "audio.mp4", "-i sine=d=1"), "ffmpeg cannot decode it")

	// A playlist would make the hub read a file that the uploader names.
	other := filepath.Join(t.TempDir(), "other.mp4")
	if err := os.WriteFile(other, file, 0o600); err != nil {
		t.Fatal(err)
	}
	expectRefusal(t, []byte("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n"+other+"\n#EXT-X-ENDLIST\n"), "ffmpeg cannot decode it")
}

func TestVideoWithoutFFmpegNamesTheCause(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	expectRefusal(t, []byte("not an image"), "video needs ffmpeg")
}

func FuzzConvert(f *testing.F) {
	f.Setenv("PATH", f.TempDir()) // ffmpeg has its own fuzzers.
	for _, file := range [][]byte{newTestPNG(f), newTestGIF(f), newTestSequence(fseqZstd).encode(), newTestSequence(fseqZlib).encode(), newTestSequence(fseqUncompressed).encode()} {
		f.Add(file)
		f.Add(file[:len(file)/2])
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if clip, err := Convert(ctx, bytes.NewReader(file), Options{}); err == nil {
			decodeFrame(t, clip, clip.FindFrame(1000, 30, true))
		}
	})
}

func FuzzParseClip(f *testing.F) {
	data := convertFile(f, newTestGIF(f)).GetBytes()
	f.Add(data[:len(data)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		clip, err := ParseClip(binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body)))
		if err != nil {
			return
		}
		if rgb, err := clip.DecodeFrame(clip.FindFrame(7, 30, true)); err == nil && len(rgb) != bytesPerPixel*clip.Width*clip.Height {
			t.Fatalf("%d bytes for %dx%d pixels", len(rgb), clip.Width, clip.Height)
		}
	})
}

// BenchmarkVideoFrame compares the two ways to store a frame of video, on detailed moving content.
func BenchmarkVideoFrame(b *testing.B) {
	video := convertFile(b, encodeVideo(b, "fractal.mkv", "-i mandelbrot=s=640x360:r=30:start_scale=0.02,noise=alls=8:allf=t -t 1 -c:v ffv1"))
	builder := newClipBuilder(KindImage, video.Width, video.Height)
	for index := range video.GetFrameCount() {
		if err := builder.addPixels(decodeFrame(b, video, index), 1); err != nil {
			b.Fatal(err)
		}
	}
	lossless, err := builder.finish()
	if err != nil {
		b.Fatal(err)
	}
	for name, clip := range map[string]*Clip{"jpeg": video, "zstd": lossless} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				decodeFrame(b, clip, index%clip.GetFrameCount())
			}
			b.ReportMetric(float64(len(clip.GetBytes())/clip.GetFrameCount()), "stored-bytes/frame")
		})
	}
}
