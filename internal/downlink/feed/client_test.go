package feed

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

func TestSelectHubs(t *testing.T) {
	var hubs []config.Member
	for index := range 8 {
		hubs = append(hubs, config.Member{Name: config.NewName(config.RoleHub, index)})
	}
	for _, test := range []struct {
		name     string
		region   uint16
		states   map[int]feedState
		expected []int
	}{
		{"first region", 0, nil, []int{0, 1}},
		{"last region", 65_535, nil, []int{7, 0}},
		{"one late", 20_000, map[int]feedState{2: feedLate, 3: feedHealthy}, []int{2, 3, 4}},
		{"own link is slow", 0, map[int]feedState{0: feedLate, 1: feedLate, 2: feedLate, 3: feedLate}, []int{0, 1, 2, 3}},
		{"five down", 0, map[int]feedState{0: feedDisconnected, 1: feedDisconnected, 2: feedDisconnected, 3: feedDisconnected, 4: feedDisconnected}, []int{0, 1, 2, 3, 4, 5, 6}},
	} {
		var actual []int
		for _, hub := range selectHubs(hubs, test.region, func(hub config.Member) feedState { return test.states[hub.Name.Index()] }) {
			actual = append(actual, hub.Name.Index())
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: selected %v, expected %v", test.name, actual, test.expected)
		}
	}
}

type testClock struct{ startedAt time.Time }

func (c testClock) Read() venueclock.Reading {
	return venueclock.Reading{Epoch: testEpoch, Time: radio.GetPlayTime(100).Add(time.Since(c.startedAt)), IsSynchronized: true}
}

type testSink struct {
	mutex       sync.Mutex
	schedule    Schedule
	maxRevision uint32

	hasPartialFrame, hasWholeFrame bool
}

func (s *testSink) SetSchedule(schedule Schedule) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.schedule = schedule
}

func (s *testSink) AddFrame(frame Frame) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxRevision = max(s.maxRevision, frame.Revision)
	s.hasPartialFrame, s.hasWholeFrame = s.hasPartialFrame || frame.IsPartial, s.hasWholeFrame || !frame.IsPartial
	return true
}

const waitTimeout = 30 * time.Second

func startClient(t *testing.T, cluster *transporttest.Cluster, sink Sink, feedTransport Transport) *Client {
	env := cluster.NewEnvironment("gateway/0")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	client := NewClient(env, endpoint, func() []config.Member { return cluster.Hubs }, sink, feedTransport)
	var running sync.WaitGroup
	running.Go(func() { _ = client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return client
}

func TestClientReplacesFaultyHubs(t *testing.T) {
	t.Parallel()
	cluster, clock, sink := transporttest.NewCluster(t, 3, 1), testClock{time.Now()}, &testSink{}
	program := &Program{Picture: &testPicture{}, Encoder: newTestEncoder(t, 1)}
	var servers []*Server
	var stops []func()
	for _, hub := range cluster.Hubs {
		env := cluster.NewEnvironment(hub.Name)
		endpoint, stop := transporttest.StartEndpoint(t, env)
		server := NewServer(env, endpoint, clock, func() []config.Member { return cluster.Hubs })
		server.SetProgram(t.Context(), program)
		servers, stops = append(servers, server), append(stops, stop)
	}
	client := startClient(t, cluster, sink, TransportStream)
	waitForFeeds := func(description string, expected ...config.Name) {
		t.Helper()
		asynctest.WaitUntil(t, waitTimeout, description, func() bool { return slices.Equal(client.GetHealthyHubs(), expected) })
	}

	waitForFeeds("the region's two hubs feed the gateway", "hub/0", "hub/1")
	servers[0].SetProgram(t.Context(), nil)
	waitForFeeds("the third hub replaces a silent one", "hub/1", "hub/2")
	servers[0].SetProgram(t.Context(), program)
	waitForFeeds("the third hub is released", "hub/0", "hub/1")
	stops[1]()
	waitForFeeds("the third hub replaces a stopped one", "hub/0", "hub/2")

	servers[2].SetProgram(t.Context(), &Program{Picture: &testPicture{cueFrame: 1}, Encoder: program.Encoder})
	asynctest.WaitUntil(t, waitTimeout, "a revision arrives from one hub alone", func() bool {
		sink.mutex.Lock()
		defer sink.mutex.Unlock()
		return sink.maxRevision == 2 && sink.schedule.PacketCount == 3
	})
}

func TestMalformedMessageIsCountedAndIgnored(t *testing.T) {
	t.Parallel()
	cluster, sink := transporttest.NewCluster(t, 1, 1), &testSink{}
	endpoint, _ := transporttest.StartEndpoint(t, cluster.NewEnvironment("hub/0"))
	endpoint.HandleStream(serviceName, []config.Role{config.RoleGateway}, func(_ context.Context, conn *transport.Conn) error {
		return conn.Send(kindFrame, appendFrameHeader(nil, FrameHeader{Revision: 7}), []byte{0, 0, 0, 200, 1})
	})
	client := startClient(t, cluster, sink, TransportStream)
	asynctest.WaitUntil(t, waitTimeout, "the client has refused the message twice", func() bool { return testutil.ToFloat64(client.malformed) >= 2 })
	sink.mutex.Lock()
	defer sink.mutex.Unlock()
	if sink.maxRevision != 0 {
		t.Error("the malformed frame reached the sink")
	}
}
