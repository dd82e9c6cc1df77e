package check

import "fmt"

// The promises, as named in summary.json.
const (
	ExactlyOnce     = "exactly_once"
	PlayWindow      = "play_window"
	FrameOrder      = "frame_order"
	CueDurability   = "cue_durability"
	TotalsMonotonic = "totals_monotonic"
	TotalsLag       = "totals_lag"
	DropAccounting  = "drop_accounting"
)

var promiseNames = []string{ExactlyOnce, PlayWindow, FrameOrder, CueDurability, TotalsMonotonic, TotalsLag, DropAccounting}

const maxExampleCount = 5

// Tally counts the checks of one promise and describes its first violations.
type Tally struct {
	Checked    int64    `json:"checked"`
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

func (t *Tally) addViolation(format string, arguments ...any) {
	t.Violations++
	if len(t.Examples) < maxExampleCount {
		t.Examples = append(t.Examples, fmt.Sprintf(format, arguments...))
	}
}

// expect counts one check, and a violation unless isSatisfied.
func (t *Tally) expect(isSatisfied bool, format string, arguments ...any) {
	t.Checked++
	if !isSatisfied {
		t.addViolation(format, arguments...)
	}
}

func (t *Tally) add(other Tally) {
	t.Checked += other.Checked
	t.Violations += other.Violations
	t.Examples = append(t.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(t.Examples))]...)
}
