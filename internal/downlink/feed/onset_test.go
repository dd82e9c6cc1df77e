package feed

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venueclock"
)

// readNearDeadline returns a reading at offset after the last instant at which frame 100 can be revised.
func readNearDeadline(offset time.Duration) venueclock.Reading {
	return venueclock.Reading{Epoch: testEpoch, Time: GetHandoffTime(100).Add(offset - deliveryTime), IsSynchronized: true}
}

func newRunningTracker() *onsetTracker {
	var tracker onsetTracker
	tracker.setProgram(&Program{Picture: &testPicture{}}, readNearDeadline(-time.Second), 0)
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
		{"just in time", -1, onset{}, 71},
		{"just too late", 0, onset{}, 101},
		{"another hub was in time", time.Millisecond, onset{testEpoch, 2, 71}, 71},
		{"another hub was later", 0, onset{testEpoch, 2, 103}, 101},
		{"another revision", 0, onset{testEpoch, 1, 100}, 101},
		{"another epoch", 0, onset{testEpoch - 1, 2, 100}, 101},
	} {
		announcedFirst, appliedFirst := newRunningTracker(), newRunningTracker()
		announcedFirst.addAnnouncement(test.announced)
		announcedFirst.setProgram(cue, readNearDeadline(test.offset), 0)
		appliedFirst.setProgram(cue, readNearDeadline(test.offset), 0)
		appliedFirst.addAnnouncement(test.announced)
		if first, second := announcedFirst.current.onset.Frame, appliedFirst.current.onset.Frame; first != test.expectedFrame || second != first {
			t.Errorf("%s: onsets are %d and %d, expected %d", test.name, first, second, test.expectedFrame)
		}
	}
}

func TestUnrelatedChangeKeepsOnset(t *testing.T) {
	tracker := newRunningTracker()
	for _, offset := range []time.Duration{0, time.Millisecond, 70 * time.Millisecond} {
		tracker.setProgram(&Program{Picture: &testPicture{cueFrame: 90}}, readNearDeadline(offset), 0)
		if frame := tracker.current.onset.Frame; frame != 101 {
			t.Errorf("after %v the onset is frame %d, expected 101", offset, frame)
		}
	}
}

func TestSlowHubChoosesLaterOnset(t *testing.T) {
	tracker := newRunningTracker()
	tracker.setProgram(&Program{Picture: &testPicture{cueFrame: 100}}, readNearDeadline(-20*time.Millisecond), 60*time.Millisecond)
	if frame := tracker.current.onset.Frame; frame != 104 {
		t.Errorf("onset is frame %d, expected 104", frame)
	}
}

func TestManySubscribersDelayTheOnset(t *testing.T) {
	for subscriberCount, expected := range map[int]uint32{baseSubscriberCount: 71, 107: 102} {
		tracker := newRunningTracker()
		tracker.subscriberCount = subscriberCount
		tracker.setProgram(&Program{Picture: &testPicture{cueFrame: 100}}, readNearDeadline(-1), 0)
		if frame := tracker.current.onset.Frame; frame != expected {
			t.Errorf("%d subscribers: onset is frame %d, expected %d", subscriberCount, frame, expected)
		}
	}
}

func TestWaitForConfirmations(t *testing.T) {
	const refused, silent = -1, 5000
	for _, test := range []struct {
		name string
		// All values are in milliseconds.
		replies                                      []time.Duration
		announcedAt, expectedWait, expectedReplyTime time.Duration
	}{
		{"single hub", nil, silent, 0, 0},
		{"healthy", []time.Duration{2, 3}, silent, 2, 2},
		{"one hub is paused", []time.Duration{2, silent}, silent, 2, 2},
		{"one hub is dead", []time.Duration{refused, 30}, silent, 30, 30},
		{"own link is slow", []time.Duration{60, 90}, silent, 90, 60},
		{"only a slow hub has it", []time.Duration{60, silent}, silent, 250, 60},
		{"another hub decides", []time.Duration{60, silent}, 70, 70, 60},
		{"isolated", []time.Duration{silent, silent}, silent, 250, 125},
		{"two of many are paused", []time.Duration{1, 2, 3, silent, silent}, silent, 250, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			results, announced, startedAt := make(chan error, len(test.replies)), control.NewValue(uint32(1)), time.Now()
			for _, delay := range test.replies {
				if delay == refused {
					results <- errors.New("connection refused")
				} else {
					time.AfterFunc(delay*time.Millisecond, func() { results <- nil })
				}
			}
			time.AfterFunc(test.announcedAt*time.Millisecond, func() { announced.Set(2) })
			replyTime := waitForConfirmations(results, announced, 2)
			if wait := time.Since(startedAt); wait != test.expectedWait*time.Millisecond || replyTime != test.expectedReplyTime*time.Millisecond {
				t.Errorf("%s: waited %v and returned %v", test.name, wait, replyTime)
			}
		})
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
	asynctest.WaitUntil(t, waitTimeout, "the later hub adopts the earlier onset", func() bool {
		servers[0].SetProgram(t.Context(), nil) // Start again if the announcement has timed out on a loaded machine.
		servers[0].agreement.revision.Set(0)
		servers[0].SetProgram(t.Context(), cue)
		return servers[1].agreement.program.Get().onset.Frame <= 100
	})
}
