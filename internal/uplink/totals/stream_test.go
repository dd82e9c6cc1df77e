package totals

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
)

func TestSilentAggregatorGetsOneStreamAndBoundedCalls(t *testing.T) {
	cluster := transporttest.NewCluster(t, 1, 1)
	aggregator, _ := transporttest.StartEndpoint(t, cluster.NewEnvironment(cluster.Aggregators[0].Name))
	hub, _ := transporttest.StartEndpoint(t, cluster.NewEnvironment(cluster.Hubs[0].Name))
	var streamCount atomic.Int32
	callIDs := make(chan uint64, 2*maxCallCount)
	aggregator.HandleStream(service, []config.Role{config.RoleHub}, func(_ context.Context, conn *transport.Conn) error {
		streamCount.Add(1)
		for {
			var received message[shardRequest]
			if err := receiveValue(conn, &received); err != nil {
				return err
			}
			callIDs <- received.ID
		}
	})
	streams, key := &streamSet{endpoint: hub, streams: map[streamKey]*stream{}}, streamKey{aggregator: cluster.Aggregators[0]}
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxCallCount {
		if _, err := streams.call(abandoned, key, nil); err == nil {
			t.Fatal("an unanswered call succeeded")
		}
		<-callIDs
	}
	if _, err := streams.call(t.Context(), key, nil); err == nil || streamCount.Load() != 1 {
		t.Errorf("call beyond the limit gave %v after %d streams, expected a refusal and one stream", err, streamCount.Load())
	}
}
