package consensus

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
)

const testTimeout = 60 * time.Second

// listMachine is the list of the applied entries. Entries contain no newline.
type listMachine struct {
	mutex   sync.Mutex
	content []byte
	t       testing.TB
	group   *Group
}

func (m *listMachine) ObserveStatus(status Status) {
	if published := m.group.GetStatus(); !reflect.DeepEqual(published, status) {
		m.t.Errorf("GetStatus returns %+v while the observer is given %+v", published, status)
	}
}

func (m *listMachine) Apply(_ uint64, data []byte) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.content = append(append(m.content, data...), '\n')
	return len(m.content)
}

func (m *listMachine) Snapshot() ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.content), nil
}

func (m *listMachine) Restore(data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.content = slices.Clip(data)
	return nil
}

type testNode struct {
	*Host
	stopNode func()
}

// testCluster runs hosts on real sockets and directories. Group N prefers aggregator N.
type testCluster struct {
	t          testing.TB
	ctx        context.Context
	nodes      *transporttest.Cluster
	voters     []config.Name
	groupCount int
	running    map[int]*testNode
	// configure, if not nil, is called before each start.
	configure func(index int, env *platform.Environment, options *Options)
}

func getName(index int) config.Name { return config.NewName(config.RoleAggregator, index) }

func newTestCluster(t testing.TB, voterCount, groupCount int) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, nodes: transporttest.NewCluster(t, 1, voterCount), groupCount: groupCount, running: map[int]*testNode{}}
	for index := range voterCount {
		c.voters = append(c.voters, getName(index))
	}
	return c
}

func (c *testCluster) startAll() *testCluster {
	for index := range c.voters {
		c.startNode(index)
	}
	return c
}

func (c *testCluster) startNode(index int) *testNode {
	c.t.Helper()
	env := c.nodes.NewEnvironment(getName(index))
	options := Options{NewStateMachine: func(group *Group) StateMachine { return &listMachine{t: c.t, group: group} }, CompactionSize: 4 << 10}
	for id := range c.groupCount {
		options.Groups = append(options.Groups, GroupOptions{ID: GroupID(id), Membership: Membership{Voters: c.voters}, PreferredLeader: c.voters[id%len(c.voters)]})
	}
	if c.configure != nil {
		c.configure(index, env, &options)
	}
	endpoint, stopEndpoint := transporttest.StartEndpoint(c.t, env)
	host, err := Open(env, endpoint, options)
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- host.Run(ctx) }()
	node := &testNode{host, sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("Run of node %d: %v", index, err)
		}
		stopEndpoint()
	})}
	c.t.Cleanup(node.stopNode)
	c.running[index] = node
	return node
}

// stopNode returns the node's data directory.
func (c *testCluster) stopNode(index int) string {
	node := c.running[index]
	node.stopNode()
	delete(c.running, index)
	return node.env.Config.DataDirectory
}

func (c *testCluster) waitUntil(description string, isReached func() bool) {
	c.t.Helper()
	for !isReached() {
		select {
		case <-c.ctx.Done():
			c.t.Fatalf("timeout while waiting until %s", description)
		case <-time.After(2 * time.Millisecond):
		}
	}
}

// callLeader repeats call on the leader of id until leadership no longer interferes.
func (c *testCluster) callLeader(id GroupID, call func(*Group) error) {
	c.t.Helper()
	c.waitUntil("a leader accepts the call", func() bool {
		for _, node := range c.running {
			if group := node.GetGroup(id); group != nil && group.GetStatus().IsLeader {
				err := call(group)
				if err != nil && !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrLeadershipLost) {
					c.t.Fatal(err)
				}
				return err == nil
			}
		}
		return false
	})
}

func (c *testCluster) commitEntry(id GroupID, entry string) {
	c.t.Helper()
	c.callLeader(id, func(group *Group) error {
		_, err := group.Propose(c.ctx, []byte(entry))
		return err
	})
}

// checkEntries reads group id on every running node. A retried proposal may appear several times in a row.
func (c *testCluster) checkEntries(id GroupID, expected []string) {
	c.t.Helper()
	for index, node := range c.running {
		group := node.GetGroup(id)
		if err := group.ReadBarrier(c.ctx); err != nil {
			c.t.Fatalf("read on node %d: %v", index, err)
		}
		content, _ := group.machine.Snapshot()
		var actual []string
		for line := range bytes.Lines(content) {
			actual = append(actual, string(line[:len(line)-1]))
		}
		if actual = slices.Compact(actual); !slices.Equal(actual, expected) {
			c.t.Fatalf("group %d on node %d has %d entries %.20q, expected %d entries %.20q", id, index, len(actual), actual, len(expected), expected)
		}
	}
}
