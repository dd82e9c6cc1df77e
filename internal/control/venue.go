package control

import (
	"context"
	"fmt"

	"github.com/serinth-live/serinth/internal/venue"
)

// ErrNoVenue rejects a request that needs a venue before one is set.
var ErrNoVenue error = &RejectionError{Message: "no venue is loaded; load one with PUT /v1/venue", IsConflict: true}

// VenueState is the replicated description of the venue. The seats and gateways are in a blob.
type VenueState struct {
	// Index is the log index of the last change, or 0.
	Index uint64 `json:"index"`
	// Version counts the changes. It is 0 until a venue is set.
	Version uint32           `json:"version"`
	Hash    Hash             `json:"hash"`
	Radio   venue.RadioModel `json:"radio"`
}

// LoadedVenue is a [VenueState] with its blob decoded. It is immutable.
type LoadedVenue struct {
	VenueState
	Venue  *venue.Venue
	Tiling *venue.Tiling
}

type venueChange struct {
	Hash  Hash             `json:"hash"`
	Radio venue.RadioModel `json:"radio"`
}

type venueCommands struct {
	setVenue *Command[venueChange, VenueState]
}

func (m *Machine) registerVenue() {
	m.Venue = NewSection(m, "venue", VenueState{})
	m.LoadedVenue = m.loadedVenue
	m.setVenue = NewCommand(m.Venue, "set", func(state VenueState, change venueChange, meta Meta) (VenueState, VenueState, error) {
		if state.Hash != change.Hash || state.Radio != change.Radio {
			state = VenueState{Index: meta.Index, Version: state.Version + 1, Hash: change.Hash, Radio: change.Radio}
		}
		return state, state, nil
	})
}

// SetVenue stores v on a majority of the hubs and makes it the cluster's venue.
// Setting the current venue again changes nothing.
func (m *Machine) SetVenue(ctx context.Context, idempotencyKey string, v *venue.Venue, radioModel venue.RadioModel) (VenueState, error) {
	if err := v.Validate(); err != nil {
		return VenueState{}, Reject(err)
	}
	if err := radioModel.Validate(); err != nil {
		return VenueState{}, Reject(err)
	}
	hash, err := m.Blobs.Put(ctx, v.Encode())
	if err != nil {
		return VenueState{}, err
	}
	return m.setVenue.Submit(ctx, idempotencyKey, venueChange{hash, radioModel})
}

// WaitForVenue returns the venue of this hub's current state once it is loaded, or [ErrNoVenue].
func (m *Machine) WaitForVenue(ctx context.Context) (*LoadedVenue, error) {
	version := m.Venue.Get().Version
	if version == 0 {
		return nil, ErrNoVenue
	}
	for {
		loaded, changed := m.loadedVenue.Watch()
		if loaded != nil && loaded.Version >= version {
			return loaded, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("load version %d of the venue: %w", version, ctx.Err())
		case <-changed:
		}
	}
}

// runVenueLoader keeps LoadedVenue in step with Venue, off the goroutine that applies the log.
func (m *Machine) runVenueLoader(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := m.Venue.Watch()
		loadCtx, cancel := withCancelOnClose(ctx, changed)
		if state.Version != 0 {
			isReported := false
			retryUntilSuccess(loadCtx, func(ctx context.Context) error {
				err := m.loadVenue(ctx, state)
				if err != nil && !isReported && ctx.Err() == nil {
					m.env.Logger.Warn("cannot load the venue yet", "version", state.Version, "error", err)
					isReported = true
				}
				return err
			})
		}
		<-loadCtx.Done()
		cancel()
	}
}

func (m *Machine) loadVenue(ctx context.Context, state VenueState) error {
	if previous := m.loadedVenue.Get(); previous != nil && previous.Hash == state.Hash {
		if previous.VenueState != state {
			m.loadedVenue.Set(&LoadedVenue{state, previous.Venue, previous.Tiling})
		}
		return nil
	}
	data, err := m.Blobs.Get(ctx, state.Hash)
	if err != nil {
		return err
	}
	v, err := venue.Decode(data)
	if err != nil {
		return fmt.Errorf("decode venue %s: %w", state.Hash, err)
	}
	m.loadedVenue.Set(&LoadedVenue{state, v, venue.NewTiling(v)})
	return nil
}
