package supervisor

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/world"
)

// roleSupervisor labels the supervisor's own usage, which includes the observer's.
const roleSupervisor config.Role = "supervisor"

// memorySampleInterval limits how much of a killed process's peak memory can be missed.
const memorySampleInterval = int64(time.Second)

// usage is the operating system's account of the show, by role.
type usage struct {
	// cpuSeconds sums the role's processes, and maxRSSMiB is the peak of the largest one.
	cpuSeconds, maxRSSMiB map[config.Role]float64
}

// measureUsage returns when the show ends.
func (m *Machine) measureUsage(ctx context.Context) (usage, error) {
	w := m.World
	if err := w.WaitForPhase(ctx, world.PhaseShow); err != nil {
		return usage{}, err
	}
	result := usage{map[config.Role]float64{}, map[config.Role]float64{}}
	m.visitProcesses(func(role config.Role, pid int, endedCPU time.Duration) {
		result.cpuSeconds[role] -= endedCPU.Seconds() + readCPUSeconds(pid)
		// This resets the peak. If it fails, the peak includes the setup, which errs upwards.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0)
	})
	for showEnd, isOver := w.GetState().ShowEnd, false; !isOver; isOver = w.Now() >= showEnd {
		if err := w.WaitUntil(ctx, min(showEnd, w.Now()+memorySampleInterval)); err != nil {
			return usage{}, err
		}
		m.visitProcesses(func(role config.Role, pid int, _ time.Duration) {
			result.maxRSSMiB[role] = max(result.maxRSSMiB[role], readPeakRSSMiB(pid))
		})
	}
	m.visitProcesses(func(role config.Role, pid int, endedCPU time.Duration) {
		result.cpuSeconds[role] += endedCPU.Seconds() + readCPUSeconds(pid)
	})
	return result, nil
}

// visitProcesses calls visit for the supervisor and each node, with a pid of 0 for a node that is not running.
func (m *Machine) visitProcesses(visit func(role config.Role, pid int, endedCPU time.Duration)) {
	visit(roleSupervisor, os.Getpid(), 0)
	for _, n := range m.nodes {
		n.process.mutex.Lock()
		pid := 0
		if n.process.isRunning {
			pid = n.process.latest.Process.Pid
		}
		visit(n.Name.Role(), pid, n.process.endedCPU)
		n.process.mutex.Unlock()
	}
}

// readCPUSeconds returns 0 for a process that does not exist.
func readCPUSeconds(pid int) float64 {
	if proc, err := procfs.NewProc(pid); err == nil {
		if stat, err := proc.Stat(); err == nil {
			return stat.CPUTime()
		}
	}
	return 0
}

// readPeakRSSMiB returns 0 for a process that does not exist.
func readPeakRSSMiB(pid int) float64 {
	if proc, err := procfs.NewProc(pid); err == nil {
		if status, err := proc.NewStatus(); err == nil {
			return float64(status.VmHWM) / (1 << 20)
		}
	}
	return 0
}
