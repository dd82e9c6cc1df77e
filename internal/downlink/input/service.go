package input

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/venueclock"
)

var hubRoles = []config.Role{config.RoleHub}

// Clock reads the venue clock.
type Clock interface {
	Read() venueclock.Reading
}

// Service is one hub's part of lighting input.
type Service struct {
	// State holds the settings.
	State *control.Section[State]

	env       *platform.Environment
	endpoint  *transport.Endpoint
	machine   *control.Machine
	clock     Clock
	renderers *render.Cache
	desk      Desk

	setSettings *control.Command[client.InputSettings, client.InputSettings]
	logTrigger  *control.Command[trigger, uint64]

	layout *control.Value[*layout]
	live   *liveStore
	// The listener writes sampled, status and commands.
	sampled  *control.Value[*picture]
	status   *control.Value[[]client.InputStatus]
	commands chan command

	commandCounts    *prometheus.CounterVec
	lastCommandError *control.Value[string]
}

// NewService registers the sections on machine and the relay on endpoint, and becomes the renderers' live source.
func NewService(env *platform.Environment, endpoint *transport.Endpoint, machine *control.Machine, clock Clock, renderers *render.Cache, desk Desk) *Service {
	s := &Service{
		State: control.NewSection(machine, "inputs", State{Settings: client.InputSettings{Inputs: []client.Input{}}}),
		env:   env, endpoint: endpoint, machine: machine, clock: clock, renderers: renderers, desk: desk,
		layout:           control.NewValue(&layout{}),
		sampled:          control.NewValue[*picture](nil),
		status:           control.NewValue([]client.InputStatus{}),
		commands:         make(chan command, maxQueuedCommandCount),
		lastCommandError: control.NewValue(""),
		commandCounts: promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "serinth_input_commands_total",
			Help: "Commands from desks and timecode on this hub, by outcome: submitted, obsolete, failed, or dropped by a full queue.",
		}, []string{"outcome"}),
	}
	s.live = newLiveStore(s.State, s.layout)
	renderers.Sources.Live = s.live
	s.setSettings = control.NewCommand(s.State, "set", func(state State, settings client.InputSettings, _ control.Meta) (State, client.InputSettings, error) {
		return applySettings(state, settings, machine.Membership.Get())
	})
	s.logTrigger = control.NewCommand(control.NewSection(machine, "input_triggers", triggerLog{}), "add", applyTrigger)
	transport.HandleCall(endpoint, historyMethod, hubRoles, s.handleHistory)
	endpoint.HandleStream(relayService, hubRoles, s.serveRelay)
	transport.HandleCall(endpoint, statusMethod, hubRoles, func(context.Context, config.Name, struct{}) (client.InputHubStatus, error) { return s.GetStatus(), nil })
	env.Metrics.MustRegister(prometheus.CollectorFunc(s.collectMetrics))
	return s
}

// SetSettings checks settings against the venue and the show, and commits them. It returns them with the input hubs filled in.
func (s *Service) SetSettings(ctx context.Context, idempotencyKey string, settings client.InputSettings) (client.InputSettings, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return settings, err
	}
	loaded, err := s.machine.WaitForVenue(ctx)
	if err != nil {
		return settings, err
	}
	if err := validateSettings(settings, loaded.Venue); err != nil {
		return settings, control.Reject(err)
	}
	if settings.FallbackCue != "" && s.desk.Playback.Get().Show.FindCue(settings.FallbackCue) < 0 {
		return settings, control.Reject(fmt.Errorf("fallback_cue is %q, but the loaded show has no such cue", settings.FallbackCue))
	}
	return s.setSettings.Submit(ctx, idempotencyKey, settings)
}

// Run works until ctx ends, and then returns nil.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.runListener(ctx) })
	workers.Go(func() { s.runSubscriptions(ctx) })
	workers.Go(func() { s.runCommands(ctx) })
	workers.Go(func() { s.runHistory(ctx) })
	workers.Go(func() { s.live.runDeadlines(ctx, s.clock) })
	workers.Go(func() { s.machine.RunWhileLeader(ctx, s.runFallback) })
	workers.Go(func() { s.machine.RunWhileLeader(ctx, s.runFeedback) })
	for ctx.Err() == nil {
		state, stateChanged := s.State.Watch()
		loaded, venueChanged := s.machine.LoadedVenue.Watch()
		if loaded == nil || len(state.Settings.Inputs) == 0 {
			s.layout.Set(&layout{})
		} else {
			s.layout.Set(newLayout(state, loaded.Venue, s.renderers.Get(loaded.Venue)))
		}
		select {
		case <-ctx.Done():
		case <-stateChanged:
		case <-venueChanged:
		}
	}
	return nil
}

// runCommands submits the listener's commands one at a time, which keeps their order.
func (s *Service) runCommands(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-s.commands:
			result, err := s.submitCommand(ctx, c)
			if err != nil {
				result = "failed"
				s.lastCommandError.Set(fmt.Sprintf("%s %q: %v", c.Kind, c.Value, err))
			}
			s.commandCounts.WithLabelValues(result).Inc()
		}
	}
}

func (s *Service) submitCommand(ctx context.Context, c command) (result string, err error) {
	age := s.clock.Read().Time.Sub(c.ReceivedAt)
	if age >= c.getMaxAge() {
		return "", fmt.Errorf("command waited %v, limit %v", age, c.getMaxAge())
	}
	ctx, cancel := context.WithTimeout(control.WithIssueTime(ctx, c.ReceivedAt), c.getMaxAge()-age)
	defer cancel()
	c.Hub = s.env.Config.Name
	id, err := s.logTrigger.Submit(ctx, "", c.trigger)
	if err != nil || id == 0 {
		return "obsolete", err
	}
	return "submitted", ignoreKeyReuse(c.run(ctx, s.desk, fmt.Sprint("input/", id)))
}

// ignoreKeyReuse accepts that the other hub's copy took effect with slightly different arguments, such as its start frame.
func ignoreKeyReuse(err error) error {
	if rejection, isRejection := errors.AsType[*control.RejectionError](err); isRejection && rejection.Message == control.ErrKeyReused.Error() {
		return nil
	}
	return err
}
