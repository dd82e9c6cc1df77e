package hub

import (
	"context"
	"errors"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/seating"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

const (
	bindingsTimeout = time.Minute
	// bindingsInterval batches the gate scans, since finding what changed takes time in proportion to the venue.
	bindingsInterval = 250 * time.Millisecond
)

func init() { registerService(addBindingsService) }

// bindingsState records how far the shards' bindings have got, so that a new leader does not send them again.
type bindingsState struct {
	// SyncedIndex is the [seating.Table.Index] whose bindings every shard has committed.
	SyncedIndex uint64 `json:"synced_index"`
}

// bindingsService makes the control log's leader send each band's section to the shards.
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
	n.api.AddBindingOperations(n.tracker)
	n.addWorker("seating", n.seating.Run)
	n.addWorker("pending addresses", n.tracker.Run)
	n.addLeaderWorker("seating checkpoints", n.seating.RunAsLeader)
	n.addLeaderWorker("shard bindings", s.run)
	n.addStatus("bindings", s.getStatus)
	return nil
}

// readAddressVersions implements [seating.VersionReader].
func (n *node) readAddressVersions(ctx context.Context, bandIDs []uint32) (map[uint32]uint8, error) {
	bands, err := n.totals.ReadBands(ctx, n.machine.Event.Get().Number, bandIDs)
	versions := make(map[uint32]uint8, len(bands))
	for _, band := range bands {
		versions[band.BandID] = band.AddressVersion
	}
	return versions, err
}

func (s *bindingsService) getStatus() (any, []string) {
	isSynced := false
	s.seating.ReadTable(func(table *seating.Table) { isSynced = s.state.Get().SyncedIndex >= table.RebuildIndex })
	if s.machine.Venue.Get().Version != 0 && (!isSynced || !s.seating.IsVenueCurrent()) {
		return nil, []string{"the shards do not have the venue's bindings yet"}
	}
	return nil, nil
}

func (s *bindingsService) run(ctx context.Context) {
	for {
		index, changed := s.seating.WatchIndex()
		var next <-chan time.Time
		if baseIndex := s.state.Get().SyncedIndex; baseIndex < index {
			err := s.sendBindings(ctx, baseIndex)
			if errors.Is(err, totals.ErrStaleBase) {
				err = s.sendBindings(ctx, 0)
			}
			if err != nil {
				s.env.Logger.Debug("cannot send the bindings yet", "error", err)
			}
			changed, next = nil, time.After(bindingsInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-next:
		}
	}
}

// sendBindings sends the changes since baseIndex, or all bindings if the table cannot list those.
func (s *bindingsService) sendBindings(ctx context.Context, baseIndex uint64) error {
	var bindings totals.Bindings
	s.seating.ReadTable(func(table *seating.Table) {
		v, entries := table.GetVenue(), table.ListSeated()
		bindings = totals.Bindings{Version: table.Index, Sections: v.Sections}
		if baseIndex >= table.RebuildIndex {
			bindings.BaseVersion, entries = baseIndex, table.ListChangedSince(baseIndex)
		}
		for binding := range entries {
			entry := totals.Binding{BandID: binding.BandID, Section: -1}
			if !binding.IsRetired() {
				entry.Section = v.Seats[binding.Seat].Section
			}
			bindings.Entries = append(bindings.Entries, entry)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, bindingsTimeout)
	defer cancel()
	if err := s.totals.SetBindings(ctx, bindings); err != nil {
		return err
	}
	_, err := s.markSynced.Submit(ctx, "", bindings.Version)
	return err
}
