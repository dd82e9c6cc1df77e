package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/ingest"
)

// minStallTimeout is how long a link with unanswered batches may be silent, beyond a few round trips.
// It does not bound failover, which follows the new leader's routes. It replaces a connection
// whose peer has vanished, or whose TCP retransmissions have backed off during a partition.
const minStallTimeout = 2 * time.Second

// pacedCreditDivisor sets the part of a link's credit that paced batches may use: 512 copies in an arena.
// All gateways together then put about 20 ms of queue on a link of 250 Mbit/s, which Raft's heartbeats share,
// and their rate follows the rate of the verdicts. See journal/congestion-collapse.md.
const pacedCreditDivisor = 32

// sentBatch is a batch that awaits its verdicts.
type sentBatch struct {
	chunk
	copyCount int
	// isRerouted means that the copies went back to the queue. The batch still uses credit, but its verdicts are ignored.
	isRerouted bool
	// isPaced means that the batch counts towards link.pacedCredit.
	isPaced bool
	sentAt  time.Duration
}

// link is the router's record of one connection to an aggregator.
type link struct {
	aggregatorIndex int
	routes          ingest.Routes
	batches         map[uint32]sentBatch
	// usedCredit is the cost of batches, and pacedCredit that of the paced ones among them.
	usedCredit, pacedCredit int
	// window is used only if isWindowAdaptive.
	window window
	// outbox holds the batches that the connection has yet to write.
	outbox []ingest.Batch

	stallTimeout time.Duration
	// lastProgressAt is the time of the last answer, or of the first batch after an idle period.
	lastProgressAt time.Duration
}

// hasCredit reports whether l, which may be nil, can take c.
func (l *link) hasCredit(c chunk) bool {
	return l != nil && l.usedCredit+ingest.GetBatchCost(c.getCopyCount()) <= l.routes.Credit
}

// hasPacedCredit reports whether l can take c as a paced batch. One is always allowed, whatever its size.
func (l *link) hasPacedCredit(c chunk) bool {
	if isWindowAdaptive {
		return l.pacedCredit < l.window.size
	}
	return l.pacedCredit == 0 || l.pacedCredit+ingest.GetBatchCost(c.getCopyCount()) <= l.routes.Credit/pacedCreditDivisor
}

func (l *link) addBatch(now time.Duration, batchID uint32, c chunk, isPaced bool) {
	if len(l.batches) == 0 {
		l.lastProgressAt = now
	}
	l.batches[batchID] = sentBatch{chunk: c, copyCount: c.getCopyCount(), isPaced: isPaced, sentAt: now}
	cost := ingest.GetBatchCost(c.getCopyCount())
	if l.usedCredit += cost; isPaced {
		l.pacedCredit += cost
	}
	// The next paced batch waits for this one's verdicts, so they must not be deferred.
	l.outbox = append(l.outbox, ingest.Batch{ID: batchID, Shard: c.shard, IsUrgent: isPaced, Copies: c.copies})
}

func (l *link) removeBatch(now time.Duration, batchID uint32) {
	batch := l.batches[batchID]
	cost := ingest.GetBatchCost(batch.copyCount)
	if l.usedCredit -= cost; batch.isPaced {
		l.pacedCredit -= cost
	}
	if isWindowAdaptive && batch.isPaced {
		l.window.addLatency(batch.sentAt, now, batch.copyCount)
	}
	l.lastProgressAt = now
	delete(l.batches, batchID)
}

func (l *link) isStalled(now time.Duration) bool {
	return len(l.batches) > 0 && now-l.lastProgressAt > l.stallTimeout
}

// addLink registers a connection, which must then be given its routes. It replaces any other to the same aggregator.
func (r *router) addLink(aggregatorIndex int, roundTrip time.Duration) *link {
	if previous := r.links[aggregatorIndex]; previous != nil {
		r.removeLink(previous)
	}
	added := &link{aggregatorIndex: aggregatorIndex, batches: map[uint32]sentBatch{}, window: window{size: minWindowSize}, stallTimeout: minStallTimeout + 4*roundTrip}
	r.links[aggregatorIndex] = added
	return added
}

// removeLink returns the link's unanswered copies to the queue.
func (r *router) removeLink(removed *link) {
	if r.links[removed.aggregatorIndex] != removed {
		return
	}
	delete(r.links, removed.aggregatorIndex)
	r.rerouteBatches(removed, func(int) bool { return true })
	r.updateLeaders()
}

// handleRoutes flushes the shards that have a new leader, and no others: an extra batch from every gateway
// to every aggregator would make one election the cause of the next. See journal/election-storms.md.
func (r *router) handleRoutes(now time.Duration, from *link, routes ingest.Routes) {
	from.routes = routes
	r.flushShards(now, r.updateLeaders())
}

// updateLeaders derives each shard's leader from the current routes alone, so that nothing stale outlives a connection.
// It returns the shards that have a new leader or term.
func (r *router) updateLeaders() (movedShards []int) {
	routes := make([]route, len(r.shards))
	for _, claimant := range r.links {
		for _, led := range claimant.routes.LedShards {
			if led.Shard < len(routes) && led.Term > routes[led.Shard].term {
				routes[led.Shard] = route{claimant, led.Term}
			}
		}
	}
	for index, current := range routes {
		shard := &r.shards[index]
		if current.leader != nil && current != shard.route {
			movedShards, shard.backlogResumesAt = append(movedShards, index), 0
		}
		shard.route = current
	}
	if len(movedShards) > 0 {
		for _, former := range r.links {
			r.rerouteBatches(former, func(shard int) bool { return r.shards[shard].leader != nil && r.shards[shard].leader != former })
		}
	}
	return movedShards
}

func (r *router) rerouteBatches(from *link, isSelected func(shard int) bool) {
	for _, batchID := range slices.Sorted(maps.Keys(from.batches)) {
		if batch := from.batches[batchID]; !batch.isRerouted && isSelected(batch.shard) {
			r.requeueChunk(batch.chunk)
			from.batches[batchID] = sentBatch{copyCount: batch.copyCount, isRerouted: true, isPaced: batch.isPaced, sentAt: batch.sentAt}
		}
	}
}
