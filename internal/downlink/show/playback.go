package show

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/radio"
)

const (
	// CueDelay is the least time from the leader's receipt of a command to its first frame.
	CueDelay = 100 * time.Millisecond
	// MaxHistoryLength is the number of fired cues that are kept. The oldest are removed first.
	MaxHistoryLength = 100_000
	// MaxStandingCount is the number of sections in a leaderboard snapshot.
	MaxStandingCount = 24
)

// Cue is the record of a fired cue.
type Cue struct {
	ID         uint64 `json:"id" doc:"1 for the first cue, then consecutive."`
	StartFrame uint32 `json:"start_frame"`
	Revision   uint32 `json:"revision"`
	Seed       uint32 `json:"seed"`
	CueRequest
}

// State is the playback's section of the control state.
type State struct {
	Timeline *Timeline `json:"timeline"`
	History  []Cue     `json:"history"` // In firing order.
}

// ListCues returns at most limit cues whose IDs are above afterID, in firing order.
func (s State) ListCues(afterID uint64, limit int) []Cue {
	if len(s.History) == 0 || afterID >= s.getLastCueID() {
		return []Cue{}
	}
	cues := s.History[max(afterID+1, s.History[0].ID)-s.History[0].ID:]
	return slices.Clip(cues[:min(limit, len(cues))])
}

func (s State) getLastCueID() uint64 {
	if len(s.History) == 0 {
		return 0
	}
	return s.History[len(s.History)-1].ID
}

// withCue fires a valid request.
func (s State) withCue(stamp Stamp, request CueRequest) (State, Cue) {
	cue := Cue{ID: s.getLastCueID() + 1, Revision: stamp.Revision, CueRequest: request}
	cue.Seed = (stamp.Revision*0x9e3779b1 ^ stamp.StartFrame) * 0x85ebca6b
	active := ActiveCue{ID: cue.ID, Seed: cue.Seed, Look: request.GetLook()}
	s.Timeline = s.Timeline.WithCue(stamp, active, toFrameCount(request.FadeSeconds))
	cue.StartFrame = s.Timeline.GetNewestEntry().StartFrame
	// Appending in place is safe: earlier states have shorter slices, and only the newest is appended to.
	s.History = append(s.History[max(0, len(s.History)+1-MaxHistoryLength):], cue)
	return s, cue
}

// Playback is the replicated timeline and the commands that change it.
type Playback struct {
	*control.Section[State]

	machine      *control.Machine
	fireCue      *control.Command[CueRequest, Cue]
	setStandings *control.Command[[]string, struct{}]
}

// NewPlayback registers the playback's section and commands on machine.
func NewPlayback(machine *control.Machine) *Playback {
	section := control.NewSection(machine, "playback", State{Timeline: &Timeline{}})
	return &Playback{
		Section:      section,
		machine:      machine,
		fireCue:      control.NewCommand(section, "fire_cue", withStamp(applyFireCue)),
		setStandings: control.NewCommand(section, "set_standings", withStamp(applySetStandings)),
	}
}

// GetTimeline returns the newest timeline that this hub has applied.
func (p *Playback) GetTimeline() *Timeline {
	return p.Get().Timeline
}

// FireCue starts a cue and returns its record once a majority of the hubs has stored it. A request
// that is invalid, or names a section that the venue lacks, gives a *RequestError.
func (p *Playback) FireCue(ctx context.Context, idempotencyKey string, request CueRequest) (Cue, error) {
	if err := p.checkRequest(&request); err != nil {
		return Cue{}, &RequestError{err}
	}
	return p.fireCue.Submit(ctx, idempotencyKey, request)
}

// SetStandings replaces the snapshot that the leaderboard effect shows. sections is in rank order.
func (p *Playback) SetStandings(ctx context.Context, sections []string) error {
	_, err := p.setStandings.Submit(ctx, "", sections[:min(len(sections), MaxStandingCount)])
	return err
}

// RequestError is the reason for refusing a request before it reached the control log.
type RequestError struct{ Cause error }

func (e *RequestError) Error() string { return e.Cause.Error() }
func (e *RequestError) Unwrap() error { return e.Cause }

func (p *Playback) checkRequest(request *CueRequest) error {
	if err := request.Validate(); err != nil {
		return err
	}
	if loaded := p.machine.LoadedVenue.Get(); loaded != nil {
		return request.CheckSections(loaded.Venue)
	}
	return request.CheckSections(nil)
}

// withStamp adapts a function of a Stamp to a control command. The command waits for a synchronised leader.
func withStamp[C, R any](apply func(State, C, Stamp) (State, R, error)) func(State, C, control.Meta) (State, R, error) {
	return func(state State, command C, meta control.Meta) (State, R, error) {
		if meta.Epoch == 0 {
			var zero R
			return state, zero, fmt.Errorf("the leader's venue clock is not synchronised: %w", control.ErrTryAgain)
		}
		earliest := meta.ReceivedAt + radio.VenueTime(CueDelay)
		return apply(state, command, Stamp{Revision: uint32(meta.Index), StartFrame: radio.GetFrameAt(earliest-1) + 1})
	}
}

func applyFireCue(state State, request CueRequest, stamp Stamp) (State, Cue, error) {
	state, cue := state.withCue(stamp, request)
	return state, cue, nil
}

func applySetStandings(state State, sections []string, stamp Stamp) (State, struct{}, error) {
	state.Timeline = state.Timeline.WithStandings(stamp, sections)
	return state, struct{}{}, nil
}
