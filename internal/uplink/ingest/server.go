package ingest

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/replica"
)

const (
	// creditBudget is the credit of all gateways together. A waiting copy takes 5 bytes.
	creditBudget = 1 << 23
	// maxCredit keeps one gateway from filling a shard's filter.
	maxCredit = dedup.MaxPendingCount / 2
	// reviewInterval is the longest that an acknowledgement waits to be written. It also bounds
	// the effect of a missed change of status: a gateway sends nothing to a shard without a route.
	reviewInterval = 250 * time.Millisecond
	// maxAnswerGroupSize is about the number of gateways whose deferred acknowledgements are written at once. Raft's messages wait behind them.
	maxAnswerGroupSize = 64
)

// Server accepts the gateways' batches on one aggregator.
type Server struct {
	env       *platform.Environment
	replicas  replica.Shards
	committer *committer
	metrics   metrics

	// routes is set before the first session starts. Its credit is each gateway's equal share of creditBudget.
	routes atomic.Pointer[Routes]

	mutex    sync.Mutex
	sessions map[config.Name]*session
	// isBound caches hasBindings, which never becomes false again.
	isBound []bool
}

// NewServer registers the ingest services on endpoint. They need Run.
func NewServer(env *platform.Environment, endpoint *transport.Endpoint, replicas replica.Shards) *Server {
	s := &Server{env: env, replicas: replicas, metrics: newMetrics(env.Metrics), sessions: map[config.Name]*session{}}
	s.isBound = make([]bool, replicas.GetShardCount())
	s.committer = newCommitter(env.Config, replicas, &s.metrics)
	gateways := []config.Role{config.RoleGateway}
	endpoint.HandleStream(Service, gateways, func(ctx context.Context, conn *transport.Conn) error { return s.serveGateway(ctx, conn, conn.Peer()) })
	endpoint.HandleStream(relayedService, []config.Role{config.RoleAggregator}, s.serveRelayed)
	transport.HandleCall(endpoint, LossCountersMethod, gateways, s.storeLossCounters)
	return s
}

// Run sends the gateways changes of leadership and deferred acknowledgements until ctx ends, and then returns nil.
func (s *Server) Run(ctx context.Context) error {
	timer := time.NewTimer(reviewInterval)
	for turn := 0; ; {
		changed := s.replicas.StatusChanged()
		s.mutex.Lock()
		s.updateRoutes()
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-timer.C:
			turn++
			timer.Reset(reviewInterval / time.Duration(s.flushAnswers(turn)))
		}
	}
}

// flushAnswers has the deferred acknowledgements of one group of gateways written, and returns the number of groups.
func (s *Server) flushAnswers(turn int) (groupCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groupCount = 1 + len(s.sessions)/(maxAnswerGroupSize+1)
	for _, session := range s.sessions {
		if session.gatewayIndex%groupCount == turn%groupCount {
			session.flushAnswers()
		}
	}
	return groupCount
}

// GetGatewayCount returns the number of connected gateways.
func (s *Server) GetGatewayCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

// updateRoutes announces the routes if they have changed. It requires the mutex.
func (s *Server) updateRoutes() {
	// Credit is a power of two, so that few connections cause an announcement to all.
	routes := Routes{Credit: min(max(creditBudget>>bits.Len(uint(len(s.sessions))), MaxBatchSize), maxCredit)}
	for shard := range s.replicas.GetShardCount() {
		if status := s.replicas.GetStatus(shard); status.IsLeader && s.hasBindings(shard) {
			routes.LedShards = append(routes.LedShards, LedShard{shard, status.Term})
		}
	}
	s.committer.roundSize.Store(int64(len(s.sessions) * len(routes.LedShards)))
	if previous := s.routes.Swap(&routes); previous == nil || previous.Credit != routes.Credit || !slices.Equal(previous.LedShards, routes.LedShards) {
		for _, session := range s.sessions {
			session.requestRoutes()
		}
	}
}

// hasBindings keeps a new cluster's first reports at the gateways until the shard knows their sections.
// Bands can hear a new venue's beacons before then, and a shake never leaves the section that it was counted in.
func (s *Server) hasBindings(shard int) bool {
	if !s.isBound[shard] {
		_ = s.replicas.ReadLocal(shard, func(state *dedup.State) { s.isBound[shard] = state.HasBindings() }) // After an error it stays false.
	}
	return s.isBound[shard]
}

// addSession ends any earlier session of the gateway, so that more connections do not give more credit.
func (s *Server) addSession(gateway config.Name, added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.sessions[gateway]; previous != nil {
		previous.conn.Close()
	}
	s.sessions[gateway] = added
	s.updateRoutes()
	added.requestRoutes()
}

func (s *Server) removeSession(gateway config.Name, removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[gateway] == removed {
		delete(s.sessions, gateway)
		s.updateRoutes()
	}
}

func (s *Server) storeLossCounters(ctx context.Context, gateway config.Name, counters dedup.LossCounters) (struct{}, error) {
	counters.Node = string(gateway)
	shard := GetCounterShard(gateway.Index(), s.replicas.GetShardCount())
	return struct{}{}, replica.Submit(ctx, s.replicas, shard, dedup.Command{LossCounters: &counters})
}
