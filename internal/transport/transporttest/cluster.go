// Package transporttest builds node environments on loopback for tests.
package transporttest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

// Cluster holds the keys, addresses and directories of a test's nodes. It starts none of them.
type Cluster struct {
	config.Cluster
	Authority *config.Authority
	t         testing.TB
	directory string
	members   map[config.Name]config.Member
}

// NewCluster returns a cluster whose hubs and aggregators have permission to bootstrap.
func NewCluster(t testing.TB, hubCount, aggregatorCount int) *Cluster {
	t.Helper()
	authority, err := config.GenerateAuthority()
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Authority: authority, t: t, directory: t.TempDir(), members: map[config.Name]config.Member{}}
	createMembers := func(role config.Role, count int) (members []config.Member) {
		for index := range count {
			members = append(members, c.allocateMember(config.NewName(role, index)))
		}
		return members
	}
	c.Cluster = config.NewCluster(createMembers(config.RoleHub, hubCount), createMembers(config.RoleAggregator, aggregatorCount))
	for _, member := range c.members {
		c.writeNode(member, true)
	}
	return c
}

// allocateMember gives the node a random address in 127.0.0.0/8 to itself, so that
// no other socket takes its port while it is stopped.
func (c *Cluster) allocateMember(name config.Name) config.Member {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	member := config.Member{Name: name, Address: net.JoinHostPort(host, "7400")}
	if name.Role() == config.RoleHub {
		member.APIAddress = net.JoinHostPort(host, "7401")
	}
	c.members[name] = member
	return member
}

func (c *Cluster) writeNode(member config.Member, isBootstrap bool) {
	if err := c.Authority.WriteNode(filepath.Join(c.directory, member.Name.DirectoryName()), c.Cluster, member, isBootstrap); err != nil {
		c.t.Fatal(err)
	}
}

// GetMember returns the addresses of name. A name outside the initial membership is created on first use.
func (c *Cluster) GetMember(name config.Name) config.Member {
	if _, exists := c.members[name]; !exists {
		c.writeNode(c.allocateMember(name), false)
	}
	return c.members[name]
}

// NewEnvironment returns a new environment for name. Repeated calls share the data directory, as restarts do.
func (c *Cluster) NewEnvironment(name config.Name) *platform.Environment {
	c.t.Helper()
	node, err := config.Load(filepath.Join(c.directory, c.GetMember(name).Name.DirectoryName()))
	if err != nil {
		c.t.Fatal(err)
	}
	env, unlock, err := platform.NewEnvironment(node, slog.New(slog.NewTextHandler(c.t.Output(), nil)))
	if err == nil {
		err = unlock()
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return env
}

// StartEndpoint serves an endpoint for env until the returned function is called or the test ends.
func StartEndpoint(t testing.TB, env *platform.Environment) (*transport.Endpoint, func()) {
	t.Helper()
	endpoint, err := transport.Listen(env)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := endpoint.Serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop := func() { cancel(); <-done }
	t.Cleanup(stop)
	return endpoint, stop
}
