package feed

import "math"

// Picture is the colour of every seat in every frame. It is safe for concurrent use.
type Picture interface {
	// GetRevision returns the revision of frame. Together they determine the frame's colours.
	GetRevision(frame uint32) uint32
	// GetScene fails if this hub cannot render frame now. Every subscriber calls it, so it should cache.
	GetScene(frame uint32) (Scene, error)
}

// PendingError is the error of [Picture.GetScene] for a frame of live input that has not arrived yet.
type PendingError struct {
	// Changed is closed when it is worth asking again.
	Changed <-chan struct{}
}

func (*PendingError) Error() string { return "the frame's live input has not arrived" }

// Scene is one frame of a [Picture].
type Scene interface {
	// Render writes three bytes to rgb for each of seats.
	Render(seats []int32, rgb []byte)
}

// Program is everything that a hub's frames depend on. It is immutable.
type Program struct {
	Picture Picture
	// Encoder serves the frames from FirstFrame on, and PreviousEncoder, unless it is nil, the earlier
	// ones. All hubs therefore change from one plan to the next at the same frame.
	Encoder, PreviousEncoder *Encoder
	FirstFrame               uint32
}

func (p *Program) getNewestRevision() uint32 { return p.Picture.GetRevision(math.MaxUint32) }

func (p *Program) getEncoder(frame uint32) *Encoder {
	if frame < p.FirstFrame && p.PreviousEncoder != nil {
		return p.PreviousEncoder
	}
	return p.Encoder
}
