package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/check"
	"github.com/serinth-live/serinth/internal/sim/demo"
)

func init() { registerCommand(newDemoCommand) }

type demoFlags struct {
	*simFlags
	scenarioPath, listenAddress string
}

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo [--scenario FILE] [--dir DIR]",
		Short: "Run a simulated show with its console until interrupted",
		Long: `Run a simulated show with its console until interrupted.

Without --scenario, a looping show plays at the arena, which is reduced on fewer than four cores.
Without --dir, the cluster's files are temporary.`,
		Args: cobra.NoArgs,
	}
	f := demoFlags{simFlags: addSimFlags(cmd)}
	cmd.Flags().StringVar(&f.scenarioPath, "scenario", "", "scenario whose venue, cues and events to play")
	cmd.Flags().StringVar(&f.listenAddress, "listen", "127.0.0.1:0", "loopback host:port of the console; port 0 picks a free one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.runDemo(cmd); cmd.Context().Err() == nil {
			return err
		}
		return nil // An interrupt is the normal end.
	}
	return cmd
}

func (f *demoFlags) selectScenario(cmd *cobra.Command) (err error) {
	if f.scenarioPath != "" {
		return f.loadScenario(f.scenarioPath)
	}
	coreCount := runtime.GOMAXPROCS(0)
	s, isReduced := demo.NewScenario(coreCount)
	if isReduced {
		cmd.PrintErrf("The arena needs 4 cores and this machine has %d, so the crowd is reduced to %d bands and %d gateways.\n", coreCount, s.Venue.BandCount, s.Venue.GatewayCount)
	}
	f.options.Scenario = s
	f.options.Venue, err = s.BuildVenue()
	return err
}

func (f *demoFlags) runDemo(cmd *cobra.Command) (err error) {
	if err := f.selectScenario(cmd); err != nil {
		return err
	}
	if !config.IsLoopback(f.listenAddress) {
		return exitError{exitCodeBadInput, fmt.Errorf("--listen is %q, expected a loopback host:port, because the demo serves plain HTTP", f.listenAddress)}
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return exitError{exitCodeBadInput, err}
	}
	defer listener.Close()
	if f.options.Directory == "" {
		if f.options.Directory, err = os.MkdirTemp("", "serinth-demo-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(f.options.Directory)) }()
	}
	f.options.IsDemo = true
	machine, err := f.startMachine(cmd)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()

	group, ctx := errgroup.WithContext(machine.Context())
	group.Go(func() error { return demo.Serve(ctx, listener, machine) })
	group.Go(func() error {
		if f.scenarioPath != "" {
			return check.FireCues(ctx, machine.World)
		}
		return demo.StartLoopingShow(ctx, machine.API)
	})
	fmt.Fprintf(cmd.OutOrStdout(), "Console: http://%s/#token=%s\n", listener.Addr(), machine.World.APIToken)
	cmd.PrintErrf("From another terminal: serinth cluster status --dir %s\nPress Ctrl-C to stop.\n", f.options.Directory)
	return cmp.Or(group.Wait(), context.Cause(machine.Context()))
}
