package core_test

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

func TestLastTwoVotersKeepTheirLeaderThroughAStall(t *testing.T) {
	runScript(t, func() {
		s := startSteadyCluster(1, 1)
		s.findLeader(0).stopProcess(false)
		s.waitForCommit(0, time.Second)
		leader, term := s.findLeader(0), s.history[0].term
		s.forEachLink(leader.id, false, func(l *link) { l.heldUntil = s.now + time.Second })
		if stall := s.waitForCommit(0, 5*time.Second); stall > 1050*time.Millisecond || s.history[0].term != term {
			t.Errorf("a link held for 1 s stalled commits for %v and raised the term from %d to %d", stall, term, s.history[0].term)
		}
		s.partitionNodes(time.Minute, leader.id)
		s.runUntil("the isolated leader steps down", 3*time.Second, func() bool { return s.findLeader(0) == nil })
	})
}

func TestUnansweredProbeIsRepeatedWithoutEntries(t *testing.T) {
	runScript(t, func() {
		s := startSteadyCluster(1, 1)
		for _, n := range s.nodes[1:] {
			n.syncTime = 300 * time.Millisecond
		}
		type probe struct{ follower, term, index uint64 }
		entryCounts, repeatCount := map[probe]int{}, 0
		s.findLeader(0).stopProcess(false)
		s.onSent = func(_ *simulatedNode, envelope core.Envelope) {
			if message := envelope.Raft; message.GetType() == pb.MsgApp {
				key := probe{message.GetTo(), message.GetTerm(), message.GetIndex()}
				if entryCounts[key] > 0 {
					repeatCount++
				}
				if entryCounts[key] += len(message.GetEntries()); entryCounts[key] > 1 {
					t.Fatalf("the entry after %+v was sent twice", key)
				}
			}
		}
		s.runUntil("a new leader serves", 5*time.Second, func() bool { return s.findLeader(0) != nil })
		if repeatCount == 0 {
			t.Error("the leader repeated no probe, so the test shows nothing")
		}
	})
}

func TestLeaderStaysThroughItsSchedulingDelay(t *testing.T) {
	for delay, isElectionExpected := range map[time.Duration]bool{0: true, 180 * time.Millisecond: false} {
		runScript(t, func() {
			s := startSteadyCluster(1, 1)
			for _, n := range s.nodes[1:] {
				n.schedulingDelay = delay
				n.stopProcess(false)
				n.startProcess()
			}
			s.runUntil("the preferred leader leads", 5*time.Second, s.hasPreferredLeaders)
			s.measureLongestStall(time.Second)
			leader, term := s.findLeader(0), s.history[0].term
			for range 20 { // Other work occupies the leader for most of the time.
				leader.pausedUntil = s.now + 170*time.Millisecond
				s.runFor(200 * time.Millisecond)
			}
			if hasElected := s.history[0].term != term; hasElected != isElectionExpected {
				t.Errorf("with a scheduling delay of %v, the term went from %d to %d", delay, term, s.history[0].term)
			}
			leader.pausedUntil = s.now + time.Minute
			s.waitForCommit(0, 300*time.Millisecond+delay)
		})
	}
}
