package world

import (
	"math"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

// Never is the time of something that does not happen, or is not scheduled yet.
// It leaves room to add any duration of a scenario without overflow.
const Never int64 = math.MaxInt64 / 2

// Phase is a stage of a run.
type Phase int

// The phases, in order.
const (
	PhaseSetup  Phase = iota // Nodes start and bands synchronise.
	PhaseShow                // Cues and events fire, and the promises are checked.
	PhaseDrain               // Bands have stopped reporting, and queues empty.
	PhaseFinish              // Checkers make their final reads and write their results.
	PhaseStop                // Processes end.
)

// Schedule holds the time at which each phase starts. An undecided time is [Never].
// ShowStart and ShowEnd are published together, before the show starts.
type Schedule struct {
	ShowStart, ShowEnd, FinishStart, Stop int64
	// HubClockError is the largest reference clock error of a hub's machine when the show was
	// scheduled. Venue time derives from a hub's clock, so it adds to every other machine's error.
	HubClockError time.Duration
}

// GetStart returns the time at which phase starts.
func (s Schedule) GetStart(phase Phase) int64 {
	return [...]int64{0, s.ShowStart, s.ShowEnd, s.FinishStart, s.Stop}[phase]
}

// GetPhase returns the phase at the given time.
func (s Schedule) GetPhase(at int64) Phase {
	phase := PhaseStop
	for phase > PhaseSetup && at < s.GetStart(phase) {
		phase--
	}
	return phase
}

// Fault is an event of the scenario with its nodes and its times resolved.
type Fault struct {
	scenario.Event
	Nodes []config.Name `json:"nodes,omitempty"`
	// Start and End bound the fault, with End excluded. They are equal for an instant action.
	// A fault ends with the show at the latest, except a kill without a duration, whose End can be [Never].
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// NewFault returns the fault of event, which starts at start in a show that ends at showEnd.
func NewFault(event scenario.Event, nodes []config.Name, start, showEnd int64) Fault {
	end := max(start, showEnd)
	switch {
	case event.Action.IsInstant():
		end = start
	case event.Duration > 0:
		end = min(end, start+int64(event.Duration))
	case event.Action.IsKill():
		end = Never
	}
	return Fault{Event: event, Nodes: nodes, Start: start, End: end}
}

// IsActive reports whether the fault is in force at the given time.
func (f *Fault) IsActive(at int64) bool { return f.Start <= at && at < f.End }

// HasNode reports whether name is a target of the fault.
func (f *Fault) HasNode(name config.Name) bool { return slices.Contains(f.Nodes, name) }

// Leader is the hub that led the control log at a given time.
type Leader struct {
	Name config.Name
	At   int64
}

// State is the changing part of a run.
type State struct {
	Schedule
	// Faults only grows, so an index identifies a fault. It is not sorted by time: the fault of a
	// hub/leader target or of a demo button is appended shortly before it starts.
	Faults []Fault
	// Leaders maps the index of each fired event with a hub/leader target to that hub.
	Leaders map[int]Leader `json:",omitempty"`
	// Reference converts this machine's monotonic clock to reference time.
	Reference Reference
	// MaxClockError is the largest error bound of this machine's reference clock during the show.
	MaxClockError time.Duration
}

// NewState returns the state of a run in [PhaseSetup].
func NewState() *State {
	return &State{Schedule: Schedule{ShowStart: Never, ShowEnd: Never, FinishStart: Never, Stop: Never}}
}

// GetPlayErrorMargin bounds the error of comparing a time on this machine with venue time.
func (s *State) GetPlayErrorMargin() time.Duration { return s.Reference.Error + s.HubClockError }

// IsFaulty reports whether name is the target of an active node fault at the given time.
func (s *State) IsFaulty(name config.Name, at int64) bool {
	for index := range s.Faults {
		if fault := &s.Faults[index]; fault.IsActive(at) && fault.Action.IsNodeFault() && fault.HasNode(name) {
			return true
		}
	}
	return false
}

// Status is the progress of a crowd, or of all processes of a machine.
type Status struct {
	// IsReady is set when a crowd's gateways are linked and its reachable bands play frames.
	IsReady bool
	// IsSilent is set when a crowd has simulated the whole show. On an overloaded machine that is long after its end.
	IsSilent bool
	// IsDrained is set, after the show, when every report copy has an outcome.
	IsDrained bool
	// IsFinished is set when a machine has written all its results.
	IsFinished bool
	// ClockError is the error bound of a machine's reference clock, until the show is scheduled.
	ClockError time.Duration
	// Failure is the reason for which a machine cannot take part in the run.
	Failure string `json:",omitempty"`
}
