package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const announceMethod = "control.announce"

// AnnounceMembership sends the membership to hubs and aggregators from which no status arrives, until ctx ends.
// A node with an empty disk needs that if every hub in its configuration has been replaced.
func (m *Machine) AnnounceMembership(ctx context.Context) {
	ticker := time.NewTicker(StatusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		membership := m.Membership.Get()
		if membership.Index == 0 {
			continue
		}
		statuses := m.Nodes.GetLocalStatuses()
		callCtx, cancel := context.WithTimeout(ctx, StatusTimeout)
		var calls sync.WaitGroup
		for _, member := range slices.Concat(membership.Hubs, membership.Aggregators) {
			if status, isKnown := statuses[member.Name]; !isKnown || !status.IsUp() {
				calls.Go(func() { _, _ = transport.Call[struct{}](callCtx, m.endpoint, member, announceMethod, membership) }) // It may simply be down.
			}
		}
		calls.Wait()
		cancel()
	}
}

// handleAnnouncement replaces only the membership, so that the view's version still admits the hubs' next view.
func (f *Follower) handleAnnouncement(_ context.Context, _ config.Name, membership Membership) (struct{}, error) {
	f.viewMutex.Lock()
	defer f.viewMutex.Unlock()
	if view := *f.view.Get(); membership.Index > view.Index {
		view.Membership = membership
		f.view.Set(&view)
	}
	return struct{}{}, nil
}
