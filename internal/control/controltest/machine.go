// Package controltest runs a control machine over an in-memory log, for tests of sections and their users.
package controltest

import (
	"context"
	"sync"
	"testing"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
)

// Log is a [control.Log] that applies each entry at once to all of its machines.
type Log struct {
	mutex     sync.Mutex
	lastIndex uint64
	machines  []*control.Machine
}

// NewMachine returns a replica of l that regards the cluster's first hub as the leader.
// Add every replica before the first proposal.
func (l *Log) NewMachine(env *platform.Environment, endpoint *transport.Endpoint) *control.Machine {
	machine := control.NewMachine(env, endpoint)
	machine.SetLog(l)
	machine.SetLeader(env.Config.Cluster.Hubs[0].Name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.machines = append(l.machines, machine)
	return machine
}

// Propose implements [control.Log].
func (l *Log) Propose(_ context.Context, data []byte) (any, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastIndex++
	for _, machine := range l.machines {
		machine.Apply(l.lastIndex, data)
	}
	return nil, nil
}

// ReadBarrier implements [control.Log].
func (l *Log) ReadBarrier(ctx context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return ctx.Err()
}

// IsCaughtUp implements [control.Log].
func (l *Log) IsCaughtUp() bool { return true }

// NewMachine returns the leading machine of a cluster of one hub. Its endpoint does not listen.
// Commands work at once. To load venues, call [Start] after registering all sections.
func NewMachine(t testing.TB) *control.Machine {
	t.Helper()
	env := transporttest.NewCluster(t, 1, 1).NewEnvironment("hub/0")
	env.Config.ListenAddress = ""
	endpoint, err := transport.Listen(env)
	if err != nil {
		t.Fatal(err)
	}
	return new(Log).NewMachine(env, endpoint)
}

// Start runs machine until the test ends.
func Start(t testing.TB, machine *control.Machine) {
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	ctx := t.Context()
	worker.Go(func() {
		if err := machine.Run(ctx); err != nil {
			t.Error(err)
		}
	})
}
