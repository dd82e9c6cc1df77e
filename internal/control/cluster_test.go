package control_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/control/controltest"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// testHub is a machine with a real endpoint and disk, over a shared in-memory log.
type testHub struct {
	*counter
	dataDirectory string
	stopEndpoint  func()
}

func startHubs(t *testing.T) (*transporttest.Cluster, *controltest.Log, []testHub) {
	cluster, log := transporttest.NewCluster(t, 3, 3), &controltest.Log{}
	var hubs []testHub
	for _, member := range cluster.Hubs {
		env := cluster.NewEnvironment(member.Name)
		endpoint, stop := transporttest.StartEndpoint(t, env)
		hub := testHub{newCounter(log.NewMachine(env, endpoint)), env.Config.DataDirectory, stop}
		t.Cleanup(func() { _ = hub.machine.Run(t.Context()) }) // With an ended context, it only stops the writing of blobs.
		hubs = append(hubs, hub)
	}
	return cluster, log, hubs
}

const waitTimeout = time.Minute

func (h testHub) listBlobFiles(t *testing.T) []string {
	paths, err := filepath.Glob(filepath.Join(h.dataDirectory, "blobs-v1", "*[0-9a-f]"))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// stalledLog is the log of a leader that has stopped committing.
type stalledLog struct {
	*controltest.Log
	proposals chan []byte
}

func (l stalledLog) Propose(ctx context.Context, data []byte) (any, error) {
	select {
	case l.proposals <- data:
	default:
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSubmitMovesToNewLeaderAndAppliesOnce(t *testing.T) {
	_, log, hubs := startHubs(t)
	stalled := stalledLog{log, make(chan []byte, 1)}
	hubs[0].machine.SetLog(stalled)
	var delayedEntry []byte
	var election sync.WaitGroup
	election.Go(func() {
		delayedEntry = <-stalled.proposals
		hubs[2].machine.SetLeader("hub/1")
	})
	hubs[2].expectResult(t, "a", 5, 5)
	election.Wait()
	if _, err := log.Propose(t.Context(), delayedEntry); err != nil {
		t.Fatal(err)
	}
	for index, hub := range hubs {
		if sum := hub.sum.Get(); sum != 5 {
			t.Errorf("sum on hub %d is %d after the old leader's entry, expected 5", index, sum)
		}
	}
}

func TestIssueTimeIsThatOfTheSubmittingHub(t *testing.T) {
	_, _, hubs := startHubs(t)
	hubs[0].machine.SetClock(func() (radio.VenueTime, uint32) { return 100, 1 }) // The leader.
	hubs[1].machine.SetClock(func() (radio.VenueTime, uint32) { return 20, 1 })
	hubs[1].expectResult(t, "a", issueTimeNumber, 20)
	hubs[2].expectResult(t, "b", issueTimeNumber, 120) // Its clock is not synchronised.
	if sum, err := hubs[1].add.Submit(control.WithIssueTime(t.Context(), 3), "c", issueTimeNumber); err != nil || sum != 123 {
		t.Errorf("sum after a command issued at 3 is %d with error %v, expected 123", sum, err)
	}
}

func TestBlobNeedsMajority(t *testing.T) {
	_, _, hubs := startHubs(t)
	hubs[2].stopEndpoint()
	hash, err := hubs[0].machine.Blobs.Put(t.Context(), []byte("media"))
	if err != nil || len(hubs[0].listBlobFiles(t)) != 1 || len(hubs[1].listBlobFiles(t)) != 1 {
		t.Fatalf("Put with two of three hubs returned error %v or left a hub without the blob", err)
	}
	if data, err := hubs[2].machine.Blobs.Get(t.Context(), hash); err != nil || string(data) != "media" {
		t.Errorf("hub without the blob read %q and error %v", data, err)
	}
	hubs[1].stopEndpoint()
	if _, err := hubs[0].machine.Blobs.Put(t.Context(), []byte("more media")); err == nil {
		t.Error("Put succeeded with one of three hubs")
	}
}

func TestDamagedVenueBlobIsRepaired(t *testing.T) {
	_, _, hubs := startHubs(t)
	v, err := venue.Generate(venue.Layout{Shape: venue.ShapeBowl, DiameterM: 100, SeatCount: 500, GatewayCount: 4, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if state, err := hubs[1].machine.SetVenue(t.Context(), "", v, venue.DefaultRadioModel); err != nil || state.Version != 1 {
			t.Fatalf("SetVenue gave version %d and error %v, expected version 1", state.Version, err)
		}
	}
	hub := hubs[2]
	asynctest.WaitUntil(t, waitTimeout, "hub/2 has the blob", func() bool { return len(hub.listBlobFiles(t)) == 1 })
	path := hub.listBlobFiles(t)[0]
	if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	controltest.Start(t, hub.machine)
	loaded, err := hub.machine.WaitForVenue(t.Context())
	if err != nil || !slices.Equal(loaded.Venue.Seats, v.Seats) {
		t.Fatalf("hub with a damaged blob loaded other seats, or error %v", err)
	}
	asynctest.WaitUntil(t, waitTimeout, "the blob is repaired", func() bool {
		data, err := os.ReadFile(path)
		return err == nil && bytes.Equal(data, v.Encode())
	})
}

func TestFollowerGetsViewsAndSendsStatus(t *testing.T) {
	cluster, _, hubs := startHubs(t)
	hubs[0].stopEndpoint()
	env := cluster.NewEnvironment("gateway/7")
	promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: "test_total"}).Add(3)
	endpoint, _ := transporttest.StartEndpoint(t, env)
	follower := control.NewFollower(env, endpoint)
	if view := follower.GetView(); view.Event != 0 || len(view.Shards) != cluster.ShardCount {
		t.Fatalf("initial view is %+v", view)
	}
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	worker.Go(func() {
		_ = follower.Run(t.Context(), func() control.Status { return control.Status{Problems: []string{"no feed"}, Details: 5} })
	})
	asynctest.WaitUntil(t, waitTimeout, "the first view arrives", func() bool { return follower.GetView().Event == 1 })
	if _, err := hubs[0].machine.SetReportInterval(t.Context(), "", time.Second); err != nil {
		t.Fatal(err)
	}
	asynctest.WaitUntil(t, waitTimeout, "the change arrives", func() bool { return follower.GetView().ReportInterval == time.Second })

	nodes := hubs[2].machine.Nodes
	asynctest.WaitUntil(t, waitTimeout, "the status arrives", func() bool { return len(nodes.GetLocalStatuses()) == 1 })
	if status := nodes.GetLocalStatuses()["gateway/7"]; !slices.Equal(status.Problems, []string{"no feed"}) || string(status.Details) != "5" {
		t.Errorf("status is %+v", status)
	}
	asynctest.WaitUntil(t, waitTimeout, "the hub has the gateway's metric", func() bool {
		families, err := nodes.GetGatherers().Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			if metric := family.Metric[0]; family.GetName() == "test_total" {
				return metric.Counter.GetValue() == 3 && metric.Label[0].GetValue() == "gateway/7"
			}
		}
		return false
	})
}

func TestShardLeadersSpreadAfterAnyLoss(t *testing.T) {
	for _, aggregatorCount := range []int{3, 5, 12} {
		var aggregators []config.Member
		for index := range aggregatorCount {
			aggregators = append(aggregators, config.Member{Name: config.NewName(config.RoleAggregator, index)})
		}
		shards := control.NewInitialMembership(config.NewCluster([]config.Member{{Name: "hub/0"}}, aggregators)).Shards
		for _, lost := range aggregators {
			ledCounts := map[config.Name]int{}
			for _, replicas := range shards {
				if len(slices.Compact(slices.Sorted(slices.Values(replicas)))) != control.ReplicaCount {
					t.Fatalf("shard has the replicas %v", replicas)
				}
				leader := replicas[slices.IndexFunc(replicas, func(name config.Name) bool { return name != lost.Name })]
				if ledCounts[leader]++; ledCounts[leader] > 3 {
					t.Errorf("without %s of %d, %s leads over 3 shards", lost.Name, aggregatorCount, leader)
				}
			}
		}
	}
}

func TestLaggingHubLearnsEventFromAggregator(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 1)
	var machines []*control.Machine
	for _, hub := range cluster.Hubs[:2] { // Each has a log of its own, as if they were cut off from each other.
		env := cluster.NewEnvironment(hub.Name)
		endpoint, _ := transporttest.StartEndpoint(t, env)
		machines = append(machines, new(controltest.Log).NewMachine(env, endpoint))
	}
	env := cluster.NewEnvironment("aggregator/0")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	worker.Go(func() {
		_ = control.NewFollower(env, endpoint).Run(t.Context(), func() control.Status { return control.Status{} })
	})
	if _, err := machines[0].StartEvent(t.Context(), "", control.EventRequest{}); err != nil {
		t.Fatal(err)
	}
	asynctest.WaitUntil(t, waitTimeout, "hub/1 hears of event 2", func() bool { return machines[1].GetNewestEvent() == 2 })
	if applied := machines[1].Event.Get().Number; applied != 1 {
		t.Errorf("hub/1 has applied event %d, expected 1", applied)
	}
}
