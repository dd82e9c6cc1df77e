package feed

import (
	"math"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venueclock"
)

// readNearDeadline returns a reading at offset after the last instant at which frame 100 can be revised.
func readNearDeadline(offset time.Duration) venueclock.Reading {
	return venueclock.Reading{Epoch: testEpoch, Time: GetHandoffTime(100).Add(offset - deliveryTime), IsSynchronized: true}
}

func newRunningTracker() *onsetTracker {
	var tracker onsetTracker
	tracker.setProgram(&Program{Picture: &testPicture{}}, readNearDeadline(-time.Second))
	return &tracker
}

func TestOnsetTracker(t *testing.T) {
	cue := &Program{Picture: &testPicture{cueFrame: 100}}
	for _, test := range []struct {
		name          string
		offset        time.Duration
		announced     onset
		expectedFrame uint32
	}{
		{"just in time", -1, onset{}, 99},
		{"just too late", 0, onset{}, 102},
		{"another hub was in time", time.Millisecond, onset{testEpoch, 2, 99}, 99},
		{"another hub was later", 0, onset{testEpoch, 2, 103}, 102},
		{"another revision", 0, onset{testEpoch, 1, 100}, 102},
		{"another epoch", 0, onset{testEpoch - 1, 2, 100}, 102},
	} {
		announcedFirst, appliedFirst := newRunningTracker(), newRunningTracker()
		announcedFirst.addAnnouncement(test.announced)
		announcedFirst.setProgram(cue, readNearDeadline(test.offset))
		appliedFirst.setProgram(cue, readNearDeadline(test.offset))
		appliedFirst.addAnnouncement(test.announced)
		if first, second := announcedFirst.current.onset.Frame, appliedFirst.current.onset.Frame; first != test.expectedFrame || second != first {
			t.Errorf("%s: onsets are %d and %d, expected %d", test.name, first, second, test.expectedFrame)
		}
	}
}

func TestUnrelatedChangeKeepsOnset(t *testing.T) {
	tracker := newRunningTracker()
	for _, offset := range []time.Duration{0, time.Millisecond, 70 * time.Millisecond} {
		tracker.setProgram(&Program{Picture: &testPicture{cueFrame: 90}}, readNearDeadline(offset))
		if frame := tracker.current.onset.Frame; frame != 102 {
			t.Errorf("after %v the onset is frame %d, expected 102", offset, frame)
		}
	}
}

type fixedClock venueclock.Reading

func (c fixedClock) Read() venueclock.Reading { return venueclock.Reading(c) }

func TestHubsAgreeOnOnset(t *testing.T) {
	cluster := transporttest.NewCluster(t, 2, 1)
	var servers []*Server
	for index, hub := range cluster.Hubs {
		env := cluster.NewEnvironment(hub.Name)
		endpoint, _ := transporttest.StartEndpoint(t, env)
		clock := fixedClock(readNearDeadline(time.Duration(index) - 1))
		servers = append(servers, NewServer(env, endpoint, clock, func() []config.Member { return cluster.Hubs }))
	}
	cue := &Program{Picture: &testPicture{cueFrame: math.MaxUint32}}
	servers[1].SetProgram(t.Context(), cue)
	waitUntil(t, "the later hub adopts the earlier onset", func() bool {
		servers[0].SetProgram(t.Context(), cue) // An announcement may time out on a loaded machine.
		return servers[1].program.Get().onset.Frame <= 100
	})
}
