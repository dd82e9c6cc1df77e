package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/subprocess"
	"github.com/serinth-live/serinth/internal/transport"
)

// process is one run of an aggregator.
type process struct {
	id int
	// kill sends SIGKILL and waits for the exit. It may be repeated.
	kill func()
}

// cluster is the aggregator processes. The benchmark's own process plays the gateways and reads as the hub.
type cluster struct {
	config.Cluster
	authority *config.Authority
	options   Options
	// fail receives the unexpected exit of an aggregator.
	fail context.CancelCauseFunc
	// hubListener holds the hub's address, which the aggregators dial for a view that they do not need. It accepts nothing.
	hubListener net.Listener
	running     []process // By aggregator index.
}

// start starts the aggregators, which run until ctx ends. One that exits earlier is reported to fail.
// The caller calls stop, also after an error.
func (c *cluster) start(ctx context.Context, fail context.CancelCauseFunc, options Options) (err error) {
	c.options, c.fail = options, fail
	if c.authority, err = config.GenerateAuthority(); err != nil {
		return err
	}
	// On a loopback address of its own, no other socket takes a port between its choice and its use.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	if c.hubListener, err = net.Listen("tcp", net.JoinHostPort(host, "0")); err != nil {
		return err
	}
	aggregators, err := allocateAggregators(host, options.AggregatorCount)
	if err != nil {
		return err
	}
	c.Cluster = config.NewCluster([]config.Member{{Name: config.NewName(config.RoleHub, 0), Address: c.hubListener.Addr().String()}}, aggregators)
	c.running = make([]process, len(aggregators))
	for _, member := range aggregators {
		if err := c.startAggregator(ctx, member, true); err != nil {
			return err
		}
	}
	return nil
}

// startAggregator starts member with an empty disk.
func (c *cluster) startAggregator(ctx context.Context, member config.Member, isBootstrap bool) error {
	directory := filepath.Join(c.options.Directory, member.Name.DirectoryName())
	if err := errors.Join(os.RemoveAll(directory), c.authority.WriteNode(directory, c.Cluster, member, isBootstrap)); err != nil {
		return err
	}
	ctx, kill := context.WithCancel(ctx)
	command, exited := c.options.GetCommand(member.Name.Index(), directory), make(chan struct{})
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	err := subprocess.Start(cmd, nil, func() {
		defer close(exited)
		if ctx.Err() == nil {
			c.fail(fmt.Errorf("%s has exited: %v", member.Name, cmd.ProcessState))
		}
	})
	if err != nil {
		kill()
		return fmt.Errorf("start %s: %w", member.Name, err)
	}
	c.running[member.Name.Index()] = process{id: cmd.Process.Pid, kill: func() { kill(); <-exited }}
	return nil
}

func allocateAggregators(host string, aggregatorCount int) (members []config.Member, err error) {
	for index := range aggregatorCount {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		members = append(members, config.Member{Name: config.NewName(config.RoleAggregator, index), Address: listener.Addr().String()})
	}
	return members, nil
}

func (c *cluster) stop() {
	for _, running := range c.running {
		if running.kill != nil {
			running.kill()
		}
	}
	if c.hubListener != nil {
		c.hubListener.Close()
	}
}

// createClient returns the environment of a node in this process, and an endpoint that only dials.
func (c *cluster) createClient(name config.Name) (*platform.Environment, *transport.Endpoint, error) {
	node, err := c.authority.NewNode(c.Cluster, config.Member{Name: name})
	if err != nil {
		return nil, nil, err
	}
	env := &platform.Environment{
		Config: node, Clock: platform.SystemClock{}, FS: platform.DirectoryFS(c.options.Directory), Network: platform.SystemNetwork{},
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
	endpoint, err := transport.Listen(env)
	return env, endpoint, err
}

// usage is what the aggregators have used since they started.
type usage struct {
	cpuTime time.Duration
	// maxResidentSize is the peak of the largest process, in bytes.
	maxResidentSize uint64
}

func (c *cluster) readUsage() (total usage, err error) {
	for _, running := range c.running {
		process, err := procfs.NewProc(running.id)
		if err != nil {
			return total, err
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if err := errors.Join(statErr, statusErr); err != nil {
			return total, fmt.Errorf("read usage of process %d: %w", running.id, err)
		}
		total.cpuTime += time.Duration(stat.CPUTime() * float64(time.Second))
		total.maxResidentSize = max(total.maxResidentSize, status.VmHWM)
	}
	return total, nil
}
