package show

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/internal/control"
)

const testShow = `name: Test
cues:
  - {number: 1, effect: wave}
  - {number: 2, effect: solid, sections: [A], fade: 2}
  - {number: 3, effect: sparkle, sections: [B], fade: 1, follow: 1}
  - {number: 4, effect: rainbow, auto_continue: 1}
  - {number: 5, effect: noise}
`

// testDesk applies commands at chosen frames.
type testDesk struct {
	t        *testing.T
	state    State
	revision uint32
	// commitDelay is the number of frames that each command waits for a leader.
	commitDelay uint32
}

func parseTestShow(t testing.TB, text string) Show {
	t.Helper()
	parsed, err := ParseShow([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return *parsed
}

func newTestDesk(t *testing.T, showText string) *testDesk {
	d := &testDesk{t: t, state: NewState()}
	applyCommand(d, 0, State.LoadShow, parseTestShow(t, showText))
	return d
}

func tryCommand[C, R any](d *testDesk, frame uint32, apply func(State, C, Stamp) (State, R, error), command C) (R, error) {
	d.revision++
	state, result, err := apply(d.state, command, Stamp{d.revision, frame, frame - d.commitDelay})
	if err == nil {
		d.state = state
	}
	return result, err
}

func applyCommand[C, R any](d *testDesk, frame uint32, apply func(State, C, Stamp) (State, R, error), command C) R {
	d.t.Helper()
	result, err := tryCommand(d, frame, apply, command)
	if err != nil {
		d.t.Fatal(err)
	}
	return result
}

// describeOutput lists the visible cues as "effects@time base/level".
func (d *testDesk) describeOutput(frame uint32) string {
	var cues []string
	for _, cue := range d.state.Timeline.GetEntry(frame).GetVisibleCues(frame) {
		var effects []string
		for _, layer := range cue.Look.Layers {
			effects = append(effects, string(layer.Effect))
		}
		cues = append(cues, fmt.Sprintf("%s@%d/%d", strings.Join(effects, "+"), cue.StartFrame, cue.Level.GetLevel(frame)))
	}
	return strings.Join(cues, " ")
}

func (d *testDesk) expectOutput(frame uint32, expected string) {
	d.t.Helper()
	if actual := d.describeOutput(frame); actual != expected {
		d.t.Errorf("output at frame %d = %q, expected %q", frame, actual, expected)
	}
}

func (d *testDesk) expectPosition(current, next string, followFrame uint32) {
	d.t.Helper()
	if position, actual := d.state.Position, d.state.GetStatus().FollowFrame; position.Current != current || position.Next != next || actual != followFrame {
		d.t.Errorf("current %q, next %q, follow at %d; expected %q, %q, %d", position.Current, position.Next, actual, current, next, followFrame)
	}
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error = %v, expected %v", err, expected)
	}
}

func TestGoTracksAndFollowsKeepTheirTimeBase(t *testing.T) {
	d := newTestDesk(t, testShow)
	d.expectPosition("", "1", 0)
	applyCommand(d, 100, State.Go, GoRequest{})
	applyCommand(d, 200, State.Go, GoRequest{})
	d.expectOutput(230, "wave@100/256 solid@200/128")
	applyCommand(d, 300, State.Go, GoRequest{})
	d.expectPosition("3", "4", 360)

	_, err := tryCommand(d, 350, State.Follow, 360)
	expectError(t, err, control.ErrConflict)
	applyCommand(d, 359, State.Follow, 360)
	d.expectOutput(359, "wave@100/256 solid@200/256 sparkle@300/256")
	d.expectOutput(360, "rainbow@360/256")
	_, err = tryCommand(d, 360, State.Follow, 360) // From a second leader.
	expectError(t, err, control.ErrConflict)

	applyCommand(d, 400, State.Follow, 390) // After a failover.
	d.expectOutput(400, "noise@390/256")
	d.expectPosition("5", "", 0)
	_, err = tryCommand(d, 500, State.Go, GoRequest{})
	expectError(t, err, control.ErrConflict)
}

func TestFollowAfterALongOutageStartsAfresh(t *testing.T) {
	d := newTestDesk(t, testShow)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "3"})
	applyCommand(d, 5000, State.Follow, 160)
	d.expectPosition("4", "5", 5030)
}

func TestDoublePressAndSecondOperatorFireOnce(t *testing.T) {
	d := newTestDesk(t, testShow)
	for _, press := range []struct {
		frame        uint32
		expectedNext string
		isRepeat     bool
	}{{100, "1", false}, {99, "", true}, {108, "2", true}, {109, "", false}, {200, "2", true}} {
		if status := applyCommand(d, press.frame, State.Go, GoRequest{ExpectedNext: press.expectedNext}); status.IsRepeat != press.isRepeat {
			t.Errorf("%+v gave %+v", press, status)
		}
	}
	_, err := tryCommand(d, 300, State.Go, GoRequest{ExpectedNext: "1"})
	expectError(t, err, control.ErrConflict)
	if cues := d.state.ListCues(0, 10); len(cues) != 2 || cues[1].Number != "2" {
		t.Errorf("fired cues = %+v, expected 1 and 2", cues)
	}
}

func TestBackAndGoToRestoreTheCompleteLook(t *testing.T) {
	d := newTestDesk(t, testShow)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "4"})
	applyCommand(d, 110, State.Back, BackRequest{})
	applyCommand(d, 112, State.Back, BackRequest{}) // A double press.
	d.expectOutput(125, "rainbow@100/256 wave+solid+sparkle@110/128")
	d.expectOutput(140, "wave+solid+sparkle@110/256")
	d.expectPosition("3", "4", 0)

	applyCommand(d, 200, State.GoTo, GoToRequest{Number: "2", FadeSeconds: new(Seconds(0))})
	d.expectOutput(200, "wave+solid@200/256")
	applyCommand(d, 300, State.GoTo, GoToRequest{Number: "3", ElapsedFrameCount: 15, StartFrame: 999})
	d.expectOutput(302, "wave+solid@200/256 wave+solid+sparkle@287/128")
	d.expectPosition("3", "4", 347)
	_, err := tryCommand(d, 400, State.GoTo, GoToRequest{Number: "9"})
	expectError(t, err, control.ErrNotFound)
}

func TestStopFreezesFadeAndFollowUntilGo(t *testing.T) {
	d := newTestDesk(t, testShow)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "3"})
	if status := applyCommand(d, 115, State.Stop, struct{}{}); !status.IsStopped {
		t.Errorf("status = %+v", status)
	}
	_, err := tryCommand(d, 160, State.Follow, 160)
	expectError(t, err, control.ErrConflict)
	d.expectOutput(900, "wave+solid+sparkle@100/128")
	applyCommand(d, 1000, State.Go, GoRequest{})
	d.expectOutput(1015, "wave+solid+sparkle@100/256")
	d.expectPosition("3", "4", 1045)

	applyCommand(d, 1046, State.Stop, struct{}{}) // The follow is due, but the stop reaches the log first.
	d.expectPosition("3", "4", 0)
	applyCommand(d, 2000, State.Go, GoRequest{})
	d.expectPosition("3", "4", 2000)
}

func TestManualCueCancelsTheFollowAndTheNextGoIsComplete(t *testing.T) {
	d := newTestDesk(t, strings.Replace(testShow, "effect: wave}", "effect: wave, follow: 5}", 1))
	applyCommand(d, 100, State.Go, GoRequest{})
	applyCommand(d, 110, State.FireCue, CueRequest{Layer: Layer{Effect: EffectBlackout}})
	d.expectPosition("1", "2", 0)
	applyCommand(d, 200, State.Go, GoRequest{})
	d.expectOutput(260, "wave+solid@200/256")
}

func TestStatusSaysWhenASingleCueReplacesTheCurrentOne(t *testing.T) {
	d := newTestDesk(t, testShow)
	expectOverridden := func(step string, expected bool) {
		if isOverridden := d.state.GetStatus().IsOverridden; isOverridden != expected {
			t.Errorf("after %s, IsOverridden = %t, expected %t", step, isOverridden, expected)
		}
	}
	applyCommand(d, 100, State.Go, GoRequest{})
	applyCommand(d, 110, State.FireCue, CueRequest{Layer: Layer{Effect: EffectSolid, Sections: []string{"A"}}})
	expectOverridden("a cue for one section", false)
	applyCommand(d, 120, State.FireCue, CueRequest{Layer: Layer{Effect: EffectSolid}})
	expectOverridden("a cue for the whole venue", true)
	applyCommand(d, 200, State.Go, GoRequest{})
	expectOverridden("GO", false)
}

func TestEditingKeepsThePositionAndRefusesAStaleVersion(t *testing.T) {
	d := newTestDesk(t, testShow)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "2"})
	edited := parseTestShow(t, strings.Replace(testShow, "  - {number: 3", "  - {number: 2.5, effect: text}\n  - {number: 3", 1))
	edited.Version = 1
	applyCommand(d, 110, State.LoadShow, edited)
	d.expectPosition("2", "2.5", 0)
	_, err := tryCommand(d, 120, State.LoadShow, edited)
	expectError(t, err, control.ErrConflict)

	// Deleting the current and the next cue together must not rewind the show.
	applyCommand(d, 130, State.LoadShow, parseTestShow(t, strings.Replace(testShow, "  - {number: 2, effect: solid, sections: [A], fade: 2}\n", "", 1)))
	d.expectPosition("2", "3", 0)
	applyCommand(d, 140, State.LoadShow, parseTestShow(t, strings.Replace(testShow, "Test", "Encore", 1)))
	d.expectPosition("", "1", 0)
	d.expectOutput(200, "wave+solid@100/256")
}

func TestMediaMustExistAndRunningCuesKeepTheirContent(t *testing.T) {
	d, withMedia := newTestDesk(t, testShow), parseTestShow(t, "name: M\ncues: [{effect: media, params: {media: logo}}]")
	if _, err := tryCommand(d, 1, State.LoadShow, withMedia); err == nil || !strings.Contains(err.Error(), `cue "1": media "logo" has not been uploaded`) {
		t.Errorf("error = %v", err)
	}
	first, second := control.Hash{1}, control.Hash{2}
	applyCommand(d, 2, State.AddMedia, MediaItem{Name: "logo", Hash: first})
	applyCommand(d, 3, State.LoadShow, withMedia)
	applyCommand(d, 4, State.Go, GoRequest{})
	applyCommand(d, 5, State.AddMedia, MediaItem{Name: "logo", Hash: second})
	if hashes := d.state.ListMediaHashes(); !hashes[first] || !hashes[second] || d.state.Timeline.GetEntry(9).Cues[0].Look.Media["logo"] != first {
		t.Errorf("needed hashes = %v, expected the running and the new content", hashes)
	}
	_, err := tryCommand(d, 6, State.DeleteMedia, "logo")
	expectError(t, err, control.ErrConflict)
	_, err = tryCommand(d, 7, State.AddMedia, MediaItem{Name: "huge", Size: MaxLibrarySize + 1})
	expectError(t, err, control.ErrConflict)
}

func TestWinnerCueDoesNotShowAnEarlierWinner(t *testing.T) {
	d, winner := newTestDesk(t, testShow), CueRequest{Layer: Layer{Effect: EffectWinner}}
	applyCommand(d, 10, State.FireCue, winner)
	applyCommand(d, 20, State.SetStandings, Standings{WinnerSection: "A"})
	applyCommand(d, 30, State.Go, GoRequest{})
	applyCommand(d, 40, State.FireCue, winner)
	if standings := d.state.Timeline.GetEntry(40).Standings; standings != nil {
		t.Errorf("standings = %+v, expected none", standings)
	}
}

func TestHistoryIsBoundedAndPaged(t *testing.T) {
	d, request := newTestDesk(t, testShow), CueRequest{Layer: Layer{Effect: EffectSolid, Sections: []string{strings.Repeat("a", MaxHistorySize/10)}}}
	for frame := range uint32(12) {
		applyCommand(d, frame, State.FireCue, request)
	}
	for afterID, expected := range map[uint64][]uint64{0: {4, 5}, 5: {6, 7}, 11: {12}, 12: nil, 1<<64 - 1: nil} {
		var ids []uint64
		for _, cue := range d.state.ListCues(afterID, 2) {
			ids = append(ids, cue.ID)
		}
		if !reflect.DeepEqual(ids, expected) {
			t.Errorf("cues after %d = %v, expected %v", afterID, ids, expected)
		}
	}
}

// A hub that restores a snapshot must go on exactly like one that applied every command.
func TestSnapshotAtAnyPointChangesNothing(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		running, restored, frame := newTestDesk(t, testShow), newTestDesk(t, testShow), uint32(0)
		for range rapid.IntRange(1, 25).Draw(r, "command count") {
			frame += rapid.Uint32Range(0, 50).Draw(r, "gap")
			command, number := rapid.IntRange(0, 6).Draw(r, "command"), fmt.Sprint(rapid.IntRange(1, 5).Draw(r, "number"))
			for _, d := range []*testDesk{running, restored} {
				_, _ = [...]func() (any, error){ // A refusal is one more outcome on which both must agree.
					func() (any, error) { return tryCommand(d, frame, State.Go, GoRequest{}) },
					func() (any, error) { return tryCommand(d, frame, State.Back, BackRequest{}) },
					func() (any, error) { return tryCommand(d, frame, State.Stop, struct{}{}) },
					func() (any, error) { return tryCommand(d, frame, State.GoTo, GoToRequest{Number: number}) },
					func() (any, error) { return tryCommand(d, frame, State.Follow, d.state.GetStatus().FollowFrame) },
					func() (any, error) { return tryCommand(d, frame, State.SetMaster, MasterRequest{0.5, 1}) },
					func() (any, error) {
						return tryCommand(d, frame, State.FireCue, CueRequest{Layer: Layer{Effect: EffectText}, FadeSeconds: 1})
					},
				}[command]()
			}
			snapshot, err := json.Marshal(restored.state)
			restored.state = State{}
			if err := errors.Join(err, json.Unmarshal(snapshot, &restored.state)); err != nil {
				r.Fatal(err)
			}
			if !reflect.DeepEqual(running.state, restored.state) {
				r.Fatalf("the states differ after %s", snapshot)
			}
		}
	})
}
