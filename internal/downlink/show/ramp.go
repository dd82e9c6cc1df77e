package show

import (
	"math"

	"github.com/serinth-live/serinth/radio"
)

// Level is a brightness or an opacity from 0 to FullLevel.
type Level uint16

// FullLevel is 100%. It is a power of two, so that scaling by it is exact.
const FullLevel Level = 256

// NewLevel converts a share from 0 to 1.
func NewLevel(share float64) Level {
	return Level(math.Round(share * float64(FullLevel)))
}

// GetShare returns the level as a share from 0 to 1.
func (l Level) GetShare() float64 { return float64(l) / float64(FullLevel) }

// Ramp is a level that moves linearly from From to To in FrameCount frames.
type Ramp struct {
	From       Level  `json:"from"`
	To         Level  `json:"to"`
	StartFrame uint32 `json:"start_frame,omitempty"`
	FrameCount uint32 `json:"frame_count,omitempty"`
}

func newConstantRamp(level Level) Ramp { return Ramp{From: level, To: level} }

// GetLevel returns the level at frame.
func (r Ramp) GetLevel(frame uint32) Level {
	elapsed := int64(frame) - int64(r.StartFrame)
	switch {
	case elapsed < 0:
		return r.From
	case elapsed >= int64(r.FrameCount):
		return r.To
	}
	return Level(int64(r.From) + (int64(r.To)-int64(r.From))*elapsed/int64(r.FrameCount))
}

// toFrameCount converts seconds to the nearest number of frames.
func toFrameCount(seconds float64) uint32 {
	return uint32(math.Round(seconds * radio.FrameRate))
}
