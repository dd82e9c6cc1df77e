package input

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/radio"
)

const (
	// pairingWindow is how far apart the two input hubs may receive the copies of one command.
	pairingWindow = 250 * time.Millisecond
	// maxPressAge is how late a press may still take effect. A GO that fires seconds late does more harm than none.
	maxPressAge = 2 * time.Second
	// maxStateAge is the same for a state, which is better late than never.
	maxStateAge = 10 * time.Second
	// pressRetention outlasts every press that could still be paired.
	pressRetention = maxPressAge + 2*pairingWindow
	maxPressCount  = 1024
)

// trigger identifies a command well enough to recognise the other input hub's copy.
type trigger struct {
	Hub   config.Name `json:"hub"`
	Kind  string      `json:"kind"`
	Value string      `json:"value,omitempty"`
	// IsState says that the command sets something, so only the newest of its kind matters. Any other is a press.
	IsState bool `json:"is_state,omitempty"`
	// IsInitial says that the hub did not see the state change, but found it so.
	IsInitial  bool            `json:"is_initial,omitempty"`
	ReceivedAt radio.VenueTime `json:"received_at"`
	// Anchor is the time on which the copies agree: ReceivedAt, or the start of a timecode cue.
	Anchor radio.VenueTime `json:"anchor"`
}

func (t trigger) getMaxAge() time.Duration {
	if t.IsState {
		return maxStateAge
	}
	return maxPressAge
}

func (t trigger) isCopyOf(other trigger) bool {
	return t.Kind == other.Kind && t.Value == other.Value && t.Anchor.Sub(other.Anchor).Abs() <= pairingWindow
}

type loggedTrigger struct {
	trigger
	ID       uint64 `json:"id"`
	IsPaired bool   `json:"is_paired,omitempty"`
}

// triggerLog is the section of the control log that pairs the input hubs' commands.
type triggerLog struct {
	Presses []loggedTrigger `json:"presses"`
	// States holds the newest trigger of each kind.
	States map[string]loggedTrigger `json:"states"`
}

// applyTrigger returns the ID that all copies of a command share, or 0 if the command is obsolete.
func applyTrigger(log triggerLog, t trigger, meta control.Meta) (triggerLog, uint64, error) {
	if meta.Epoch == 0 {
		return log, 0, fmt.Errorf("the leader's venue clock is not synchronised: %w", control.ErrTryAgain)
	} else if age := meta.ReceivedAt.Sub(t.ReceivedAt); age > t.getMaxAge() {
		return log, 0, fmt.Errorf("command is %v old, limit %v", age.Round(time.Millisecond), t.getMaxAge())
	}
	if t.IsState {
		switch newest, exists := log.States[t.Kind]; {
		case exists && t.IsInitial && t.Value == newest.Value:
			return log, 0, nil // A hub that has restarted must not undo what operators have done since.
		case exists && t.isCopyOf(newest.trigger):
			return log, newest.ID, nil
		case exists && t.ReceivedAt < newest.ReceivedAt:
			return log, 0, nil
		}
		states := map[string]loggedTrigger{}
		maps.Copy(states, log.States)
		states[t.Kind], log.States = loggedTrigger{trigger: t, ID: meta.Index}, states
		return log, meta.Index, nil
	}
	presses := slices.DeleteFunc(slices.Clone(log.Presses), func(press loggedTrigger) bool { return meta.ReceivedAt.Sub(press.ReceivedAt) > pressRetention })
	index := slices.IndexFunc(presses, func(press loggedTrigger) bool {
		return !press.IsPaired && press.Hub != t.Hub && t.isCopyOf(press.trigger)
	})
	if index >= 0 {
		presses[index].IsPaired, log.Presses = true, presses
		return log, presses[index].ID, nil
	} else if len(presses) == maxPressCount {
		return log, 0, fmt.Errorf("more than %d commands arrived in %v", maxPressCount, pressRetention)
	}
	log.Presses = append(presses, loggedTrigger{trigger: t, ID: meta.Index})
	return log, meta.Index, nil
}
