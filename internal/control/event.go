package control

import (
	"context"
	"fmt"
	"time"
)

// Limits and default of [Event.ReportInterval].
const (
	DefaultReportInterval = 3100 * time.Millisecond
	MinReportInterval     = 100 * time.Millisecond
	MaxReportInterval     = time.Minute
)

// Event is the event, such as a rehearsal or one night, that totals currently count for.
type Event struct {
	// Index is the log index of the last change, or 0.
	Index uint64 `json:"index"`
	// Number starts at 1 and only rises.
	Number uint32 `json:"number"`
	// ReportInterval is the interval that beacons ask of bands.
	ReportInterval time.Duration `json:"report_interval"`
}

type eventCommands struct {
	setReportInterval *Command[time.Duration, Event]
}

func (m *Machine) registerEvent() {
	m.Event = NewSection(m, "event", Event{Number: 1, ReportInterval: DefaultReportInterval})
	m.setReportInterval = NewCommand(m.Event, "set_report_interval", func(event Event, interval time.Duration, meta Meta) (Event, Event, error) {
		if interval < MinReportInterval || interval > MaxReportInterval {
			return event, event, fmt.Errorf("report interval is %v, expected %v to %v", interval, MinReportInterval, MaxReportInterval)
		}
		event.Index, event.ReportInterval = meta.Index, interval
		return event, event, nil
	})
}

// SetReportInterval changes the interval that beacons ask of bands.
func (m *Machine) SetReportInterval(ctx context.Context, idempotencyKey string, interval time.Duration) (Event, error) {
	return m.setReportInterval.Submit(ctx, idempotencyKey, interval)
}
