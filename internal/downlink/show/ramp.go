package show

import "math"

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
	IsPaused   bool   `json:"paused,omitempty"` // The level stays at From.
}

func newConstantRamp(level Level) Ramp { return Ramp{From: level, To: level} }

// GetLevel returns the level at frame.
func (r Ramp) GetLevel(frame uint32) Level {
	elapsed := int64(frame) - int64(r.StartFrame)
	switch {
	case elapsed < 0 || r.IsPaused:
		return r.From
	case elapsed >= int64(r.FrameCount):
		return r.To
	}
	return Level(int64(r.From) + (int64(r.To)-int64(r.From))*elapsed/int64(r.FrameCount))
}

// IsRunning reports whether the level still has to change at frame, and is not paused.
func (r Ramp) IsRunning(frame uint32) bool {
	return !r.IsPaused && uint64(frame) < uint64(r.StartFrame)+uint64(r.FrameCount)
}

// pause freezes a running ramp at its level at frame, and keeps the rest of it for resume.
func (r Ramp) pause(frame uint32) Ramp {
	if !r.IsRunning(frame) {
		return r
	}
	return Ramp{From: r.GetLevel(frame), To: r.To, FrameCount: r.StartFrame + r.FrameCount - frame, IsPaused: true}
}

func (r Ramp) resume(frame uint32) Ramp {
	if r.IsPaused {
		r.StartFrame, r.IsPaused = frame, false
	}
	return r
}
