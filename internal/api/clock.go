package api

import (
	"context"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/venueclock"
)

// AddClockOperations adds the state of the venue clock.
func (s *Server) AddClockOperations(clock *venueclock.Service) {
	Register(s, Operation{Route: "GET /v1/clock", ID: "getClock", Summary: "Read this hub's view of the venue clock"},
		func(context.Context, *struct{}) (*Response[client.Clock], error) {
			return NewResponse(describeClock(clock.GetStatus())), nil
		})
}

func describeClock(status venueclock.Status) client.Clock {
	clock := client.Clock{
		Epoch:          status.Epoch,
		Master:         string(status.Master),
		OffsetNS:       int64(status.Offset),
		Terms:          []client.ClockTerm{},
		LeaseFrame:     status.LeaseFrame,
		IsSynchronized: status.IsSynchronized,
		TimeNS:         int64(status.Time),
		ErrorNS:        int64(status.Error),
		Frame:          status.Frame,
	}
	for _, term := range status.Terms {
		clock.Terms = append(clock.Terms, client.ClockTerm{Epoch: term.Epoch, Master: string(term.Master), OffsetNS: int64(term.Offset), StartTimeNS: int64(term.StartTime)})
	}
	return clock
}
