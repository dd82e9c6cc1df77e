package show

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/radio"
)

const (
	// maxLeadFrameCount is how far beyond the earliest frame a cue may be scheduled. Start frames never
	// fall, so it is also the longest that a scheduled cue can delay a blackout.
	maxLeadFrameCount = 2
	// maxCatchUpFrameCount is how late a follow may be and still keep its time base. After a longer
	// outage the show resumes from there, instead of rushing through the cues that it missed.
	maxCatchUpFrameCount = 5 * radio.FrameRate
)

// Position is where the playback is in the show.
type Position struct {
	Current string `json:"current,omitempty"` // The number of the current cue.
	Next    string `json:"next,omitempty"`    // The number of the cue that GO fires.
	// IsTracking means that the output has the current cue's complete look, so the following cue adds only its own layers.
	IsTracking bool `json:"tracking,omitempty"`
	IsStopped  bool `json:"stopped,omitempty"`
	// Wait runs until the next cue starts by itself. It is nil if that cue needs a GO.
	Wait *Ramp `json:"wait,omitempty"`
	// FollowCount is the number of cues that have started by themselves since an operator last fired one from the list.
	FollowCount int `json:"follow_count,omitempty"`
	// LastPress is the last GO or BACK that took effect. The frames are those of its [Stamp].
	LastPress           string `json:"last_press,omitempty"`
	LastPressFrame      uint32 `json:"last_press_frame,omitempty"`
	LastPressIssueFrame uint32 `json:"last_press_issue_frame,omitempty"`
}

func (s State) findCurrent() int { return s.Show.FindCue(s.Position.Current) }
func (s State) findNext() int    { return s.Show.FindCue(s.Position.Next) }

func (s State) getNumber(index int) string {
	if index < 0 {
		return ""
	}
	return s.Show.Cues[index].Number
}

// GetFollowFrame returns the frame at which the next cue starts by itself, if it does.
func (s State) GetFollowFrame() (frame uint32, isPending bool) {
	if wait := s.Position.Wait; wait != nil && !wait.IsPaused {
		return wait.StartFrame + wait.FrameCount, true
	}
	return 0, false
}

// LoadShow replaces the show with a valid one, and leaves the output unchanged. A show of the same
// name keeps its position, so that it can be edited while it runs.
func (s State) LoadShow(show Show, _ Stamp) (State, Status, error) {
	previous := cmp.Or(s.Show, &Show{})
	if show.Version != 0 && show.Version != previous.Version {
		return State{}, Status{}, fmt.Errorf("the show was edited from version %d, but version %d is loaded: %w", show.Version, previous.Version, control.ErrConflict)
	}
	if err := show.checkCues(func(index int) error { _, err := s.resolveMedia(show.Cues[index].GetLook()); return err }); err != nil {
		return State{}, Status{}, err
	}
	show.Version = previous.Version + 1
	s.Show = &show
	switch current := s.findCurrent(); {
	case show.Name == previous.Name && current >= 0:
		s.Position.Next = s.getNumber(show.findNext(current))
		if _, isAutomatic := show.Cues[current].GetWait(); !isAutomatic || s.Position.Next == "" {
			s.Position.Wait = nil
		}
	case show.Name == previous.Name && s.Position.Current != "": // The current cue was deleted.
		next := previous.FindCue(s.Position.Next)
		for next >= 0 && next < len(previous.Cues) && show.FindCue(previous.Cues[next].Number) < 0 {
			next++
		}
		s.Position = Position{Current: s.Position.Current}
		if next >= 0 && next < len(previous.Cues) {
			s.Position.Next = previous.Cues[next].Number
		}
	default:
		s.Position = Position{Next: show.Cues[0].Number}
	}
	return s, s.GetStatus(), nil
}

// GoToRequest is the argument of go to cue.
type GoToRequest struct {
	Number      string   `json:"number"`
	FadeSeconds *Seconds `json:"fade,omitempty" doc:"Default: the cue's own fade time."`
	// ElapsedFrameCount and StartFrame let timecode join a cue in progress, and start one on an exact frame.
	ElapsedFrameCount uint32 `json:"elapsed_frame_count,omitempty" maximum:"2592000" doc:"Show the cue as if it had started this many frames earlier."`
	StartFrame        uint32 `json:"start_frame,omitempty" doc:"Start at this frame if it is at most 2 frames after the earliest possible one."`
}

// GoTo restores the complete look of a cue.
func (s State) GoTo(request GoToRequest, stamp Stamp) (State, Status, error) {
	index := s.Show.FindCue(request.Number)
	if index < 0 {
		return State{}, Status{}, fmt.Errorf("the show has no cue %.40q: %w", request.Number, control.ErrNotFound)
	}
	if err := checkRange("fade", request.FadeSeconds, 0, MaxSeconds); err != nil {
		return State{}, Status{}, err
	}
	stamp.StartFrame = min(max(stamp.StartFrame, request.StartFrame), stamp.StartFrame+maxLeadFrameCount)
	fade := *cmp.Or(request.FadeSeconds, &s.Show.Cues[index].FadeSeconds)
	return s.fireListedCue(index, s.Show.getCompleteLook(index), fade, request.ElapsedFrameCount, stamp)
}

// Follow fires the next cue of a wait that ends at dueFrame. If it is late, the cue keeps its time base.
func (s State) Follow(dueFrame uint32, stamp Stamp) (State, Status, error) {
	if frame, isPending := s.GetFollowFrame(); !isPending || frame != dueFrame || dueFrame > stamp.StartFrame+maxLeadFrameCount {
		return State{}, Status{}, fmt.Errorf("no follow is due at frame %d: %w", dueFrame, control.ErrConflict)
	}
	stamp.StartFrame = max(stamp.StartFrame, dueFrame, s.Timeline.GetNewestEntry().StartFrame)
	lateness := stamp.StartFrame - dueFrame
	if lateness > maxCatchUpFrameCount {
		lateness = 0
	}
	followed, status, err := s.fireNext(lateness, stamp)
	followed.Position.FollowCount = s.Position.FollowCount + 1
	return followed, status, err
}

// Stop freezes the running fades and the wait for the next cue. Effects keep moving.
func (s State) Stop(_ struct{}, stamp Stamp) (State, Status, error) {
	isFading := slices.ContainsFunc(s.Timeline.GetNewestEntry().Cues, func(cue ActiveCue) bool { return cue.Level.IsRunning(stamp.StartFrame) })
	if _, isWaiting := s.GetFollowFrame(); isFading || isWaiting {
		s = s.changeFades(Ramp.pause, stamp)
		if wait := s.Position.Wait; wait != nil && !wait.IsPaused { // It is due, but its follow has not been applied.
			s.Position.Wait = &Ramp{IsPaused: true}
		}
		s.Position.IsStopped, s.Position.LastPress = true, ""
	}
	return s, s.GetStatus(), nil
}

func (s State) changeFades(change func(Ramp, uint32) Ramp, stamp Stamp) State {
	s.Timeline = s.Timeline.withFadesChanged(stamp, change)
	if s.Position.Wait != nil {
		s.Position.Wait = new(change(*s.Position.Wait, s.Timeline.GetNewestEntry().StartFrame))
	}
	return s
}

func (s State) fireNext(elapsedFrameCount uint32, stamp Stamp) (State, Status, error) {
	index := s.findNext()
	switch {
	case s.Show == nil:
		return State{}, Status{}, fmt.Errorf("no show is loaded: %w", control.ErrConflict)
	case index < 0:
		return State{}, Status{}, fmt.Errorf("cue %q is the last of the show: %w", s.Position.Current, control.ErrConflict)
	}
	// The cue's own layers leave the earlier cues' effects running without a restart.
	look := s.Show.Cues[index].GetLook()
	if !s.Position.IsTracking || index != s.findCurrent()+1 {
		look = s.Show.getCompleteLook(index)
	}
	return s.fireListedCue(index, look, s.Show.Cues[index].FadeSeconds, elapsedFrameCount, stamp)
}

func (s State) fireListedCue(index int, look *Look, fade Seconds, elapsedFrameCount uint32, stamp Stamp) (State, Status, error) {
	listed := s.Show.Cues[index]
	listed.FadeSeconds = fade
	s, cue, err := s.startCue(Cue{Number: listed.Number, CueRequest: listed.CueRequest}, look, elapsedFrameCount, stamp)
	if err != nil {
		return State{}, Status{}, err
	}
	position := &s.Position
	position.Current, position.Next = listed.Number, s.getNumber(s.Show.findNext(index))
	position.IsTracking, position.IsStopped, position.Wait, position.FollowCount = true, false, nil, 0
	if wait, isAutomatic := listed.GetWait(); isAutomatic && position.Next != "" {
		dueFrame := max(cue.StartFrame+wait.GetFrameCount(), elapsedFrameCount) - elapsedFrameCount
		startFrame := min(cue.StartFrame, dueFrame)
		position.Wait = &Ramp{StartFrame: startFrame, FrameCount: dueFrame - startFrame}
	}
	return s, s.GetStatus(), nil
}
