package api

import (
	"context"
	"slices"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/radio"
)

var modeNames = []client.Mode{radio.ModeShow: client.ModeShow, radio.ModeSleep: client.ModeSleep, radio.ModeEnded: client.ModeEnded}

type modeInput struct {
	Idempotent
	Body client.ModeSetting
}

type reportIntervalInput struct {
	Idempotent
	Body client.ReportInterval
}

// addModeOperations adds the settings that beacons carry to all bands.
func (s *Server) addModeOperations() {
	Register(s, Operation{Route: "PUT /v1/mode", ID: "putMode", Summary: "Put all bands to sleep, wake them, or end the show"},
		func(ctx context.Context, input *modeInput) (*Response[client.ModeSetting], error) {
			mode := radio.Mode(slices.Index(modeNames, input.Body.Mode))
			return NewResponse(input.Body), s.machine.SetMode(ctx, input.IdempotencyKey, mode)
		})
	Register(s, Operation{Route: "PUT /v1/report-interval", ID: "putReportInterval", Summary: "Set the report interval that beacons ask of bands"},
		func(ctx context.Context, input *reportIntervalInput) (*Response[client.ReportInterval], error) {
			_, err := s.machine.SetReportInterval(ctx, input.IdempotencyKey, time.Duration(input.Body.IntervalMS)*time.Millisecond)
			return NewResponse(input.Body), err
		})
}
