package hub

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

const (
	bindingsTimeout    = time.Minute
	bindingsRetryDelay = 100 * time.Millisecond
)

func init() { registerService(addBindingsService) }

// bindingsState records how far the shards' bindings have got, so that a new leader does not send them again.
type bindingsState struct {
	// SyncedIndex is the [control.VenueState.Index] whose bindings every shard has committed.
	SyncedIndex uint64 `json:"synced_index"`
}

// bindingsService makes the control log's leader send the venue's bindings to the shards.
type bindingsService struct {
	*node
	state      *control.Section[bindingsState]
	markSynced *control.Command[uint64, struct{}]
}

func addBindingsService(n *node) error {
	s := &bindingsService{node: n, state: control.NewSection(n.machine, "bindings", bindingsState{})}
	s.markSynced = control.NewCommand(s.state, "mark_synced", func(state bindingsState, index uint64, _ control.Meta) (bindingsState, struct{}, error) {
		return bindingsState{max(state.SyncedIndex, index)}, struct{}{}, nil
	})
	n.addLeaderWorker("bindings", s.run)
	n.addStatus("bindings", func() (any, []string) {
		if s.state.Get().SyncedIndex < n.machine.Venue.Get().Index {
			return nil, []string{"the shards do not have the venue's bindings yet"}
		}
		return nil, nil
	})
	return nil
}

func (s *bindingsService) run(ctx context.Context) {
	for {
		loaded, changed := s.machine.LoadedVenue.Watch()
		var retry <-chan time.Time
		if loaded != nil && s.state.Get().SyncedIndex < loaded.Index {
			if err := s.sendBindings(ctx, loaded); err != nil {
				s.env.Logger.Debug("cannot send the bindings yet", "error", err)
				retry = time.After(bindingsRetryDelay)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

func (s *bindingsService) sendBindings(ctx context.Context, loaded *control.LoadedVenue) error {
	ctx, cancel := context.WithTimeout(ctx, bindingsTimeout)
	defer cancel()
	bindings := totals.Bindings{Version: loaded.Index, Sections: loaded.Venue.Sections}
	for _, seat := range loaded.Venue.Seats {
		if seat.BandID != 0 {
			bindings.Entries = append(bindings.Entries, totals.Binding{BandID: seat.BandID, Section: seat.Section})
		}
	}
	if err := s.totals.SetBindings(ctx, bindings); err != nil {
		return err
	}
	_, err := s.markSynced.Submit(ctx, "", loaded.Index)
	return err
}
