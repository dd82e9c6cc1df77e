package show

import (
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/control"
)

func newManualDesk(t *testing.T) *testDesk {
	return newTestDesk(t, "name: Test\ncues:\n"+strings.Repeat("  - {effect: wave}\n", 9))
}

func (d *testDesk) expectBackConflict(frame uint32, expectedCurrent string) {
	d.t.Helper()
	_, err := tryCommand(d, frame, State.Back, BackRequest{expectedCurrent})
	expectError(d.t, err, control.ErrConflict)
}

func TestDoublePressIsRecognisedIfBothHalvesAreDelayed(t *testing.T) {
	d := newManualDesk(t)
	d.commitDelay = 30
	applyCommand(d, 130, State.Go, GoRequest{})
	d.commitDelay = 56
	if status := applyCommand(d, 160, State.Go, GoRequest{}); !status.IsRepeat {
		t.Errorf("a GO issued at frame 104, after one issued at frame 100, gave %+v, expected a repeat", status)
	}
}

func TestPressIssuedLongBeforeThePreviousOneFires(t *testing.T) {
	d := newManualDesk(t)
	applyCommand(d, 130, State.Go, GoRequest{})
	d.commitDelay = 60
	applyCommand(d, 160, State.Go, GoRequest{})
	d.expectPosition("2", "3", 0)
}

func TestDoublePressIsRecognisedAcrossAnElection(t *testing.T) {
	d := newManualDesk(t)
	for _, press := range []struct {
		issueFrame, startFrame uint32
		isRepeat               bool
	}{
		{100, 100, false},
		{108, 130, true}, // Made with the first, and delayed.
		{92, 131, true},  // Made just before the first, at another hub.
		{109, 140, false},
		{139, 141, true}, // Made a second after a press that was delayed.
	} {
		d.commitDelay = press.startFrame - press.issueFrame
		if status := applyCommand(d, press.startFrame, State.Go, GoRequest{}); status.IsRepeat != press.isRepeat {
			t.Errorf("%+v gave %+v", press, status)
		}
	}
	d.commitDelay = 0
	applyCommand(d, 200, State.GoTo, GoToRequest{Number: "5"})
	applyCommand(d, 300, State.Back, BackRequest{})
	d.commitDelay = 25
	applyCommand(d, 330, State.Back, BackRequest{})
	d.expectPosition("4", "5", 0)
}

func TestBackFiresOnlyFromTheExpectedCue(t *testing.T) {
	d := newManualDesk(t)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "5"})
	d.expectBackConflict(150, "6") // Nobody has gone back from it.
	applyCommand(d, 200, State.Back, BackRequest{"5"})
	if status := applyCommand(d, 300, State.Back, BackRequest{"5"}); !status.IsRepeat {
		t.Errorf("the second BACK from cue 5 gave %+v, expected a repeat", status)
	}
	for _, expected := range []string{"3", "6", "unknown"} {
		d.expectBackConflict(400, expected)
	}
	applyCommand(d, 500, State.Back, BackRequest{"4"})
	d.expectPosition("3", "4", 0)
}

func TestBackFromAScreenThatIsBehindEndsAChainOnce(t *testing.T) {
	d := newTestDesk(t, "name: Test\ncues:\n"+strings.Repeat("  - {effect: wave, auto_continue: 0.2}\n", 20))
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "2"})
	for frame := uint32(106); frame <= 142; frame += 6 {
		applyCommand(d, frame, State.Follow, frame)
	}
	d.expectPosition("9", "10", 148)
	for _, expected := range []string{"2", "10"} { // Left over a second ago, and not reached.
		d.expectBackConflict(143, expected)
	}
	applyCommand(d, 143, State.Back, BackRequest{"7"})
	d.expectPosition("6", "7", 0)
	if status := applyCommand(d, 153, State.Back, BackRequest{"7"}); !status.IsRepeat {
		t.Errorf("the second BACK from cue 7 gave %+v, expected a repeat", status)
	}
	d.expectBackConflict(153, "8") // The chain has ended.
}

func TestRepeatedBackIsRecognisedByTheListsOrder(t *testing.T) {
	d := newTestDesk(t, "name: Test\ncues: [{number: a, effect: wave, next: c}, {number: \u00e9, effect: wave}, {number: c, effect: wave}]")
	const decomposed = "e\u0301"
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: decomposed})
	applyCommand(d, 200, State.Back, BackRequest{decomposed})
	if status := applyCommand(d, 300, State.Back, BackRequest{decomposed}); !status.IsRepeat {
		t.Errorf("the second BACK gave %+v, expected a repeat", status)
	}
	applyCommand(d, 400, State.GoTo, GoToRequest{Number: "c"})
	d.expectBackConflict(500, "a") // No cue follows the current one.
}

func TestBackAcceptsOnlyCuesThatAFollowHasLeft(t *testing.T) {
	d := newTestDesk(t, testShow) // Cue 3 is followed by 4, and 4 by 5, which needs a GO.
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "2"})
	applyCommand(d, 110, State.Go, GoRequest{})
	d.expectBackConflict(111, "2")
	applyCommand(d, 170, State.Follow, 170)
	applyCommand(d, 171, State.GoTo, GoToRequest{Number: "2"})
	d.expectBackConflict(172, "3")
	d.expectBackConflict(172, "4")

	applyCommand(d, 180, State.GoTo, GoToRequest{Number: "4", ElapsedFrameCount: 25})
	applyCommand(d, 182, State.FireCue, CueRequest{Layer: Layer{Effect: EffectWave, Sections: []string{"A"}}})
	applyCommand(d, 185, State.Follow, 185)
	d.expectBackConflict(186, "2")
	applyCommand(d, 186, State.Back, BackRequest{"4"}) // The chain has reached its last cue.
	d.expectPosition("3", "4", 0)
}

func TestSecondOperatorsResumeFiresNoCue(t *testing.T) {
	d := newTestDesk(t, testShow)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "2"})
	applyCommand(d, 110, State.Stop, struct{}{})
	for _, frame := range []uint32{200, 215} {
		status := applyCommand(d, frame, State.Go, GoRequest{ExpectedNext: "3", IsResumeOnly: true})
		if status.IsStopped || status.IsRepeat != (frame == 215) {
			t.Errorf("the GO at frame %d gave %+v", frame, status)
		}
	}
	d.expectPosition("2", "3", 0)
}

func TestBackRefusesACueOfThePreviousShow(t *testing.T) {
	d := newManualDesk(t)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "5"})
	applyCommand(d, 101, State.LoadShow, parseTestShow(t, strings.Replace(testShow, "name: Test", "name: Other", 1)))
	d.expectBackConflict(102, "5")
}
