package gateway

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/transmit"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/radio"
)

// testRadio fails the test if it is asked to transmit. Its Receive calls receive.
type testRadio struct {
	t       *testing.T
	receive func(context.Context) error
}

func (testRadio) GetCapabilities() radio.Capabilities {
	return radio.Capabilities{TransmitterCount: 2, TransmitterKbps: 2000}
}

func (r testRadio) Transmit(transmissions []radio.Transmission) error {
	r.t.Errorf("a gateway without a hub transmitted %d packets", len(transmissions))
	return nil
}

func (r testRadio) Receive(ctx context.Context, _ func([][]byte)) error { return r.receive(ctx) }

func TestRunStopsWhenRadioFails(t *testing.T) {
	failure := errors.New("unplugged")
	env := transporttest.NewCluster(t, 1, 1).NewEnvironment("gateway/0")
	if err := Run(t.Context(), env, Options{Radio: testRadio{t, func(context.Context) error { return failure }}}); !errors.Is(err, failure) {
		t.Errorf("error is %v, expected the radio's", err)
	}
}

func TestRunStopsCleanlyWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	env := transporttest.NewCluster(t, 1, 1).NewEnvironment("gateway/0")
	if err := Run(ctx, env, Options{Radio: testRadio{t, func(ctx context.Context) error { cancel(); return ctx.Err() }}}); err != nil {
		t.Error(err)
	}
}

func TestBeaconCarriesView(t *testing.T) {
	beacon := newBeacon(&control.View{Version: 9, Event: 2, ReportInterval: time.Second, Mode: radio.ModeSleep}, control.Evacuation{Version: 4, IsOn: true})
	if beacon.ControlVersion != 9 || beacon.Event != 2 || beacon.ReportInterval != time.Second ||
		beacon.Mode != radio.ModeSleep || beacon.EvacuationVersion != 4 || !beacon.IsEvacuating {
		t.Errorf("beacon is %+v", beacon)
	}
}

func TestProblemsNameFirstCause(t *testing.T) {
	feeds := []config.Name{"hub/0"}
	for expected, details := range map[string]Details{
		"clock":           {},
		"no hub":          {IsClockSynchronized: true},
		"radio has fewer": {IsClockSynchronized: true, Feeds: feeds, Status: transmit.Status{IsRadioTooSlow: true, IsTransmitting: true}},
		"radio is not":    {IsClockSynchronized: true, Feeds: feeds},
	} {
		if problems := details.getProblems(); len(problems) != 1 || !strings.HasPrefix(problems[0], expected) {
			t.Errorf("problems are %q, expected one that starts with %q", problems, expected)
		}
	}
	if problems := (Details{IsClockSynchronized: true, Feeds: feeds, Status: transmit.Status{IsTransmitting: true}}).getProblems(); problems != nil {
		t.Errorf("a working gateway has problems %q", problems)
	}
}
