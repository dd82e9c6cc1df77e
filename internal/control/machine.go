package control

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/radio"
)

var hubRoles = []config.Role{config.RoleHub}

// Log is the replicated log under a [Machine].
type Log interface {
	// Propose appends data if this hub leads, and returns once it is applied.
	Propose(ctx context.Context, data []byte) (any, error)
	// ReadBarrier returns once this hub has applied every entry that was committed before the call.
	ReadBarrier(ctx context.Context) error
	// IsCaughtUp reports whether this hub has recovered since it started.
	IsCaughtUp() bool
}

// Machine is one hub's replica of the control state.
type Machine struct {
	Membership *Section[Membership]
	Event      *Section[Event]
	Venue      *Section[VenueState]
	// LoadedVenue follows Venue once its blob is decoded. It holds nil until then.
	LoadedVenue   Watchable[*LoadedVenue]
	Mode          *Section[ModeState]
	ShardBindings *Section[ShardBindings]
	Evacuation    *EvacuationLatch
	Blobs         *Blobs
	Nodes         *Nodes

	env       *platform.Environment
	endpoint  *transport.Endpoint
	log       *Value[Log]
	readClock *Value[func() (radio.VenueTime, uint32)]
	sections  map[string]section
	commands  map[string]func(json.RawMessage, Meta) (json.RawMessage, error)

	membershipCommands
	eventCommands
	venueCommands
	setMode            *Command[radio.Mode, struct{}]
	markBindingsSynced *Command[uint64, struct{}]
	observedEvent      atomic.Uint32
	storedEvacuation   *Value[evacuationHistory]
	followedView       *Value[*View]
	leader             *Value[config.Name]
	loadedVenue        *Value[*LoadedVenue]
	commandCounts      *prometheus.CounterVec

	mutex            sync.Mutex // Held while an entry is applied. Guards the fields below.
	appliedIndex     *Value[uint64]
	failure          *Value[error]
	outcomes         *outcomeTable
	internalOutcomes *outcomeTable
	lastDeferral     deferral
}

// NewMachine returns a machine with the membership, event, venue and mode sections, and registers its services on endpoint.
func NewMachine(env *platform.Environment, endpoint *transport.Endpoint) *Machine {
	m := &Machine{
		Evacuation:       newEvacuationLatch(),
		storedEvacuation: NewValue(evacuationHistory{}),
		followedView:     NewValue(loadInitialView(env)),
		env:              env,
		endpoint:         endpoint,
		log:              NewValue[Log](nil),
		readClock:        NewValue(func() (radio.VenueTime, uint32) { return 0, 0 }),
		sections:         map[string]section{},
		commands:         map[string]func(json.RawMessage, Meta) (json.RawMessage, error){},
		leader:           NewValue[config.Name](""),
		loadedVenue:      NewValue[*LoadedVenue](nil),
		appliedIndex:     NewValue[uint64](0),
		failure:          NewValue[error](nil),
		outcomes:         newOutcomeTable(MaxIdempotencyKeyCount, nil),
		internalOutcomes: newOutcomeTable(maxInternalKeyCount, nil),
		commandCounts: promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "serinth_control_commands_total",
			Help: "Control log entries that this hub applied, by outcome.",
		}, []string{"outcome"}),
	}
	m.registerMembership()
	m.registerEvent()
	m.registerVenue()
	m.registerMode()
	m.registerShardBindings()
	m.loadEvacuation()
	m.Blobs = newBlobs(m)
	m.Nodes = newNodes(m)
	transport.HandleCall(endpoint, proposeMethod, hubRoles, m.handleProposal)
	return m
}

// SetLog sets the log. Call it before the endpoint serves.
func (m *Machine) SetLog(log Log) { m.log.Set(log) }

// SetClock sets the source of the times and the epoch in [Meta]. Call it before the endpoint serves.
// While the clock is not synchronised, read must return time 0 and epoch 0.
func (m *Machine) SetClock(read func() (time radio.VenueTime, epoch uint32)) { m.readClock.Set(read) }

// SetLeader records a change of the log's leader, which is "" while none is known. Calls must not overlap.
func (m *Machine) SetLeader(leader config.Name) {
	if leader != m.leader.Get() {
		m.leader.Set(leader)
	}
}

// GetLeader returns the hub that this hub believes to lead, or "".
func (m *Machine) GetLeader() config.Name { return m.leader.Get() }

// IsLeader reports whether this hub believes that it leads. Two hubs may do so briefly.
func (m *Machine) IsLeader() bool { return m.GetLeader() == m.env.Config.Name }

// IsCaughtUp reports whether this hub has recovered since it started. Until then its sections may be arbitrarily old.
func (m *Machine) IsCaughtUp() bool { return m.log.Get().IsCaughtUp() && m.failure.Get() == nil }

// GetAppliedIndex returns the log index of the last applied command.
func (m *Machine) GetAppliedIndex() uint64 { return m.appliedIndex.Get() }

// ReadBarrier returns once the sections reflect every command that was acknowledged, by any hub, before the call.
func (m *Machine) ReadBarrier(ctx context.Context) error {
	if err := m.log.Get().ReadBarrier(ctx); err != nil {
		return err
	}
	return m.failure.Get()
}

// Run loads venues and maintains the blob store until ctx ends or an entry cannot be applied.
func (m *Machine) Run(ctx context.Context) error {
	defer m.Blobs.files.close()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { m.runVenueLoader(ctx) })
	workers.Go(func() { m.runEvacuationWriter(ctx) })
	workers.Go(func() { m.Blobs.runMaintenance(ctx) })
	failure, failed := m.failure.Watch()
	if failure == nil {
		select {
		case <-ctx.Done():
		case <-failed:
		}
	}
	return m.failure.Get()
}

// RunWhileLeader calls run each time this hub becomes the leader and has applied all earlier commands.
// It cancels run's context when leadership is lost, and returns when ctx ends.
func (m *Machine) RunWhileLeader(ctx context.Context, run func(context.Context)) {
	for ctx.Err() == nil {
		leader, changed := m.leader.Watch()
		leaderCtx, cancel := withCancelOnClose(ctx, changed)
		if leader == m.env.Config.Name && retryUntilSuccess(leaderCtx, m.ReadBarrier) {
			run(leaderCtx)
		}
		<-leaderCtx.Done()
		cancel()
	}
}
