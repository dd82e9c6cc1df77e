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
	cmd.AddCommand(newBenchIngestCommand(), newBenchFailoverCommand())
	return cmd
}

// benchResult is the part that the results of all benchmarks share.
type benchResult interface{ Err() error }

// configureBenchCommand adds the shared flags to cmd, with defaults from options, and makes it call measure.
// measure returns the result and its text form.
func configureBenchCommand(cmd *cobra.Command, options *bench.Options, measure func() (benchResult, string, error)) *cobra.Command {
	var parentDirectory, logLevel string
	var pprofPort int
	var asJSON bool
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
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
			command := []string{executable, "aggregator", "--config", directory, "--log-level", logLevel}
			if pprofPort != 0 {
				command = append(command, "--pprof", fmt.Sprintf("127.0.0.1:%d", pprofPort+index))
			}
			return command
		}
		result, text, err := measure()
		if err := errors.Join(err, os.RemoveAll(options.Directory)); err != nil {
			return err
		}
		if !asJSON {
			fmt.Fprint(cmd.OutOrStdout(), text)
		} else if err := printJSON(cmd, result); err != nil {
			return err
		}
		return result.Err()
	}
	flags := cmd.Flags()
	flags.IntVar(&options.AggregatorCount, "aggregators", options.AggregatorCount, "number of aggregator processes")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.IntVar(&options.BandCount, "bands", options.BandCount, "number of bands")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "duration of the load")
	flags.DurationVar(&options.FlushInterval, "flush-interval", 0, "gateways' flush interval with --rate (default: as in a show)")
	flags.BoolVar(&options.IsFlushSimultaneous, "simultaneous-flushes", false, "make all gateways flush at once, instead of in groups as in a show")
	flags.StringVar(&parentDirectory, "dir", "", "directory for the aggregators' temporary data (default: the system's temporary directory)")
	flags.StringVar(&logLevel, "aggregator-log-level", "warn", "the aggregators' --log-level; info shows each election")
	flags.IntVar(&pprofPort, "pprof-port", 0, "serve aggregator N's profiles on this loopback port plus N")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func newBenchIngestCommand() *cobra.Command {
	options := bench.Options{AggregatorCount: 3, GatewayCount: 40, BandCount: 62_000, Duration: 10 * time.Second}
	cmd := &cobra.Command{
		Use:   "ingest",
		Short: "Measure the throughput and CPU time of aggregator processes, and verify their totals",
		Long: "Measure the throughput and CPU time of aggregator processes, and verify their totals.\n\n" +
			"Each report arrives in ten copies, and 1% of the bands are ten times busier than the rest.\n" +
			"Without --rate, each gateway keeps one batch of about 2,000 copies in flight.",
	}
	cmd.Flags().IntVar(&options.Rate, "rate", 0, "offered copies a second, batched as in a show (default: saturate)")
	return configureBenchCommand(cmd, &options, func() (benchResult, string, error) {
		result, err := bench.RunIngest(cmd.Context(), options)
		return result, fmt.Sprintf("copies per second      %d\ncopies per CPU-second  %d\nserver cores           %.3f\n"+
			"acknowledgement        %.1f ms median, %.1f ms at p99\nlargest server         %d MiB\nexact                  %t\n",
			result.CopiesPerSecond, result.CopiesPerCPUSecond, result.ServerCores, result.LatencyP50Ms, result.LatencyP99Ms, result.MaxRSSMiB, result.Exact), err
	})
}

func newBenchFailoverCommand() *cobra.Command {
	options := bench.Options{AggregatorCount: 3, GatewayCount: 40, BandCount: 62_000, Duration: 30 * time.Second}
	var killCount int
	cmd := &cobra.Command{
		Use:   "failover",
		Short: "Measure the totals' lag while aggregator processes are killed under load, and verify the totals",
		Long: "Measure the totals' lag while aggregator processes are killed under load, and verify the totals.\n\n" +
			"The load is that of bench ingest, and one hub for each aggregator reads the totals every 100 ms.\n" +
			"Each killed aggregator returns with an empty disk before the next kill.",
	}
	cmd.Flags().IntVar(&options.Rate, "rate", 800_000, "offered copies a second")
	cmd.Flags().IntVar(&killCount, "kills", 3, "number of kills, spread evenly over the duration")
	return configureBenchCommand(cmd, &options, func() (benchResult, string, error) {
		if maxKillCount := int(options.Duration / time.Second); killCount < 0 || killCount > maxKillCount {
			return nil, "", exitError{exitCodeBadInput, fmt.Errorf("--kills is %d, expected 0 to %d: at most one for each second of --duration", killCount, maxKillCount)}
		} else if options.Rate == 0 {
			return nil, "", exitError{exitCodeBadInput, fmt.Errorf("--rate is 0, expected 1 to %d", bench.MaxRate)}
		}
		result, err := bench.RunFailover(cmd.Context(), options, killCount)
		return result, fmt.Sprintf("lag            %d ms median, %d ms at p99, %d ms at worst\nkills          %d\nRaft terms     %d\nresent copies  %d\n"+
			"totals read    %d ms at worst\nload delayed   %d ms at worst\nexact          %t\n",
			result.LagP50Ms, result.LagP99Ms, result.LagMaxMs, result.Kills, result.Terms, result.Resent, result.TotalsReadMaxMs, result.GeneratorDelayMaxMs, result.Exact), err
	})
}
