package render

import (
	"fmt"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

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
