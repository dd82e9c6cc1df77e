// Stall runs a benchmark, and pauses its aggregators at random as a busy hypervisor would:
//
//	stall [-pin] 0.5,0.3,0.1 serinth bench failover
//
// Aggregator N is paused for share N of the time, and the list repeats. Only children of the command are signalled.
// It is a process of its own, so that the benchmark's load cannot lengthen a pause.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/serinth-live/serinth/internal/async"
)

const (
	// Pauses are exponentially distributed, and end at the longest that a run on shared virtual machines has recorded.
	meanPause = 15 * time.Millisecond
	maxPause  = 100 * time.Millisecond
	// setupTime lets the benchmark connect its gateways first.
	setupTime    = 4 * time.Second
	scanInterval = 500 * time.Millisecond
)

var aggregatorPattern = regexp.MustCompile(`aggregator-(\d+)`)

func main() {
	isPinned := flag.Bool("pin", false, "confine aggregator N to core N, and the command to the cores after the last aggregator's")
	flag.Parse()
	if err := runCommand(flag.Args(), *isPinned); err != nil {
		fmt.Fprintln(os.Stderr, "stall:", err)
		os.Exit(1)
	}
}

func parseShares(list string) (shares []float64, err error) {
	for text := range strings.SplitSeq(list, ",") {
		share, err := strconv.ParseFloat(text, 64)
		if isInRange := share >= 0 && share < 1; err != nil || !isInRange {
			return nil, fmt.Errorf("share is %q, expected at least 0 and less than 1", text)
		}
		shares = append(shares, share)
	}
	return shares, nil
}

func runCommand(arguments []string, isPinned bool) error {
	if len(arguments) < 2 {
		return errors.New("usage: stall [-pin] SHARE[,SHARE...] COMMAND [ARGUMENT...]")
	}
	shares, err := parseShares(arguments[0])
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(context.Background(), arguments[1], arguments[2:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go watchAggregators(ctx, cmd.Process.Pid, shares, isPinned)
	return cmd.Wait()
}

// watchAggregators also finds the aggregators that the benchmark restarts.
func watchAggregators(ctx context.Context, parentID int, shares []float64, isPinned bool) {
	isKnown, aggregatorCount := map[int]bool{}, 0
	for delay := setupTime; async.Sleep(ctx, delay) == nil; delay = scanInterval {
		for processID, index := range findAggregators(parentID) {
			if aggregatorCount = max(aggregatorCount, index+1); isPinned {
				pinProcess(processID, index, index+1)
			}
			if !isKnown[processID] {
				isKnown[processID] = true
				go pauseRepeatedly(processID, shares[index%len(shares)])
			}
		}
		if isPinned {
			pinProcess(parentID, aggregatorCount, runtime.NumCPU())
		}
	}
}

// findAggregators returns aggregator indexes by process ID. It skips a process that exits while it is read.
func findAggregators(parentID int) map[int]int {
	indexes := map[int]int{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parentID {
			command, _ := process.CmdLine()
			if match := aggregatorPattern.FindStringSubmatch(strings.Join(command, " ")); match != nil {
				indexes[process.PID], _ = strconv.Atoi(match[1])
			}
		}
	}
	return indexes
}

// pinProcess confines every thread to the cores from firstCore up to endCore.
func pinProcess(processID, firstCore, endCore int) {
	var cores unix.CPUSet
	for core := firstCore; core < endCore; core++ {
		cores.Set(core)
	}
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, &cores); err != nil && !errors.Is(err, unix.ESRCH) {
			fmt.Fprintf(os.Stderr, "stall: pin thread %d to cores %d to %d: %v\n", thread.PID, firstCore, endCore-1, err)
		}
	}
}

// pauseRepeatedly returns when the process has exited. Its handle is a pidfd, so it never signals a reused ID.
func pauseRepeatedly(processID int, share float64) {
	process, err := os.FindProcess(processID)
	for share > 0 && err == nil {
		err = process.Signal(syscall.SIGSTOP)
		time.Sleep(min(time.Duration(rand.ExpFloat64()*float64(meanPause)), maxPause))
		err = errors.Join(err, process.Signal(syscall.SIGCONT))
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(meanPause) * (1 - share) / share))
	}
}
