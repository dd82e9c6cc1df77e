package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/seating"
	"github.com/serinth-live/serinth/internal/uplink/totals"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

const (
	minSurveyInterval = time.Second
	// surveyCostFactor spaces surveys by their own duration, so that they take at most a tenth of the time.
	surveyCostFactor = 10
	surveyTimeout    = 30 * time.Second
	// silentIntervalCount is the number of report intervals without a report after which a band is silent.
	silentIntervalCount = 5
)

// surveyor reads every band on demand, and shares the result among all clients of the hub.
type surveyor struct {
	*Server
	reader    TotalsReader
	readClock func() venueclock.Reading
	refresh   singleflight.Group
}

// AddSurveyOperations adds the readiness count and the data of the seat maps.
func (s *Server) AddSurveyOperations(reader TotalsReader, readClock func() venueclock.Reading) {
	o := &surveyor{Server: s, reader: reader, readClock: readClock}
	Register(s, Operation{Route: "GET /v1/survey", ID: "getSurvey", Summary: "Count the seated bands that are ready, by section"},
		func(ctx context.Context, _ *struct{}) (*Response[client.Survey], error) {
			current, err := o.getSurvey(ctx)
			if err != nil {
				return nil, err
			}
			summary := current.summary
			summary.AgeMS = (s.env.Clock.Now() - current.startedAt).Milliseconds()
			return NewResponse(summary), nil
		})
	Register(s, Operation{
		Route: "GET /v1/survey/seats", ID: "getSeatSurvey", ContentType: binaryType,
		Summary: "Read four bytes for each seat: flags, battery percent, played percent and shake energy",
	}, func(ctx context.Context, input *Sampled) (*RawResponse, error) {
		current, err := o.getSurvey(ctx)
		if err != nil {
			return nil, err
		}
		data := make([]byte, 0, client.SeatSurveySize*countSamples(len(current.seats), input.Stride))
		for index := 0; index < len(current.seats); index += input.Stride {
			seat := current.seats[index]
			data = append(data, seat.flags, seat.batteryPercent, seat.playedPercent, seat.shakeEnergy)
		}
		return &RawResponse{binaryType, data}, nil
	})
}

func (s *survey) getInterval() time.Duration {
	return max(minSurveyInterval, surveyCostFactor*s.duration)
}

// findRecentSurvey returns the last survey if it is younger than intervalCount of its intervals.
func (s *Server) findRecentSurvey(intervalCount time.Duration) *survey {
	last := s.lastSurvey.Load()
	loaded := s.machine.LoadedVenue.Get()
	if last == nil || loaded == nil || last.venue != loaded.Venue || s.env.Clock.Now()-last.startedAt >= intervalCount*last.getInterval() {
		return nil
	}
	return last
}

// getSurvey starts a new survey when one is due, and waits for it only if the last is much older.
func (o *surveyor) getSurvey(ctx context.Context) (*survey, error) {
	if err := o.seating.WaitForTable(ctx); err != nil {
		return nil, err
	}
	if recent := o.findRecentSurvey(1); recent != nil {
		return recent, nil
	}
	results := o.refresh.DoChan("", func() (any, error) { return nil, o.takeSurvey(context.WithoutCancel(ctx)) })
	if recent := o.findRecentSurvey(2); recent != nil {
		return recent, nil
	}
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("the survey is still running: %w", ctx.Err())
	case result := <-results:
		return o.lastSurvey.Load(), result.Err
	}
}

func (o *surveyor) takeSurvey(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	startedAt, view, reading := o.env.Clock.Now(), o.machine.GetView(), o.readClock()
	if !reading.IsSynchronized {
		return errors.New("this hub's venue clock is not synchronised")
	}
	interval := view.ReportInterval
	if view.Mode == radio.ModeSleep {
		interval = max(interval, band.SleepReportInterval)
	}
	var table *seating.Table
	o.seating.ReadTable(func(current *seating.Table) { table = current.Clone() })
	builder := newSurveyBuilder(table, o.lastSurvey.Load(), radio.GetFrameAt(reading.Time.Add(-silentIntervalCount*interval)))
	err := o.reader.ExportBands(ctx, o.machine.GetNewestEvent(), nil, func(bands []totals.Band) error {
		for index := range bands {
			builder.addBand(&bands[index])
		}
		return nil
	})
	if err == nil {
		o.lastSurvey.Store(&survey{table.GetVenue(), startedAt, o.env.Clock.Now() - startedAt, builder.seats, builder.buildSummary()})
	}
	return err
}
