package media

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"math"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	videoQuality = 88
	// videoFormats are containers that hold their own data. A playlist would make ffmpeg open other files.
	videoFormats = "mov,matroska,avi,mpegts,mpeg,ogg,flv,asf,mxf,yuv4mpegpipe"
	// ffmpegNiceness keeps a conversion on a hub from delaying frames.
	ffmpegNiceness = 19
)

// ErrNoFFmpeg is returned for a file that may be a video, on a machine without ffmpeg.
var ErrNoFFmpeg = errors.New("the file is not PNG, JPEG, WebP, BMP, GIF or FSEQ, and video needs ffmpeg, which is not installed here")

// These match what ffmpeg logs about its input and its output.
var (
	durationPattern   = regexp.MustCompile(`Duration: (\d+):(\d+):([\d.]+)`)
	outputSizePattern = regexp.MustCompile(`Video: rawvideo .* (\d+x\d+)`)
)

func (c conversion) convertVideo(file io.Reader) (*Clip, error) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return nil, ErrNoFFmpeg
	}
	// MP4 may have its index at the end, so ffmpeg needs a seekable file.
	input, err := os.CreateTemp("", "serinth-video-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(input.Name()) //nolint:errcheck // A leftover temporary file is harmless.
	_, err = io.Copy(input, file)
	if err := errors.Join(err, input.Close()); err != nil {
		return nil, describeReadError(err)
	}
	width, height, duration, err := c.probeVideo(input.Name())
	if err != nil {
		return nil, err
	}
	width, height = c.fitToBudget(width, height, maxAnimatedPixelBudget)
	return c.decodeVideo(input.Name(), width, height, int(math.Round(duration.Seconds()*radio.FrameRate)))
}

func newFFmpegCommand(ctx context.Context, path, filter string, options ...string) (*exec.Cmd, *bytes.Buffer) {
	arguments := []string{
		"-nostdin", "-hide_banner", "-nostats", "-threads", "2", "-protocol_whitelist", "file", "-format_whitelist", videoFormats,
		"-i", path, "-map", "0:V:0", "-map_metadata", "-1", "-vf", filter, "-filter_threads", "1", "-f", "rawvideo", "-pix_fmt", "rgba",
	}
	command := exec.CommandContext(ctx, "ffmpeg", append(append(arguments, options...), "pipe:1")...)
	log := &bytes.Buffer{}
	command.Stderr = log
	return command, log
}

// describeFFmpegError returns an error with the last line of ffmpeg's log.
func describeFFmpegError(err error, log *bytes.Buffer, path string) error {
	lines := strings.Split(strings.TrimSpace(strings.ReplaceAll(log.String(), path+": ", "")), "\n")
	return fmt.Errorf("the file is not PNG, JPEG, WebP, BMP, GIF or FSEQ, and ffmpeg cannot decode it as video: %s (%w)", lines[len(lines)-1], err)
}

// probeVideo decodes one frame to learn the size as displayed, after rotation and with square pixels.
// The duration is 0 if the container does not state it.
func (c conversion) probeVideo(path string) (width, height int, duration time.Duration, err error) {
	command, log := newFFmpegCommand(c.ctx, path, "scale=iw*sar:ih", "-frames:v", "1")
	if err := command.Run(); err != nil {
		return 0, 0, 0, cmp.Or(c.ctx.Err(), describeFFmpegError(err, log, path))
	}
	sizes := outputSizePattern.FindAllStringSubmatch(log.String(), -1)
	if len(sizes) == 0 {
		return 0, 0, 0, describeFFmpegError(errors.New("no frame"), log, path)
	}
	if _, err := fmt.Sscanf(sizes[len(sizes)-1][1], "%dx%d", &width, &height); err != nil {
		return 0, 0, 0, fmt.Errorf("read the video's size: %w", err)
	}
	if match := durationPattern.FindStringSubmatch(log.String()); match != nil {
		duration, _ = time.ParseDuration(match[1] + "h" + match[2] + "m" + match[3] + "s") // Only progress depends on it.
	}
	return width, height, duration, nil
}

func (c conversion) decodeVideo(path string, width, height, expectedFrameCount int) (*Clip, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	filter := fmt.Sprintf("fps=%d,scale=%d:%d:flags=area", radio.FrameRate, width, height)
	command, log := newFFmpegCommand(ctx, path, filter, "-xerror", "-loglevel", "error")
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, ffmpegNiceness) // The result is the same at any priority.
	builder := newClipBuilder(KindVideo, width, height)
	if err := c.compressFrames(output, builder, image.NewRGBA(image.Rect(0, 0, width, height)), expectedFrameCount); err != nil {
		cancel()
		_ = command.Wait() // It reports only the cancellation.
		return nil, err
	}
	if err := command.Wait(); err != nil {
		return nil, cmp.Or(c.ctx.Err(), describeFFmpegError(err, log, path))
	}
	return builder.finish()
}

func (c conversion) compressFrames(input io.Reader, builder *clipBuilder, picture *image.RGBA, expectedFrameCount int) error {
	var compressed bytes.Buffer
	for {
		if _, err := io.ReadFull(input, picture.Pix); err != nil {
			return nil // ffmpeg's exit status says whether its output is complete.
		}
		compressed.Reset()
		if err := jpeg.Encode(&compressed, picture, &jpeg.Options{Quality: videoQuality}); err != nil {
			return err
		}
		if err := builder.addCompressed(compressed.Bytes(), ticksPerSecond/radio.FrameRate); err != nil {
			return err
		}
		if err := c.advance(builder.frameCount, expectedFrameCount); err != nil {
			return err
		}
	}
}
