package main

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/node/gateway"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/radiolink"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// gatewayGCPercent trades a few collections a second of a 4 MiB heap for 3 MiB of memory.
const gatewayGCPercent = 35

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	var hasNoRadio bool
	var feedTransport string
	cmd := newNodeCommand(config.RoleGateway, "Run a radio gateway", func(ctx context.Context, env *platform.Environment, w *world.World) error {
		if hasNoRadio == (w != nil) {
			return exitError{exitCodeBadInput, errors.New("this build has no driver for radio hardware; give either --sim or --no-radio")}
		}
		if w != nil {
			feedTransport = cmp.Or(feedTransport, string(w.Scenario.Cluster.FeedTransport))
		}
		if err := feed.Transport(feedTransport).Validate(); err != nil {
			return exitError{exitCodeBadInput, err}
		}
		// A gateway's work comes in short bursts. A second thread would only be woken to find nothing to do.
		runtime.GOMAXPROCS(1)
		debug.SetGCPercent(gatewayGCPercent)
		link, err := radiolink.NewRadio(getRadioOptions(env, w))
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return link.Run(ctx) })
		group.Go(func() error {
			return gateway.Run(ctx, env, gateway.Options{Radio: link, Observer: link, FeedTransport: feed.Transport(feedTransport)})
		})
		return group.Wait()
	})
	cmd.Flags().BoolVar(&hasNoRadio, "no-radio", false, "run everything but the radio, to test the wired network: nothing is transmitted or heard")
	cmd.Flags().StringVar(&feedTransport, "feed-transport", "", "stream (the default), or datagrams for a backhaul that loses over 5% of its packets")
	return cmd
}

// getRadioOptions describes the simulated radio. Without a world, no crowd is in its range.
func getRadioOptions(env *platform.Environment, w *world.World) radiolink.Options {
	options := radiolink.Options{
		GatewayIndex: env.Config.Name.Index(),
		Key:          radio.Key(env.Config.Secrets.BroadcastKey),
		Clock:        env.Clock,
		DownlinkKbps: venue.DefaultRadioModel.DownlinkKbps,
		Logger:       env.Logger,
	}
	if w == nil {
		env.Logger.Warn("running without a radio: no band is reached")
		return options
	}
	options.DownlinkKbps, options.UplinkChannels = w.Scenario.Radio.DownlinkKbps, w.Scenario.Radio.UplinkChannels
	for _, crowd := range w.FindCrowds(options.GatewayIndex) {
		options.CrowdAddresses = append(options.CrowdAddresses, crowd.Address)
	}
	return options
}
