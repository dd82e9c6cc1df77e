package aggregator

import (
	"testing"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// No hub sends views here, so the aggregators can learn the event only from the command.
func TestEveryShardNamesAnAdvancedEventToOtherHubs(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, 3), t.Context()
	f.waitUntil("the shards have event 2", func() bool { return f.client.AdvanceEvent(ctx, 2) == nil })
	env := f.NewEnvironment("hub/1")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	for bandID := uint32(1); bandID <= 12; bandID++ {
		other := totals.NewClient(endpoint, func() *control.View { return control.NewInitialView(env.Config.Cluster) })
		f.waitUntil("the band's shard answers", func() bool {
			_, err := other.ReadBands(ctx, 1, []uint32{bandID})
			return err == nil
		})
		if event := other.GetShardEvent(); event != 2 {
			t.Errorf("shard of band %d named event %d, expected 2", bandID, event)
		}
	}
	for _, stop := range f.stops {
		stop()
	}
	if err := f.client.AdvanceEvent(ctx, 2); err != nil {
		t.Errorf("repeating an event that every shard has needed the shards: %v", err)
	}
}
