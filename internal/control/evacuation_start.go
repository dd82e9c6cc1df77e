package control

import (
	"context"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	evacuationMethod = "control.evacuation"
	// evacuationQueryTimeout is the most that a silent hub can delay the start of an evacuation.
	evacuationQueryTimeout = 150 * time.Millisecond
)

// evacuationHistory is one hub's state, and the IDs of the evacuations that it knows to have ended.
type evacuationHistory struct {
	State    Evacuation
	EndedIDs []string
}

func (m *Machine) handleEvacuationQuery(context.Context, config.Name, struct{}) (evacuationHistory, error) {
	return m.Evacuation.getHistory(), nil
}

// StartEvacuation is [EvacuationLatch.Start] after a query of the other voting hubs, none of which has to answer.
// A request that was delayed in this hub thereby learns that another hub has executed it, and released it since.
func (m *Machine) StartEvacuation(ctx context.Context, id string) Evacuation {
	// The time is read first, so that a pause during the query cannot raise the version above a release that follows the replies.
	receivedAt := m.env.Clock.Wall()
	// The client of a delayed request has usually left, which must not cancel the query.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.evacuationQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, hub := range m.Membership.Get().GetVoters() {
		if hub.Name == m.env.Config.Name {
			continue
		}
		queries.Go(func() {
			if history, err := transport.Call[evacuationHistory](ctx, m.endpoint, hub, evacuationMethod, struct{}{}); err == nil {
				m.Evacuation.mergeHistory(history)
			}
		})
	}
	queries.Wait()
	return m.Evacuation.Start(id, receivedAt)
}
