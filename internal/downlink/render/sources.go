package render

import (
	"errors"
	"fmt"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

// Errors of [Renderer.Prepare] that end once the source has the pixels.
var (
	ErrMediaMissing     = errors.New("this hub has not loaded the media")
	ErrLiveFrameMissing = errors.New("this hub does not have the frame of live input")
)

// Sources supplies the pixels that are not in the timeline. Its methods must not block.
type Sources struct {
	Media MediaSource
	Live  LiveSource // Without one, the live effect is black.
}

// MediaSource returns the clip with the given hash, or nil.
type MediaSource interface {
	GetClip(control.Hash) *media.Clip
}

// LiveSource returns the live input of a frame, from its arrival until the frame has played.
type LiveSource interface {
	GetLiveFrame(frame uint32) (LiveFrame, bool)
	// Changed returns a channel that is closed when another frame arrives.
	Changed() <-chan struct{}
}

// LiveFrame is one frame of live input.
type LiveFrame struct {
	RGB   []byte // Pixel i is seat i, and seats past the end are black. It must not change afterwards.
	Level show.Level
}

func (r *Renderer) getLiveShader(at moment) (shader, error) {
	if r.sources.Live == nil {
		return fillBlack, nil
	}
	getFrame := r.sources.Live.GetLiveFrame
	if at.isHeld {
		getFrame = r.getHeldLiveFrame
	}
	live, hasArrived := getFrame(at.frame)
	if !hasArrived {
		return nil, ErrLiveFrameMissing
	}
	return newSeatPixelShader(live.RGB, live.Level), nil
}

// heldLiveFrameCount covers the holds between the frame that is playing and the newest that is rendered.
const heldLiveFrameCount = 4

type numberedLiveFrame struct {
	*LiveFrame
	frame uint32
}

// getHeldLiveFrame retains the live frame that it returns, because a hold outlasts the source's buffer.
func (r *Renderer) getHeldLiveFrame(frame uint32) (LiveFrame, bool) {
	r.heldLiveMutex.Lock()
	defer r.heldLiveMutex.Unlock()
	for _, held := range r.heldLive {
		if held.LiveFrame != nil && held.frame == frame {
			return *held.LiveFrame, true
		}
	}
	live, hasArrived := r.sources.Live.GetLiveFrame(frame)
	if hasArrived {
		r.heldLive[r.nextHeldLive], r.nextHeldLive = numberedLiveFrame{&live, frame}, (r.nextHeldLive+1)%heldLiveFrameCount
	}
	return live, hasArrived
}

func newSeatPixelShader(pixels []byte, level show.Level) shader {
	return func(seats []int32, rgb []byte) {
		for i, seat := range seats {
			var c color
			if int(seat) < len(pixels)/BytesPerSeat {
				c = mixColors(0, getColor(pixels, int(seat)), level)
			}
			setColor(rgb, i, c)
		}
	}
}

func (r *Renderer) getMediaShader(hash control.Hash, params *show.Params, at moment) (shader, error) {
	var clip *media.Clip
	if r.sources.Media != nil {
		clip = r.sources.Media.GetClip(hash)
	}
	if clip == nil {
		return nil, fmt.Errorf("media %q: %w", params.Media, ErrMediaMissing)
	}
	pixels, err := r.decodeFrame(clip, hash, clip.FindFrame(at.elapsed, radio.FrameRate, getOrDefault(params.IsLooping, true)))
	if err != nil {
		return nil, fmt.Errorf("media %q: %w", params.Media, err)
	}
	if clip.Kind == media.KindSequence {
		return newSeatPixelShader(pixels, show.FullLevel), nil
	}
	placed := r.geometry.fitRaster(clip.Width, clip.Height, params.Mapping, params.Fit)
	return func(seats []int32, rgb []byte) {
		for i, seat := range seats {
			var c color
			if pixel := placed.findPixel(&r.geometry.seats[seat]); pixel >= 0 {
				c = getColor(pixels, pixel)
			}
			setColor(rgb, i, c)
		}
	}, nil
}

// decodedFrameCount covers the 500 ms that a hub renders ahead, for two clips in a crossfade.
const decodedFrameCount = 40

type decodedFrame struct {
	hash   control.Hash
	index  int
	pixels []byte
}

// decodeFrame returns a clip's frame through a cache that replaces its oldest entry.
func (r *Renderer) decodeFrame(clip *media.Clip, hash control.Hash, index int) ([]byte, error) {
	r.decodedMutex.Lock()
	defer r.decodedMutex.Unlock()
	for i := range r.decoded {
		if frame := &r.decoded[i]; frame.pixels != nil && frame.index == index && frame.hash == hash {
			return frame.pixels, nil
		}
	}
	pixels, err := clip.DecodeFrame(index)
	r.decoded[r.nextDecoded], r.nextDecoded = decodedFrame{hash, index, pixels}, (r.nextDecoded+1)%decodedFrameCount
	return pixels, err
}
