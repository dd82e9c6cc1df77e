package e2e

import (
	"context"
	"slices"
	"syscall"
	"testing"

	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

// injectKill returns once the event's nodes have exited. Inject alone returns before the fault starts.
func injectKill(t *testing.T, cluster *simtest.Cluster, event scenario.Event) {
	t.Helper()
	nodes := cluster.GetClusterFile().Nodes
	event.Action = scenario.ActionKill
	fault, err := cluster.Inject(t.Context(), event)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		if fault.HasNode(node.Name) {
			waitForExit(t, node)
		}
	}
}

// killNode kills a node for good, and waits until the others can commit.
func killNode(t *testing.T, cluster *simtest.Cluster, name string) {
	t.Helper()
	injectKill(t, cluster, scenario.Event{Targets: scenario.Targets{scenario.Target(name)}, Disk: scenario.DiskKeep})
	simtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := cluster.API.GetPlayback(ctx)
		return err
	})
}

// pauseNodes returns once the nodes are stopped. The returned function continues them.
func pauseNodes(t *testing.T, cluster *simtest.Cluster, names ...string) (resume func()) {
	t.Helper()
	var processIDs []int
	resume = func() {
		for _, id := range processIDs {
			_ = syscall.Kill(id, syscall.SIGCONT) // The test may have killed the node since.
		}
	}
	for _, node := range cluster.GetClusterFile().Nodes {
		if slices.Contains(names, string(node.Name)) {
			if err := syscall.Kill(node.PID, syscall.SIGSTOP); err != nil {
				t.Fatal(err)
			}
			processIDs = append(processIDs, node.PID)
			waitForProcessState(t, node, "T")
		}
	}
	return resume
}
