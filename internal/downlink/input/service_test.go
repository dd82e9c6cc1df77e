package input

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// manualClock is a venue clock that only the test advances.
type manualClock struct{ now radio.VenueTime }

func (c *manualClock) Read() venueclock.Reading {
	return venueclock.Reading{Epoch: 1, Time: c.now, IsSynchronized: true}
}

func TestQueuedPressIsTimedByItsDatagram(t *testing.T) {
	env := transporttest.NewCluster(t, 1, 1).NewEnvironment("hub/0")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	machine, clock := new(controltest.Log).NewMachine(env, endpoint), &manualClock{startTime}
	machine.SetClock(func() (radio.VenueTime, uint32) { return clock.now, 1 })
	playback := show.NewPlayback(machine)
	service := NewService(env, endpoint, machine, clock, &render.Cache{}, Desk{Playback: playback})
	cues := make([]show.ListedCue, 5)
	for index := range cues {
		cues[index].Effect = show.EffectWave
	}
	if _, err := playback.LoadShow(t.Context(), "", show.Show{Name: "Test", Cues: cues}); err != nil {
		t.Fatal(err)
	}
	const ms = time.Millisecond
	for index, step := range []struct {
		press                   command
		receivedAt, submittedAt time.Duration
		expectedNumber          string
	}{
		{newGoCommand(), 0, 0, "1"},
		{newGoCommand(), 150 * ms, 1000 * ms, "1"}, // A double press whose second half waited in the queue.
		{newGoCommand(), 400 * ms, 1100 * ms, "2"},
		{newGoCommand(), 2000 * ms, 2000 * ms, "3"},
		{newBackCommand(), 3000 * ms, 3000 * ms, "2"},
		{newBackCommand(), 3150 * ms, 4000 * ms, "2"},
	} {
		clock.now = startTime.Add(step.submittedAt)
		step.press.ReceivedAt = startTime.Add(step.receivedAt)
		step.press.Anchor = step.press.ReceivedAt
		_, err := service.submitCommand(t.Context(), step.press)
		if actual := playback.Get().Position.Current; err != nil || actual != step.expectedNumber {
			t.Fatalf("after step %d the current cue is %q with error %v, expected %q", index+1, actual, err, step.expectedNumber)
		}
	}
}

// pausingClock follows the wall clock, and pauses the caller once after a reading.
type pausingClock struct {
	origin, lastReadAt time.Time
	pause              time.Duration
}

func (c *pausingClock) Read() venueclock.Reading {
	c.lastReadAt = time.Now()
	reading := venueclock.Reading{Time: radio.VenueTime(c.lastReadAt.Sub(c.origin))}
	time.Sleep(c.pause)
	c.pause = 0
	return reading
}

func TestPauseDoesNotSeparateVenueTimeFromWallTime(t *testing.T) {
	clock := &pausingClock{origin: time.Now(), pause: 50 * time.Millisecond}
	reading, now := (&Service{clock: clock}).readClocks()
	if skew := now.Sub(clock.origin) - time.Duration(reading.Time); skew.Abs() > time.Millisecond {
		t.Errorf("the venue time is %v older than the wall time, expected at most 1ms", skew)
	}

	clock.pause = 50 * time.Millisecond
	resumesAt := time.Now().Add(clock.pause)
	l := listener{service: &Service{clock: clock, status: control.NewValue([]client.InputStatus{})}}
	if l.poll(0); clock.lastReadAt.Before(resumesAt) {
		t.Error("poll used a reading from before the pause")
	}
}
