package show

import (
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/radio"
)

// maxScreenLagFrameCount is how far a screen may be behind a chain of follows for its BACK to end the chain.
const maxScreenLagFrameCount = radio.FrameRate

// GoRequest is the argument of GO.
type GoRequest struct {
	ExpectedNext string `json:"expected_next,omitempty" doc:"The next cue as the operator saw it. If that cue has fired since, nothing happens; if another is next, the status is 409."`
	IsResumeOnly bool   `json:"resume_only,omitempty" doc:"The operator saw the playback stopped. If it no longer is, nothing happens."`
}

// Go resumes what Stop froze, or else fires the next cue.
func (s State) Go(request GoRequest, stamp Stamp) (State, Status, error) {
	request.ExpectedNext = NormalizeText(request.ExpectedNext)
	isExpected := request.ExpectedNext == "" || request.ExpectedNext == s.Position.Next
	switch {
	case s.isDoublePress("go", stamp), request.IsResumeOnly && !s.Position.IsStopped, !isExpected && request.ExpectedNext == s.Position.Current:
		return s.ignoreRepeat()
	case !isExpected:
		return State{}, Status{}, fmt.Errorf("the next cue is %q, not %.40q: %w", s.Position.Next, request.ExpectedNext, control.ErrConflict)
	}
	s.Position.recordPress("go", stamp)
	if s.Position.IsStopped {
		s = s.changeFades(Ramp.resume, stamp)
		s.Position.IsStopped = false
		return s, s.GetStatus(), nil
	}
	return s.fireNext(0, stamp)
}

// BackRequest is the argument of BACK.
type BackRequest struct {
	ExpectedCurrent string `json:"expected_current,omitempty" doc:"The current cue as the operator saw it. If someone has just gone back from that cue, nothing happens. If a chain of automatic cues left it within the last second, BACK restores the cue before it. If another is current, the status is 409."`
}

// Back restores the complete look of the cue before the current one, and starts no follow.
func (s State) Back(request BackRequest, stamp Stamp) (State, Status, error) {
	expected := NormalizeText(request.ExpectedCurrent)
	isExpected := expected == "" || expected == s.Position.Current
	index := s.findCurrent() - 1
	switch {
	case s.isDoublePress("back", stamp):
		return s.ignoreRepeat()
	case !isExpected && s.hasChainJustLeft(expected, stamp):
		index = s.Show.FindCue(expected) - 1
	case !isExpected && s.Position.LastPress == "back" && expected == s.getNumberAfterCurrent():
		return s.ignoreRepeat()
	case !isExpected:
		return State{}, Status{}, fmt.Errorf("the current cue is %q, not %.40q: %w", s.Position.Current, expected, control.ErrConflict)
	case s.Position.Current != "" && s.findCurrent() < 0: // The current cue was deleted.
		index = s.findNext() - 1
	}
	if index < 0 {
		return State{}, Status{}, fmt.Errorf("no cue comes before the current one: %w", control.ErrConflict)
	}
	s, _, err := s.fireListedCue(index, s.Show.getCompleteLook(index), s.Show.Cues[index].FadeSeconds, 0, stamp)
	if err != nil {
		return State{}, Status{}, err
	}
	s.Position.Wait = nil
	s.Position.recordPress("back", stamp)
	return s, s.GetStatus(), nil
}

// getNumberAfterCurrent returns the cue from which BACK leads to the current one, or "". Unlike Position.Next, it ignores jumps.
func (s State) getNumberAfterCurrent() string {
	if index := s.findCurrent(); index >= 0 && index+1 < len(s.Show.Cues) {
		return s.getNumber(index + 1)
	}
	return ""
}

// hasChainJustLeft reports whether only follows have led from the cue with number to the current one, all within maxScreenLagFrameCount.
func (s State) hasChainJustLeft(number string, stamp Stamp) bool {
	if s.Position.FollowCount == 0 {
		return false
	}
	remainingCount := s.Position.FollowCount + 1 // The follows, and the cue that began the chain.
	for _, cue := range slices.Backward(s.History) {
		if cue.Number == "" { // A single cue.
			continue
		} else if cue.Number == number {
			return s.Show.FindCue(number) >= 0
		}
		if remainingCount--; remainingCount == 0 || stamp.StartFrame >= cue.StartFrame+maxScreenLagFrameCount {
			break
		}
	}
	return false
}

func (p *Position) recordPress(press string, stamp Stamp) {
	p.LastPress, p.LastPressFrame, p.LastPressIssueFrame = press, stamp.StartFrame, stamp.IssueFrame
}

// isDoublePress compares both frames of a stamp. An election can separate two presses that were made
// together, and can bring together a press and its repetition by an operator who saw no effect.
func (s State) isDoublePress(press string, stamp Stamp) bool {
	interval := DefaultMinGoInterval
	if s.Show != nil && s.Show.MinGoInterval != nil {
		interval = *s.Show.MinGoInterval
	}
	elapsed := max(stamp.StartFrame, s.Position.LastPressFrame) - s.Position.LastPressFrame
	issueDistance := max(stamp.IssueFrame, s.Position.LastPressIssueFrame) - min(stamp.IssueFrame, s.Position.LastPressIssueFrame)
	return s.Position.LastPress == press && min(elapsed, issueDistance) < interval.GetFrameCount()
}

func (s State) ignoreRepeat() (State, Status, error) {
	status := s.GetStatus()
	status.IsRepeat = true
	return s, status, nil
}
