package venueclock

import (
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/radio"
)

// Status is one hub's view of the clock: the body of GET /v1/clock.
type Status struct {
	// Epoch, Master and Offset repeat the last of Terms, and are zero before the first.
	Epoch      uint32        `json:"epoch"`
	Master     config.Name   `json:"master"`
	Offset     time.Duration `json:"offset_ns"`
	Terms      []Term        `json:"terms"`
	LeaseFrame uint32        `json:"lease_frame"`

	// The remaining fields are the answering hub's own reading.
	IsSynchronized bool            `json:"is_synchronized"`
	Time           radio.VenueTime `json:"time_ns"`
	Error          time.Duration   `json:"error_ns"`
	Frame          uint32          `json:"frame"`
}

// GetStatus returns this hub's view of the clock. It works without a quorum, so
// its terms may be stale.
func (s *Service) GetStatus() Status {
	state, reading := s.State.Get(), s.Read()
	term := state.GetTerm()
	return Status{
		Epoch:          term.Epoch,
		Master:         term.Master,
		Offset:         term.Offset,
		Terms:          append([]Term{}, state.Terms...),
		LeaseFrame:     state.LeaseFrame,
		IsSynchronized: reading.IsSynchronized,
		Time:           reading.Time,
		Error:          reading.Error,
		Frame:          radio.GetFrameAt(reading.Time),
	}
}
