package show

import (
	"strings"
	"testing"
)

func newManualDesk(t *testing.T) *testDesk {
	return newTestDesk(t, "name: Test\ncues:\n"+strings.Repeat("  - {effect: wave}\n", 9))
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

func TestBackWorksIfTheShowIsAheadOfTheScreen(t *testing.T) {
	d := newManualDesk(t)
	applyCommand(d, 100, State.GoTo, GoToRequest{Number: "6"})
	applyCommand(d, 200, State.Back, BackRequest{ExpectedCurrent: "5"})
	d.expectPosition("5", "6", 0)
}
