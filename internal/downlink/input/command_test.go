package input

import (
	"context"
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol/protocoltest"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

func TestOSCCommands(t *testing.T) {
	for _, test := range []struct {
		address   string
		arguments []any
		outcome   outcome
		expected  []string
	}{
		{"/serinth/go", nil, outcomeAccepted, []string{"go:"}},
		{"/serinth/go", []any{float32(1)}, outcomeAccepted, []string{"go:"}},
		{"/serinth/go", []any{float32(0)}, outcomeAccepted, nil},
		{"/serinth/back", []any{int32(1)}, outcomeAccepted, []string{"back:"}},
		{"/serinth/stop", nil, outcomeAccepted, []string{"stop:"}},
		{"/serinth/cue", []any{float32(12.1)}, outcomeAccepted, []string{"go_to:12.1"}},
		{"/serinth/cue", []any{int32(0)}, outcomeAccepted, []string{"go_to:0"}},
		{"/serinth/cue", []any{"007"}, outcomeAccepted, []string{"go_to:007"}},
		{"/serinth/cue/5", []any{float32(1)}, outcomeAccepted, []string{"go_to:5"}},
		{"/serinth/cue/5", []any{float32(0)}, outcomeAccepted, nil},
		{"/serinth/master", []any{float32(0.5)}, outcomeAccepted, []string{"master:0.5"}},
		{"/serinth/blackout", nil, outcomeAccepted, []string{"blackout:true"}},
		{"/serinth/blackout", []any{int32(0)}, outcomeAccepted, []string{"blackout:false"}},
		{"/serinth/contest/open", []any{"Encore"}, outcomeAccepted, []string{"open_contest:Encore"}},
		{"/serinth/contest/close", nil, outcomeAccepted, []string{"close_contest:"}},
		{"/serinth/master", []any{int32(100)}, outcomeBadCommand, nil},
		{"/serinth/master", []any{float32(math.NaN())}, outcomeBadCommand, nil},
		{"/serinth/go", []any{float32(math.NaN())}, outcomeAccepted, []string{"go:"}},
		{"/serinth/blackout", []any{"off"}, outcomeBadCommand, nil},
		{"/serinth/cue", nil, outcomeBadCommand, nil},
		{"/serinth/*", nil, outcomeBadCommand, nil},
		{"/mixer/go", nil, outcomeUnpatched, nil},
	} {
		h := newHarness(t, client.Input{Protocol: protocolOSC})
		h.expectOutcome(mainDesk, protocol.EncodeOSC(test.address, test.arguments...), test.outcome)
		h.expectCommands(test.expected...)
	}
}

func TestOSCBundlesAreAtomicAndWaitForTheirTime(t *testing.T) {
	h := newHarness(t, client.Input{Protocol: protocolOSC})
	press, back := protocol.EncodeOSC("/serinth/go"), protocol.EncodeOSC("/serinth/back")
	h.expectOutcome(mainDesk, protocoltest.EncodeOSCBundle(time.Time{}, press, protocol.EncodeOSC("/serinth/og")), outcomeBadCommand)
	h.expectOutcome(mainDesk, protocoltest.EncodeOSCBundle(testWallTime.Add(time.Hour), press), outcomeBadCommand)
	h.send(mainDesk, protocoltest.EncodeOSCBundle(testWallTime.Add(time.Second), press, back))
	h.send(mainDesk, protocoltest.EncodeOSCBundle(testWallTime.Add(-time.Hour), back))
	h.expectCommands("back:")
	h.wait(800 * time.Millisecond)
	h.expectCommands("go:", "back:")
	for range maxQueuedCommandCount + 5 {
		h.send(mainDesk, press)
	}
	if h.commands.droppedCount != 5 {
		t.Errorf("%d commands were dropped, expected 5", h.commands.droppedCount)
	}
}

func TestMovingFaderIsThinnedAndEndsOnItsLastLevel(t *testing.T) {
	h := newHarness(t, client.Input{Protocol: protocolOSC})
	var due []command
	for step := range 120 {
		if step <= 100 {
			h.send(mainDesk, protocol.EncodeOSC("/serinth/master", float32(step)/100))
		}
		h.wait(10 * time.Millisecond)
		due = append(due, h.commands.takeDue(h.now)...)
	}
	if len(due) != 11 || due[len(due)-1].Value != "1" {
		t.Errorf("got %d commands, the last %+v, expected 11 that end at 1", len(due), due[len(due)-1].trigger)
	}
}

func TestControlFixture(t *testing.T) {
	h := newHarness(t, client.Input{Protocol: protocolArtNet, Patch: patchSections, ControlUniverse: new(0), ControlAddress: 7})
	sendChannels := func(channels ...byte) { h.sendArtDMX(mainDesk, 0, append([]byte{1, 2, 3, 4, 5, 6}, channels...)...) }
	sendChannels(255, 255, 0, 0, 10, 0, 0, 255)
	if due := h.expectCommands("master:1", "look:solid #ff0000"); !due[0].IsInitial || !due[1].IsInitial {
		t.Error("the first levels count as changes")
	}
	h.expectPixels(0, 1, 2, 3, 4, 5, 6)
	sendChannels(255, 255, 0, 0, 19, 64, 0, 127)
	h.expectCommands()
	for range 3 {
		sendChannels(255, 255, 0, 0, 20, 64, 0, 128)
	}
	h.expectCommands("look:wave #ff0000 1", "go:")
	sendChannels(0, 255, 0, 0, 0, 64, 12, 0)
	sendChannels(0, 255, 0, 0, 0, 64, 12, 255)
	h.expectCommands("master:0", "look:", "go_to:12")
	sendChannels(0, 0, 0, 0, 0, 0, 0, 0)
	h.wait(time.Minute)
	sendChannels(0, 0, 0, 0, 0, 0, 0, 255) // It rose while the source was lost.
	h.expectCommands("master:0", "look:")
}

func TestTriggersOfBothHubsShareAnID(t *testing.T) {
	const ms = radio.VenueTime(time.Millisecond)
	var log triggerLog
	for index, step := range []struct {
		hub      config.Name
		trigger  trigger
		at       radio.VenueTime
		expected uint64 // The step, from 1, whose ID this one must get.
	}{
		{"hub/0", trigger{Kind: "go"}, 0, 1},
		{"hub/0", trigger{Kind: "go"}, 100 * ms, 2},
		{"hub/1", trigger{Kind: "go"}, 1 * ms, 1},
		{"hub/1", trigger{Kind: "go"}, 101 * ms, 2},
		{"hub/1", trigger{Kind: "go"}, 200 * ms, 5},
		{"hub/0", trigger{Kind: "go"}, 500 * ms, 6},
		{"hub/1", trigger{Kind: "back"}, 500 * ms, 7},
		// The standby's link is slow, so its copies come after the primary has moved on.
		{"hub/0", trigger{Kind: "blackout", Value: "true", IsState: true}, 0, 8},
		{"hub/0", trigger{Kind: "blackout", Value: "false", IsState: true}, 500 * ms, 9},
		{"hub/1", trigger{Kind: "blackout", Value: "true", IsState: true}, 1 * ms, 0},
		{"hub/1", trigger{Kind: "blackout", Value: "false", IsState: true}, 501 * ms, 9},
		{"hub/1", trigger{Kind: "blackout", Value: "false", IsState: true, IsInitial: true}, 900 * ms, 0},
		{"hub/1", trigger{Kind: "blackout", Value: "false", IsState: true}, 900 * ms, 13},
	} {
		step.trigger.Hub, step.trigger.ReceivedAt, step.trigger.Anchor = step.hub, startTime+step.at, startTime+step.at
		next, id, err := applyTrigger(log, step.trigger, control.Meta{Index: uint64(index + 1), Epoch: 1, ReceivedAt: startTime + 1000*ms})
		if log = next; err != nil || id != step.expected {
			t.Errorf("step %d: got ID %d and error %v, expected %d", index+1, id, err, step.expected)
		}
	}
	// A paused hub reads its copy after the first has left the log.
	late := trigger{Hub: "hub/1", Kind: "go", ReceivedAt: startTime + 500*ms, Anchor: startTime + 500*ms}
	if _, id, err := applyTrigger(log, late, control.Meta{Index: 99, Epoch: 1, ReceivedAt: startTime + 5000*ms}); err == nil {
		t.Errorf("a press that is 4.5 s old got ID %d", id)
	}
}

// timecodeRun plays timecode at 25 frames a second into a chaser, and records the cues that it fires.
type timecodeRun struct {
	chaser
	now   radio.VenueTime
	fired []command
	// firedAt holds the time at which each of fired was submitted.
	firedAt []radio.VenueTime
}

var timecodeShow = &show.Show{Cues: []show.ListedCue{
	{Number: "1", Timecode: "01:00:01:00"}, {Number: "manual"}, {Number: "3", Timecode: "01:00:20:00"}, {Number: "2", Timecode: "01:00:05:10"},
}}

// play sends labels from position on, advancing by step every 40 ms. A negative position sends nothing.
func (r *timecodeRun) play(position, step, duration time.Duration) {
	for tick := range duration / (8 * time.Millisecond) {
		if position >= 0 && tick%5 == 0 {
			label := protocol.Timecode{Hours: 1, Seconds: uint8(position / time.Second), Frames: uint8(position % time.Second / (40 * time.Millisecond)), Rate: protocol.Rate25}
			r.addTimecode(r.now, netip.MustParseAddr("10.0.0.1"), label)
			position += step
		}
		if c, isDue := r.findDueCue(r.now, timecodeShow); isDue {
			r.fired, r.firedAt = append(r.fired, c), append(r.firedAt, r.now)
		}
		r.now = r.now.Add(8 * time.Millisecond)
	}
}

func TestTimecodeChase(t *testing.T) {
	const frame, second = 40 * time.Millisecond, time.Second
	type section struct{ position, step, duration time.Duration }
	for _, test := range []struct {
		name     string
		sections []section
		// numbers are the cues fired, and starts their time bases, counted from the first label.
		numbers string
		starts  []time.Duration
	}{
		{"in order", []section{{0, frame, 22 * second}}, "123", []time.Duration{second, 5400 * time.Millisecond, 20 * second}},
		{"dropout", []section{{0, frame, 2 * second}, {-1, 0, 6 * second}, {8 * second, frame, 2 * second}}, "12", []time.Duration{second, 5400 * time.Millisecond}},
		{"free run ends", []section{{0, frame, 2 * second}, {-1, 0, 30 * second}}, "12", []time.Duration{second, 5400 * time.Millisecond}},
		{"paused source", []section{{0, frame, 2 * second}, {2 * second, 0, 30 * second}}, "1", []time.Duration{second}},
		{"jump forward", []section{{0, frame, 2 * second}, {30 * second, frame, second}}, "13", []time.Duration{second, -8 * second}},
		{"jump back", []section{{21 * second, frame, 2 * second}, {3 * second, frame, 3 * second}}, "312", []time.Duration{-second, 0, 4400 * time.Millisecond}},
		{"one bad label", []section{{0, frame, 2 * second}, {30 * second, 0, frame}, {2*second + frame, frame, second}}, "1", []time.Duration{second}},
	} {
		t.Run(test.name, func(t *testing.T) {
			run, numbers := timecodeRun{now: startTime}, ""
			for _, s := range test.sections {
				run.play(s.position, s.step, s.duration)
			}
			for _, c := range run.fired {
				numbers += c.Value
			}
			if numbers != test.numbers {
				t.Fatalf("fired %q, expected %q", numbers, test.numbers)
			}
			for index, c := range run.fired {
				var request show.GoToRequest
				desk := Desk{Playback: &show.Playback{GoTo: func(_ context.Context, _ string, r show.GoToRequest) (show.Status, error) {
					request = r
					return show.Status{}, nil
				}}}
				err := c.run(t.Context(), desk, "")
				start, lead := radio.GetPlayTime(request.StartFrame-request.ElapsedFrameCount).Sub(startTime), radio.GetPlayTime(request.StartFrame).Sub(run.firedAt[index])
				if err != nil || (start-test.starts[index]).Abs() > radio.FrameInterval/2+1 || lead < show.CueDelay || lead > show.CueDelay+2*radio.FrameInterval {
					t.Errorf("cue %s starts at %v with a lead of %v (%v), expected %v", c.Value, start, lead, err, test.starts[index])
				}
			}
		})
	}
}
