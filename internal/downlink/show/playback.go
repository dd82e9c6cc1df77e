package show

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// CueDelay is the least time from the leader's receipt of a command to its first frame.
const CueDelay = 100 * time.Millisecond

// Submitter commits a command, and returns its result once a majority of the hubs has stored it.
// Calls with the same idempotencyKey take effect once. A refusal is a [control.RejectionError].
type Submitter[C, R any] func(ctx context.Context, idempotencyKey string, command C) (R, error)

// Playback is the replicated State. Each Submitter runs the State method of the same name.
type Playback struct {
	*control.Section[State]

	Go           Submitter[GoRequest, Status]
	Back         Submitter[BackRequest, Status]
	Stop         Submitter[struct{}, Status]
	GoTo         Submitter[GoToRequest, Status]
	SetMaster    Submitter[MasterRequest, Status]
	SetBlackout  Submitter[SwitchRequest, Status]
	SetLimiter   Submitter[SwitchRequest, Status]
	SetStandings Submitter[Standings, struct{}]
	AddMedia     Submitter[MediaItem, MediaItem]
	DeleteMedia  Submitter[string, MediaItem]

	machine  *control.Machine
	fireCue  Submitter[CueRequest, Cue]
	loadShow Submitter[Show, Status]
	follow   Submitter[uint32, Status]
}

// NewPlayback registers the playback's section and commands on machine.
func NewPlayback(machine *control.Machine) *Playback {
	section := control.NewSection(machine, "playback", NewState())
	return &Playback{
		Section:      section,
		Go:           newSubmitter(section, "go", State.Go),
		Back:         newSubmitter(section, "back", State.Back),
		Stop:         newSubmitter(section, "stop", State.Stop),
		GoTo:         newSubmitter(section, "go_to", State.GoTo),
		SetMaster:    newSubmitter(section, "set_master", State.SetMaster),
		SetBlackout:  newSubmitter(section, "set_blackout", State.SetBlackout),
		SetLimiter:   newSubmitter(section, "set_limiter", State.SetLimiter),
		SetStandings: newSubmitter(section, "set_standings", State.SetStandings),
		AddMedia:     newSubmitter(section, "add_media", State.AddMedia),
		DeleteMedia:  newSubmitter(section, "delete_media", State.DeleteMedia),
		machine:      machine,
		fireCue:      newSubmitter(section, "fire_cue", State.FireCue),
		loadShow:     newSubmitter(section, "load_show", State.LoadShow),
		follow:       newSubmitter(section, "follow", State.Follow),
	}
}

// newSubmitter registers a command that takes effect CueDelay after the leader received it.
func newSubmitter[C, R any](section *control.Section[State], kind string, apply func(State, C, Stamp) (State, R, error)) Submitter[C, R] {
	return control.NewCommand(section, kind, func(state State, command C, meta control.Meta) (State, R, error) {
		if meta.Epoch == 0 {
			var zero R
			return state, zero, fmt.Errorf("the leader's venue clock is not synchronised: %w", control.ErrTryAgain)
		}
		earliest := meta.ReceivedAt + radio.VenueTime(CueDelay)
		return apply(state, command, Stamp{Revision: uint32(meta.Index), StartFrame: radio.GetFrameAt(earliest-1) + 1, IssueFrame: radio.GetFrameAt(meta.IssuedAt)})
	}).Submit
}

// GetTimeline returns the newest timeline that this hub has applied.
func (p *Playback) GetTimeline() *Timeline {
	return p.Get().Timeline
}

// FireCue is the [Submitter] of [State.FireCue]. It first checks the request, also against the venue.
func (p *Playback) FireCue(ctx context.Context, idempotencyKey string, request CueRequest) (Cue, error) {
	request = request.Normalize()
	if err := request.Validate(); err != nil {
		return Cue{}, control.Reject(err)
	}
	if err := p.checkVenue(ctx, request.CheckVenue); err != nil {
		return Cue{}, err
	}
	return p.fireCue(ctx, idempotencyKey, request)
}

// LoadShow is the [Submitter] of [State.LoadShow]. It first checks the show, also against the venue.
func (p *Playback) LoadShow(ctx context.Context, idempotencyKey string, show Show) (Status, error) {
	normalized := show.normalize()
	if err := normalized.validate(); err != nil {
		return Status{}, control.Reject(err)
	}
	if err := p.checkVenue(ctx, normalized.CheckVenue); err != nil {
		return Status{}, err
	}
	return p.loadShow(ctx, idempotencyKey, *normalized)
}

// checkVenue refuses a request only against the newest venue, since this hub may lag behind an import.
func (p *Playback) checkVenue(ctx context.Context, check func(*venue.Venue) error) error {
	current := &venue.Venue{}
	if loaded := p.machine.LoadedVenue.Get(); loaded != nil {
		current = loaded.Venue
	}
	if check(current) == nil {
		return nil
	}
	if err := p.machine.ReadBarrier(ctx); err != nil {
		return err
	}
	if loaded, err := p.machine.WaitForVenue(ctx); err == nil {
		current = loaded.Venue
	} else if !errors.Is(err, control.ErrNoVenue) {
		return err
	}
	if err := check(current); err != nil {
		return control.Reject(err)
	}
	return nil
}
