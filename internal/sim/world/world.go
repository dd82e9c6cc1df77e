package world

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/venue"
)

// World is a run's [Manifest] and its current [State].
type World struct {
	*Manifest

	updateMutex sync.Mutex
	current     atomic.Pointer[stateVersion]
	status      statusSlot
	loadVenue   func() (*loadedVenue, error)
}

type stateVersion struct {
	state    *State
	replaced chan struct{}
}

type loadedVenue struct {
	venue  *venue.Venue
	tiling *venue.Tiling
}

// New returns a world in [PhaseSetup] that only [World.Update] changes. Child processes use [Join].
func New(manifest *Manifest) *World {
	w := &World{Manifest: manifest, status: statusSlot{changed: async.NewSignal()}}
	w.current.Store(&stateVersion{NewState(), make(chan struct{})})
	w.loadVenue = sync.OnceValues(func() (*loadedVenue, error) {
		built, err := manifest.Scenario.BuildVenue()
		if err != nil {
			return nil, fmt.Errorf("build venue of scenario %q: %w", manifest.Scenario.Name, err)
		}
		return &loadedVenue{built, venue.NewTiling(built)}, nil
	})
	return w
}

// LoadVenue returns the venue and its tiling. It builds them on first use, which a gateway never needs.
func (w *World) LoadVenue() (*venue.Venue, *venue.Tiling, error) {
	loaded, err := w.loadVenue()
	if err != nil {
		return nil, nil, err
	}
	return loaded.venue, loaded.tiling, nil
}

// FindCrowds returns the crowds within radio range of a gateway.
func (w *World) FindCrowds(gatewayIndex int) []Crowd {
	var crowds []Crowd
	for _, crowd := range w.Crowds {
		if _, isInRange := slices.BinarySearch(crowd.Gateways, gatewayIndex); isInRange {
			crowds = append(crowds, crowd)
		}
	}
	return crowds
}

// Now returns the reference time.
func (w *World) Now() int64 { return w.GetState().Reference.GetTime(ReadMonotonic()) }

// GetState returns the current state. It costs one atomic load.
func (w *World) GetState() *State { return w.current.Load().state }

// WatchState returns the current state and a channel that is closed when another replaces it.
func (w *World) WatchState() (*State, <-chan struct{}) {
	current := w.current.Load()
	return current.state, current.replaced
}

// Update publishes a shallow copy of the state with change applied to it.
// The change may append to Faults, and must clone Leaders before it modifies them.
func (w *World) Update(change func(*State)) {
	w.updateMutex.Lock()
	defer w.updateMutex.Unlock()
	previous := w.current.Load()
	state := *previous.state
	change(&state)
	w.current.Store(&stateVersion{&state, make(chan struct{})})
	close(previous.replaced)
}

// WaitUntil returns at the given reference time, or with the cause of ctx.
func (w *World) WaitUntil(ctx context.Context, at int64) error {
	return w.waitForTime(ctx, func(*State) int64 { return at })
}

// WaitForPhase returns when phase has started, or with the cause of ctx.
func (w *World) WaitForPhase(ctx context.Context, phase Phase) error {
	return w.waitForTime(ctx, func(state *State) int64 { return state.GetStart(phase) })
}

func (w *World) waitForTime(ctx context.Context, getTime func(*State) int64) error {
	for {
		state, replaced := w.WatchState()
		remaining := time.Duration(getTime(state) - w.Now())
		if remaining <= 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-replaced:
		case <-time.After(remaining):
		}
	}
}

// WatchFaults calls handle once for each fault, in the order of publication, until ctx ends.
// Most faults are published long before they start.
func (w *World) WatchFaults(ctx context.Context, handle func(index int, fault Fault)) {
	for index := 0; ; {
		state, replaced := w.WatchState()
		for ; index < len(state.Faults); index++ {
			handle(index, state.Faults[index])
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		}
	}
}
