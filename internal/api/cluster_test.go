package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
)

// During a move no node need report a problem: each replica can name a leader that no longer claims the shard.
func TestClusterIsReadyOnlyIfEveryShardHasALeader(t *testing.T) {
	s := newTestServer(t)
	if _, err := s.client.PutVenue(t.Context(), client.VenueRequest{SeatsCSV: testSeatsCSV, GatewaysCSV: testGatewaysCSV}); err != nil {
		t.Fatal(err)
	}
	if _, err := s.machine.WaitForVenue(t.Context()); err != nil {
		t.Fatal(err)
	}
	var shards []int
	for shard := range s.machine.GetView().Shards {
		shards = append(shards, shard)
	}
	for _, test := range []struct {
		name                               string
		replicaShards, formerReplicaShards []int
		isReadyExpected                    bool
	}{
		{"every shard is led", shards, nil, true},
		{"no replica claims shard 0", shards[1:], nil, false},
		{"only a former replica claims shard 0", shards[1:], shards[:1], false},
	} {
		cluster := s.describeCluster(map[config.Name]control.NodeStatus{
			"hub/0": {}, "gateway/0": {}, "aggregator/0": {LedShards: test.replicaShards}, "aggregator/9": {LedShards: test.formerReplicaShards},
		})
		var expectedProblems []string
		if !test.isReadyExpected {
			expectedProblems = []string{fmt.Sprintf("no leader for 1 of %d shards", len(shards))}
		}
		if cluster.IsReady != test.isReadyExpected || !slices.Equal(cluster.Problems, expectedProblems) {
			t.Errorf("%s: readiness is %t with the problems %q, expected %t with %q", test.name, cluster.IsReady, cluster.Problems, test.isReadyExpected, expectedProblems)
		}
	}
}
