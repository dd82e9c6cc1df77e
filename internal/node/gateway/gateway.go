package gateway

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/downlink/transmit"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// Options are the parts of a gateway that depend on its hardware.
type Options struct {
	Radio radio.Radio
	// Observer, unless it is nil, is told the outcome of every report that the radio receives.
	Observer forward.Observer
	// FeedTransport may be empty.
	FeedTransport feed.Transport
}

// Details is a gateway's part of the cluster's status.
type Details struct {
	transmit.Status
	// Feeds names the hubs that deliver frames in time.
	Feeds               []config.Name  `json:"feeds"`
	IsClockSynchronized bool           `json:"is_clock_synchronized"`
	ClockError          time.Duration  `json:"clock_error_ns"`
	Uplink              forward.Status `json:"uplink"`
}

// Run runs a gateway until ctx ends or its radio fails.
func Run(ctx context.Context, env *platform.Environment, options Options) error {
	endpoint, err := transport.Listen(env)
	if err != nil {
		return err
	}
	follower := control.NewFollower(env, endpoint)
	getHubs := func() []config.Member { return follower.GetView().Hubs }
	clock, err := venueclock.NewClient(env, getHubs)
	if err != nil {
		return err
	}
	transmitter := transmit.New(env, options.Radio, clock, func() radio.Beacon { return newBeacon(follower.GetView(), follower.Evacuation.Get()) })
	feeds := feed.NewClient(env, endpoint, getHubs, transmitter, options.FeedTransport)
	forwarder := forward.New(env, endpoint, follower, forward.Options{
		Observer:     options.Observer,
		GetVenueTime: func() radio.VenueTime { return clock.Read().Time },
	})
	getStatus := func() control.Status {
		reading := clock.Read()
		details := Details{transmitter.GetStatus(), feeds.GetHealthyHubs(), reading.IsSynchronized, reading.Error, forwarder.GetStatus()}
		return control.Status{Problems: details.getProblems(), Details: details}
	}

	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{endpoint.Serve, clock.Run, transmitter.Run, feeds.Run, forwarder.Run} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error { return follower.Run(ctx, getStatus) })
	group.Go(func() error {
		if err := options.Radio.Receive(ctx, forwarder.Add); err != nil && ctx.Err() == nil {
			return fmt.Errorf("receive from the radio: %w", err)
		}
		return nil
	})
	err = group.Wait()
	env.Logger.Info("gateway stopped", "downlink", transmitter.GetStatus().Counters)
	return err
}

// newBeacon returns the fields of a beacon that come from the hubs.
func newBeacon(view *control.View, evacuation control.Evacuation) radio.Beacon {
	return radio.Beacon{
		Event:             uint16(view.Event),
		ControlVersion:    uint32(view.Version),
		Mode:              view.Mode,
		ReportInterval:    view.ReportInterval,
		EvacuationVersion: evacuation.Version,
		IsEvacuating:      evacuation.IsOn,
	}
}

// getProblems returns the first cause for which the gateway does not transmit its planned tiles.
func (d Details) getProblems() []string {
	switch {
	case !d.IsClockSynchronized:
		return []string{"clock is not synchronised"}
	case len(d.Feeds) == 0:
		return []string{"no hub delivers frames in time"}
	case d.IsRadioTooSlow:
		return []string{"radio has fewer transmitters or a lower bit rate than the venue's radio model"}
	case !d.IsTransmitting:
		return []string{"radio is not transmitting frames"}
	}
	return nil
}
