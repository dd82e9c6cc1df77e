package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/bench"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Measure capacity on this machine"}
	cmd.AddCommand(newBenchIngestCommand())
	return cmd
}

func newBenchIngestCommand() *cobra.Command {
	var options bench.Options
	var parentDirectory string
	var pprofPort int
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "ingest",
		Short: "Load three aggregator processes from 40 gateways and verify their totals",
		Long: "Load three aggregator processes from 40 gateways and verify their totals.\n\n" +
			"Each report arrives in ten copies, and 1% of the bands are ten times busier than the rest.\n" +
			"Without --rate, each gateway keeps one batch of about 2,000 copies in flight.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return exitError{exitCodeBadInput, err}
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			if options.Directory, err = os.MkdirTemp(parentDirectory, "serinth-bench-"); err != nil {
				return err
			}
			options.GetCommand = func(index int, directory string) []string {
				command := []string{executable, "aggregator", "--config", directory, "--log-level", "warn"}
				if pprofPort != 0 {
					command = append(command, "--pprof", fmt.Sprintf("127.0.0.1:%d", pprofPort+index))
				}
				return command
			}
			result, err := bench.RunIngest(cmd.Context(), options)
			if err := errors.Join(err, os.RemoveAll(options.Directory)); err != nil {
				return err
			}
			return printBenchResult(cmd, result, asJSON)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.BandCount, "bands", 62_000, "number of bands")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "duration of the load")
	flags.IntVar(&options.Rate, "rate", 0, "offered copies a second, batched as in a show (default: saturate)")
	flags.DurationVar(&options.FlushInterval, "flush-interval", 0, "gateways' flush interval with --rate (default: as in a show)")
	flags.StringVar(&parentDirectory, "dir", "", "directory for the aggregators' temporary data (default: the system's temporary directory)")
	flags.IntVar(&pprofPort, "pprof-port", 0, "serve aggregator N's profiles on this loopback port plus N")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func printBenchResult(cmd *cobra.Command, result bench.Result, asJSON bool) error {
	if !asJSON {
		fmt.Fprintf(cmd.OutOrStdout(), "copies per second      %d\ncopies per CPU-second  %d\nserver cores           %.3f\n"+
			"acknowledgement        %.1f ms median, %.1f ms at p99\nlargest server         %d MiB\nexact                  %t\n",
			result.CopiesPerSecond, result.CopiesPerCPUSecond, result.ServerCores, result.LatencyP50Ms, result.LatencyP99Ms, result.MaxRSSMiB, result.Exact)
	} else if err := printJSON(cmd, result); err != nil {
		return err
	}
	if !result.Exact {
		return fmt.Errorf("%d copies were not acknowledged, and %d bands or sums differ from the ledger", result.Unacknowledged, result.Mismatches)
	}
	return nil
}
