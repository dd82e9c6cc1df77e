package core_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/consensus/logstore/memoryfs"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 48, "number of seeds of TestRandomFaults")
)

const (
	faultDuration   = 6 * time.Second
	recoveryTimeout = 30 * time.Second
)

// chaos injects overlapping faults, with at most maxLostCount nodes missing data at any time.
type chaos struct {
	*simulation
	maxLostCount int
	// voterCounts are the sizes of new target memberships. Without any, the membership is constant.
	voterCounts []int
	// loseData is replaceDisk unless a test restricts it.
	loseData func(n *simulatedNode, downtime time.Duration)
	// targets holds the membership that each group is moving to.
	targets []core.Membership
}

func newChaos(seed uint64) *chaos {
	c, nodeCount := &chaos{maxLostCount: 1}, 3
	membership := core.Membership{Voters: []core.NodeID{1, 2, 3}}
	switch seed % 4 {
	case 1:
		c.maxLostCount, nodeCount, membership.Voters = 2, 5, []core.NodeID{1, 2, 3, 4, 5}
	case 2:
		nodeCount, membership.Learners = 4, []core.NodeID{4}
	case 3:
		c.voterCounts, nodeCount = []int{3, 3, 4, 5}, 5
	}
	groupCount := 1 + int(seed/4%2)
	c.simulation, c.targets = newSimulation(seed, nodeCount, groupCount, membership), slices.Repeat([]core.Membership{membership}, groupCount)
	c.loseData = c.replaceDisk
	return c
}

// repeatAction runs action at random intervals around meanInterval, until the time end.
func (s *simulation) repeatAction(meanInterval, end time.Duration, action func()) {
	s.schedule(s.drawDuration(2*meanInterval), func() {
		if s.now < end {
			action()
			s.repeatAction(meanInterval, end, action)
		}
	})
}

func (c *chaos) drawGroup() core.GroupID { return core.GroupID(c.random.IntN(len(c.groups))) }

func (c *chaos) drawNode(group core.GroupID, leaderProbability float64) *simulatedNode {
	if leader := c.findLeader(group); leader != nil && c.drawBool(leaderProbability) {
		return leader
	}
	return drawValue(c.simulation, c.nodes[1:]...)
}

func (c *chaos) restartNode(n *simulatedNode, downtime time.Duration) {
	n.stopProcess(c.drawBool(0.5))
	c.schedule(downtime, n.startProcess)
}

// isRestored reports whether n has caught up in every group of which it is, or is becoming, a member.
func (c *chaos) isRestored(n *simulatedNode) bool {
	for id, history := range c.history {
		isMember := history.membership.HasMember(n.id) || c.targets[id].HasMember(n.id)
		if n.process == nil || len(n.process.machines) == 0 || isMember && !n.process.machines[id].status.IsCaughtUp {
			return false
		}
	}
	return true
}

func (c *chaos) replaceDisk(n *simulatedNode, downtime time.Duration) {
	lostCount := 0
	for _, peer := range c.nodes[1:] {
		if peer != n && peer.hasLostData && !c.isRestored(peer) {
			lostCount++
		}
	}
	if lostCount >= c.maxLostCount {
		return
	}
	c.restartNode(n, downtime)
	n.hasLostData = true
	c.counts["data losses"]++
	switch name := drawValue(c.simulation, "raft/log", "raft/snapshot-0"); {
	case c.drawBool(0.25) && len(n.disk.GetFile(name)) > 0:
		content := n.disk.GetFile(name)
		content[c.random.IntN(len(bytes.TrimRight(content, "\x00")))] ^= 1 << c.random.IntN(8)
		n.disk.SetFile(name, content)
	case c.drawBool(0.7) && len(n.backups) > 0:
		n.disk = drawValue(c.simulation, n.backups[len(n.backups)-1], drawValue(c.simulation, n.backups...)).CopyAfterPowerLoss(c.random)
	default:
		n.disk = memoryfs.New()
	}
}

func (c *chaos) injectFault() {
	group := c.drawGroup()
	n := c.drawNode(group, 0.3)
	duration := c.drawDuration(drawValue(c.simulation, 20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond))
	switch kind := c.random.IntN(24); {
	case kind < 2:
		c.restartNode(n, duration)
	case kind < 7:
		c.loseData(n, c.drawDuration(duration))
	case kind < 8:
		for _, peer := range c.nodes[1:] {
			c.restartNode(peer, c.drawDuration(duration))
		}
	case kind < 10:
		n.pausedUntil = c.now + duration
	case kind < 11:
		n.fullUntil = c.now + duration
	case kind < 13:
		n.syncTime = c.drawDuration(300 * time.Millisecond)
		c.schedule(duration, func() { n.syncTime = time.Millisecond })
	default:
		c.degradeLinks(n, duration)
	}
}

// degradeLinks blocks, or holds back, some or all links between a set of nodes and the others.
func (c *chaos) degradeLinks(n *simulatedNode, duration time.Duration) {
	side := drawValue(c.simulation, 1<<n.id, c.random.IntN(1<<len(c.nodes)))
	isHeld, share := c.drawBool(0.5), drawValue(c.simulation, 1, 1, 0.5)
	for from := range c.nodes {
		for to := range c.nodes {
			if l := &c.links[from][to]; side>>from&1 == side>>to&1 || !c.drawBool(share) {
				continue
			} else if isHeld {
				l.heldUntil = c.now + duration
			} else {
				l.blockedUntil = c.now + duration
			}
		}
	}
}

func (c *chaos) drawTarget() {
	var ids []core.NodeID
	for _, index := range c.random.Perm(len(c.nodes) - 1) {
		ids = append(ids, core.NodeID(index+1))
	}
	voterCount := drawValue(c.simulation, c.voterCounts...)
	learners := ids[voterCount:][:c.random.IntN(len(ids)-voterCount+1)]
	c.targets[c.drawGroup()] = core.Membership{Voters: slices.Sorted(slices.Values(ids[:voterCount])), Learners: slices.Sorted(slices.Values(learners)), Version: uint64(c.now)}
}

// announceTargets reaches each node with the given probability, so that some leaders have outdated targets.
func (c *chaos) announceTargets(probability float64) {
	for _, n := range c.nodes[1:] {
		if n.process != nil && c.drawBool(probability) {
			for id, target := range c.targets {
				n.process.core.SetTargetMembership(core.GroupID(id), target)
			}
		}
	}
}

func (c *chaos) hasReachedTargets() bool {
	c.announceTargets(1)
	for id, target := range c.targets {
		leader := c.findLeader(core.GroupID(id))
		if leader == nil {
			return false
		}
		state := leader.process.core.DescribeReplica(core.GroupID(id))
		actual := leader.process.machines[id].status.Membership
		if state.ChangeIndex != 0 || !slices.Equal(actual.Voters, target.Voters) || !slices.Equal(actual.Learners, target.Learners) {
			return false
		}
	}
	return true
}

func (c *chaos) runFaults() {
	s, end := c.simulation, c.now+faultDuration
	c.compactionSize = drawValue(s, 500, 5000, 1<<20)
	c.lossRate, c.duplicateRate, c.strayRate = drawValue(s, 0, 0.02, 0.15), drawValue(s, 0, 0.05, 0.2), drawValue(s, 0, 0.02, 0.15)
	lossAfterPromiseRate := drawValue(s, 0, 0.05, 0.3)
	c.onSent = func(n *simulatedNode, envelope core.Envelope) {
		if kind := envelope.Raft.GetType(); (kind == pb.MsgVoteResp || kind == pb.MsgVote || kind == pb.MsgAppResp && c.drawBool(0.05)) && c.drawBool(lossAfterPromiseRate) {
			c.loseData(n, time.Millisecond)
		}
	}
	c.repeatAction(drawValue[time.Duration](s, 60, 150, 400, 800)*time.Millisecond, end, c.injectFault)
	c.repeatAction(drawValue[time.Duration](s, 8, 40, 400)*time.Millisecond, end, func() {
		group := c.drawGroup()
		c.drawNode(group, 0.6).proposeValue(group, nil)
	})
	c.repeatAction(50*time.Millisecond, end, func() { c.drawNode(0, 0).readState(c.drawGroup(), nil) })
	c.repeatAction(100*time.Millisecond, end, func() {
		n := c.drawNode(0, 0)
		n.backups = append(n.backups, n.disk.CopyAfterPowerLoss(c.random))
	})
	if c.voterCounts != nil {
		c.repeatAction(700*time.Millisecond, end, c.drawTarget)
		c.repeatAction(core.TickInterval, end, func() { c.announceTargets(0.3) })
	}
	c.runFor(faultDuration)
	c.onSent, c.lossRate, c.duplicateRate, c.strayRate = nil, 0, 0, 0
}

// checkRecovery requires every group to reach its target, to commit, and to serve a read on every member.
func (c *chaos) checkRecovery() {
	c.runUntil("every group has its target membership", recoveryTimeout, c.hasReachedTargets)
	for id, target := range c.targets {
		c.waitForCommit(core.GroupID(id), recoveryTimeout)
		for _, member := range slices.Concat(target.Voters, target.Learners) {
			c.waitForRead(c.nodes[member], core.GroupID(id), recoveryTimeout)
		}
	}
}

// waitForSuccess starts an attempt every 10 ms until one calls its argument.
func (s *simulation) waitForSuccess(description string, timeout time.Duration, startAttempt func(onSuccess func())) time.Duration {
	isDone, nextAttempt := false, s.now
	return s.runUntil(description, timeout, func() bool {
		if !isDone && s.now >= nextAttempt {
			nextAttempt += 10 * time.Millisecond
			startAttempt(func() { isDone = true })
		}
		return isDone
	})
}

func (s *simulation) waitForCommit(group core.GroupID, timeout time.Duration) time.Duration {
	return s.waitForSuccess(fmt.Sprint("group ", group, " commits"), timeout, func(onSuccess func()) {
		if leader := s.findLeader(group); leader != nil {
			leader.proposeValue(group, onSuccess)
		}
	})
}

func (s *simulation) waitForRead(n *simulatedNode, group core.GroupID, timeout time.Duration) time.Duration {
	return s.waitForSuccess(fmt.Sprint("node ", n.id, " reads group ", group), timeout, func(onSuccess func()) { n.readState(group, onSuccess) })
}

// catchViolation turns a panic of the checks, the core or the library into an error.
func catchViolation(run func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%v\n%s", value, debug.Stack())
		}
	}()
	run()
	return nil
}

func runChaos(seed uint64) (*chaos, error) {
	c := newChaos(seed)
	return c, catchViolation(func() { c.runFaults(); c.checkRecovery() })
}

func TestRandomFaults(t *testing.T) { runSeeds(t, runChaos) }

// Nodes that started before and after the cluster grew have different scheduling delays.
func TestRandomFaultsWithSchedulingDelays(t *testing.T) {
	runSeeds(t, func(seed uint64) (*chaos, error) {
		c := newChaos(seed)
		for _, n := range c.nodes[1:] {
			n.schedulingDelay = drawValue(c.simulation, 0, 180*time.Millisecond, 180*time.Millisecond)
		}
		return c, catchViolation(func() { c.runFaults(); c.checkRecovery() })
	})
}

// runSeeds also requires that the seeds produce each of expectedEvents.
func runSeeds(t *testing.T, runSeed func(seed uint64) (*chaos, error), expectedEvents ...string) {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	counts, failures := map[string]int{}, map[string]int{}
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seedCount; seed += workerCount {
				c, err := runSeed(seed)
				mutex.Lock()
				for name, count := range c.counts {
					counts[name] += count
				}
				if err != nil {
					kind := strings.Fields(err.Error())[0]
					if failures[kind]++; failures[kind] == 1 {
						t.Errorf("replay with -seed %d -seeds 1: %v", seed, err)
					} else if failures[kind] <= 20 {
						t.Errorf("seed %d also fails with %q", seed, kind)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, failures %v, events %v", *seedCount, failures, counts)
	for _, name := range append(expectedEvents, "commits", "reads", "data losses", "snapshots received") {
		if *seedCount >= 40 && counts[name] == 0 {
			t.Errorf("no seed had any %s", name)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := runChaos(seed)
		second, _ := runChaos(seed)
		if first.sequence != second.sequence || !maps.Equal(first.counts, second.counts) || !slices.Equal(first.history[0].hashes, second.history[0].hashes) {
			t.Errorf("seed %d: runs differ, with counts %v and %v", seed, first.counts, second.counts)
		}
	}
}
