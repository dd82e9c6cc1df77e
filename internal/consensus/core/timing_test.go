package core_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

var trialCount = flag.Uint64("trials", 4, "number of seeds for each case of the timing tests")

// startSteadyCluster returns three voters whose groups are led by their preferred leaders.
func startSteadyCluster(seed uint64, groupCount int) *simulation {
	s := newSimulation(seed, 3, groupCount, core.Membership{Voters: []core.NodeID{1, 2, 3}})
	s.runUntil("the preferred leaders lead", 5*time.Second, s.hasPreferredLeaders)
	s.runFor(500*time.Millisecond + s.drawDuration(100*time.Millisecond))
	return s
}

func (s *simulation) hasPreferredLeaders() bool {
	return !slices.ContainsFunc(s.groups, func(group core.GroupConfig) bool { return s.findLeader(group.ID) != s.nodes[group.PreferredLeader] })
}

// measureLongestStall returns the longest time, within duration, from a moment until a proposal made after it has committed.
func (s *simulation) measureLongestStall(duration time.Duration) (longest time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		longest = max(longest, s.waitForCommit(0, time.Minute))
	}
	return longest
}

func (s *simulation) countLedGroups(n *simulatedNode) (count int) {
	for _, group := range s.groups {
		if s.findLeader(group.ID) == n {
			count++
		}
	}
	return count
}

func runScript(t *testing.T, script func()) {
	t.Helper()
	if err := catchViolation(script); err != nil {
		t.Fatal(err)
	}
}

// TestSingleFault measures simulated time, so its limits do not depend on the machine.
func TestSingleFault(t *testing.T) {
	const duration = 3 * time.Second
	impairLinks := func(isOneWay bool, impair func(l *link, end time.Duration)) func(*simulatedNode) {
		return func(n *simulatedNode) { n.forEachLink(n.id, isOneWay, func(l *link) { impair(l, n.now+duration) }) }
	}
	block := func(l *link, end time.Duration) { l.blockedUntil = end }
	for _, test := range []struct {
		name       string
		inject     func(n *simulatedNode)
		maxStallMS int
	}{
		{"kill", func(n *simulatedNode) { n.stopProcess(false) }, 80},
		{"power loss", func(n *simulatedNode) { n.stopProcess(true) }, 250},
		{"pause", func(n *simulatedNode) { n.pausedUntil = n.now + duration }, 250},
		{"partition", impairLinks(false, block), 250},
		{"cannot send", impairLinks(true, block), 250},
		{"cannot receive", func(n *simulatedNode) {
			for peer := range n.nodes {
				block(&n.links[peer][n.id], n.now+duration)
			}
		}, 600},
		{"delay of 50 ms", impairLinks(false, func(l *link, _ time.Duration) { l.delay = 50 * time.Millisecond }), 500},
		{"delay of 800 ms", impairLinks(false, func(l *link, _ time.Duration) { l.delay = 800 * time.Millisecond }), 250},
		{"lossy link", impairLinks(false, func(l *link, _ time.Duration) { l.delay, l.retransmissionRate = 20*time.Millisecond, 0.1 }), 600},
		{"sync of 1.5 s", func(n *simulatedNode) { n.syncTime = 1500 * time.Millisecond }, 30},
		{"full disk", func(n *simulatedNode) { n.fullUntil = n.now + duration }, 30},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var stalls []time.Duration
			for seed := range *trialCount {
				runScript(t, func() {
					s := startSteadyCluster(seed, 6)
					target := s.nodes[1]
					test.inject(target)
					stalls = append(stalls, s.measureLongestStall(duration-100*time.Millisecond))
					if second, third := s.countLedGroups(s.nodes[2]), s.countLedGroups(s.nodes[3]); second+third != 6 || second < 2 || third < 2 {
						t.Errorf("seed %d: the healthy nodes lead %d and %d groups, expected all 6 and at least 2 each", seed, second, third)
					}
					s.links, target.syncTime = [maxNodeCount + 1][maxNodeCount + 1]link{}, time.Millisecond
					target.startProcess()
					s.runUntil("the preferred leaders lead again", 10*time.Second, s.hasPreferredLeaders)
				})
			}
			checkStalls(t, stalls, time.Duration(test.maxStallMS)*time.Millisecond)
		})
	}
}

func TestClusterThatIsSlowThroughoutKeepsALeader(t *testing.T) {
	for name, slowDown := range map[string]func(n *simulatedNode){
		"disks": func(n *simulatedNode) { n.syncTime = 700 * time.Millisecond },
		"links": func(n *simulatedNode) { n.forEachLink(n.id, true, func(l *link) { l.delay = 400 * time.Millisecond }) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func() {
				s := newSimulation(1, 3, 1, core.Membership{Voters: []core.NodeID{1, 2, 3}})
				for _, n := range s.nodes[1:] {
					slowDown(n)
				}
				s.waitForCommit(0, 20*time.Second)
				s.measureLongestStall(10 * time.Second)
				term := s.history[0].term
				if s.measureLongestStall(20 * time.Second); s.history[0].term != term {
					t.Errorf("term rose from %d to %d without a fault", term, s.history[0].term)
				}
			})
		})
	}
}

func TestFollowerRestartCausesElectionOnlyAfterLoss(t *testing.T) {
	runScript(t, func() {
		s := startSteadyCluster(1, 1)
		follower := s.nodes[2]
		backup := follower.disk.CopyAfterPowerLoss(s.random)
		for expectedElectionCount := range uint64(2) {
			s.measureLongestStall(100 * time.Millisecond)
			term := s.history[0].term
			if follower.stopProcess(true); expectedElectionCount > 0 {
				follower.disk = backup
			}
			follower.startProcess()
			stall := s.measureLongestStall(time.Second)
			s.waitForRead(follower, 0, 100*time.Millisecond)
			if count := s.history[0].term - term; count != expectedElectionCount || stall > 30*time.Millisecond {
				t.Errorf("restart caused %d elections and a stall of %v, expected %d and at most 30 ms", count, stall, expectedElectionCount)
			}
		}
	})
}

// TestPacketCount paces commits and reads as aggregators see them at the arena.
func TestPacketCount(t *testing.T) {
	runScript(t, func() {
		s := startSteadyCluster(1, 6)
		s.counts = map[string]int{}
		for step := range 60 {
			for _, n := range s.nodes[1:] {
				for _, group := range []core.GroupID{core.GroupID(n.id - 1), core.GroupID(n.id + 2)} {
					if step%3 == 0 {
						n.process.core.Propose(group, 0, make([]byte, 8), func(any, error) {})
					}
				}
				n.process.runCall(func() {})
			}
			s.runFor(time.Second / 120)
			for _, n := range s.nodes[1:] {
				n.readState(core.GroupID(n.id-1), nil)
			}
			s.runFor(time.Second / 120)
		}
		if t.Log(s.counts); s.counts["reads"] != 180 || s.counts["packets"] > 850 {
			t.Errorf("one second had %d packets and %d reads, expected at most 850 and 180", s.counts["packets"], s.counts["reads"])
		}
	})
}

// TestOverloadedMachines slows every quorum, which leaves no better leader to move to. A sync takes
// up to 875 ms. A commit can wait for two, and an election adds two for the votes and two for its first entry.
func TestOverloadedMachines(t *testing.T) {
	slowDisks := func(s *simulation) {
		for _, n := range s.nodes[1:] {
			n.syncTime = 700 * time.Millisecond
		}
	}
	for _, test := range []struct {
		name     string
		inject   func(s *simulation)
		maxStall time.Duration
	}{
		{"slow disks", slowDisks, 2 * time.Second},
		{"slow disks and a kill", func(s *simulation) {
			slowDisks(s)
			s.schedule(s.drawDuration(2*time.Second), func() { s.nodes[1].stopProcess(false) })
		}, 6 * time.Second},
		{"one slow disk and a kill", func(s *simulation) {
			s.nodes[2].syncTime = 700 * time.Millisecond
			s.schedule(s.drawDuration(2*time.Second), func() { s.nodes[1].stopProcess(false) })
		}, 7 * time.Second},
		{"starved processes", func(s *simulation) {
			for _, n := range s.nodes[1:] {
				s.repeatAction(200*time.Millisecond, time.Minute, func() { n.pausedUntil = max(n.pausedUntil, s.now+s.drawDuration(300*time.Millisecond)) })
			}
		}, 4 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var stalls []time.Duration
			for seed := range *trialCount {
				runScript(t, func() {
					s := startSteadyCluster(seed, 3)
					s.repeatAction(50*time.Millisecond, time.Minute, func() {
						if group := core.GroupID(s.random.IntN(3)); s.findLeader(group) != nil {
							s.findLeader(group).proposeValue(group, nil)
						}
					})
					test.inject(s)
					stalls = append(stalls, s.measureLongestStall(15*time.Second))
				})
			}
			checkStalls(t, stalls, test.maxStall)
		})
	}
}

func checkStalls(t *testing.T, stalls []time.Duration, limit time.Duration) {
	t.Helper()
	slices.Sort(stalls)
	worst := stalls[len(stalls)-1]
	if t.Logf("longest stall: median %v, worst %v", stalls[len(stalls)/2], worst); worst > limit {
		t.Errorf("commits stalled for %v, limit %v", worst, limit)
	}
}
