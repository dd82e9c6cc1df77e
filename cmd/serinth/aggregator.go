package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/node/aggregator"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// aggregatorTimerSlack is how late the kernel may end a sleep. After every fsync, the Go runtime's monitor
// thread polls at 20 µs intervals, which is a quarter of an aggregator's CPU time. See journal/ingest-cost.md.
const aggregatorTimerSlack = time.Millisecond

func init() {
	registerCommand(newAggregatorCommand)
	if len(os.Args) > 1 && os.Args[1] == string(config.RoleAggregator) {
		if err := setTimerSlack(aggregatorTimerSlack); err != nil {
			slog.Warn("cannot raise the timer slack; the aggregator will use more CPU time", "error", err)
		}
	}
}

func newAggregatorCommand() *cobra.Command {
	return newNodeCommand(config.RoleAggregator, "Run an aggregator: deduplication and totals", func(ctx context.Context, env *platform.Environment, _ *world.World) error {
		// One thread handles about two million copies a second, and a second one adds a quarter to the cost of each.
		// The aggregator adds threads when many gateways connect.
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(1)
		}
		// The heap is mostly large arrays without pointers, so collecting twice as often costs little.
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(50)
		}
		return runAggregator(ctx, env)
	})
}

// runAggregator is replaced in a build with the tag leaderless.
var runAggregator = aggregator.Run

// setTimerSlack restarts the program in the same process, because a thread can only inherit its slack, and the
// runtime has started its own already. It must run in init: only the main thread keeps the parent-death signal.
func setTimerSlack(slack time.Duration) error {
	if current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(current) >= slack {
		return err
	}
	executable, err := os.Executable()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	}
	if err != nil {
		return err
	}
	// The kernel ignores the request under a real-time policy, and restarting would then never end.
	if current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(current) < slack {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}
