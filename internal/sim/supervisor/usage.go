package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	// roleSupervisor labels the supervisor's own usage, which includes the observer's.
	roleSupervisor config.Role = "supervisor"
	// resourcesFileName is the history of a machine's usage, in its result directory.
	resourcesFileName = "resources.csv"

	// sampleInterval limits how much of a killed process's peak memory can be missed.
	sampleInterval = int64(time.Second)
	// maxHistoryLength bounds the samples in the history, whatever the show's duration.
	maxHistoryLength = 120
	bytesPerMiB      = 1 << 20
)

// usage is the operating system's account of the show, by role.
type usage struct {
	// cpuSeconds sums the role's processes, and maxRSSMiB is the peak of the largest one.
	cpuSeconds, maxRSSMiB map[config.Role]float64
	// history is the content of resourcesFileName.
	history bytes.Buffer
}

// roleSample holds a role's total processor time, and the memory of its largest process.
type roleSample struct {
	cpuSeconds, rssMiB, peakRSSMiB float64
}

// measureUsage returns when the show ends.
func (m *Machine) measureUsage(ctx context.Context) (*usage, error) {
	w := m.World
	if err := w.WaitForPhase(ctx, world.PhaseShow); err != nil {
		return nil, err
	}
	m.visitProcesses(func(_ config.Role, pid int, _ time.Duration) {
		// This resets the peak. If it fails, the peak includes the setup, which errs upwards.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0)
	})
	result := &usage{cpuSeconds: map[config.Role]float64{}, maxRSSMiB: map[config.Role]float64{}}
	result.history.WriteString("second,role,cpu_seconds,rss_mib,disk_mib\n")
	schedule, first := w.GetState().Schedule, m.sampleRoles()
	historyInterval := (schedule.ShowEnd - schedule.ShowStart) / maxHistoryLength
	for now, nextHistory := w.Now(), schedule.ShowStart; now < schedule.ShowEnd; {
		if err := w.WaitUntil(ctx, min(schedule.ShowEnd, now+sampleInterval)); err != nil {
			return nil, err
		}
		now = w.Now()
		samples := m.sampleRoles()
		for role, sample := range samples {
			result.cpuSeconds[role] = sample.cpuSeconds - first[role].cpuSeconds
			result.maxRSSMiB[role] = max(result.maxRSSMiB[role], sample.peakRSSMiB)
		}
		if now >= nextHistory {
			nextHistory = now + historyInterval
			for _, role := range slices.Sorted(maps.Keys(samples)) {
				fmt.Fprintf(&result.history, "%d,%s,%.2f,%.1f,%.1f\n",
					(now-schedule.ShowStart)/int64(time.Second), role, result.cpuSeconds[role], samples[role].rssMiB, m.measureDiskMiB(role))
			}
		}
	}
	return result, nil
}

// sampleRoles skips the figures of a process that ends while it is read.
func (m *Machine) sampleRoles() map[config.Role]roleSample {
	samples := map[config.Role]roleSample{}
	m.visitProcesses(func(role config.Role, pid int, endedCPU time.Duration) {
		sample := samples[role]
		sample.cpuSeconds += endedCPU.Seconds()
		if proc, err := procfs.NewProc(pid); err == nil {
			if stat, err := proc.Stat(); err == nil {
				sample.cpuSeconds += stat.CPUTime()
			}
			if status, err := proc.NewStatus(); err == nil {
				sample.rssMiB = max(sample.rssMiB, float64(status.VmRSS)/bytesPerMiB)
				sample.peakRSSMiB = max(sample.peakRSSMiB, float64(status.VmHWM)/bytesPerMiB)
			}
		}
		samples[role] = sample
	})
	return samples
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

// measureDiskMiB returns the size of the role's largest data directory.
func (m *Machine) measureDiskMiB(role config.Role) float64 {
	var largest int64
	for _, n := range m.nodes {
		if n.Name.Role() != role {
			continue
		}
		var size int64
		// The node removes files meanwhile, so the walk ignores every error.
		_ = filepath.WalkDir(n.getDataDirectory(), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					size += info.Size()
				}
			}
			return nil
		})
		largest = max(largest, size)
	}
	return float64(largest) / bytesPerMiB
}
