package ingest

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/replica"
	"github.com/serinth-live/serinth/radio"
)

// maxGatherDelay is how long a new report waits for the batches of other gateways. A group of gateways flushes at
// one venue time, so one commit can serve it. A cluster with a single group only waits so long while a gateway is silent or late.
const maxGatherDelay = 15 * time.Millisecond

// maxWaitingCount bounds the batches that wait on one shard, including those of closed connections.
const maxWaitingCount = 1 << 14

// shardFilter is the filter of one shard and the requests that wait on it.
type shardFilter struct {
	mutex sync.Mutex
	// filter is created when the node first leads the shard. It can outlive a term, because
	// a verdict of applying stays true, and a lost entry is resolved as VerdictRetryLater.
	filter   *dedup.Filter
	waiting  []*request
	verdicts []dedup.Verdict // Scratch space.
}

// committer takes batches through the filters and the logs of the shards that the node leads.
type committer struct {
	node     *config.Node
	replicas replica.Shards
	metrics  *metrics
	shards   []shardFilter

	// roundSize is the number of batches in one flush of all gateways. A round is proposed
	// when batchCount reaches it, or when gatherTimer expires.
	roundSize, batchCount atomic.Int64
	isGathering           atomic.Bool
	gatherTimer           *time.Timer
}

func newCommitter(node *config.Node, replicas replica.Shards, metrics *metrics) *committer {
	c := &committer{node: node, replicas: replicas, metrics: metrics, shards: make([]shardFilter, replicas.GetShardCount())}
	c.gatherTimer = time.AfterFunc(math.MaxInt64, c.proposeEntries)
	c.gatherTimer.Stop()
	return c
}

// admit takes over admitted and answers it, now or later. It borrows the batch's copies.
func (c *committer) admit(batch Batch, admitted *request) {
	if !c.replicas.GetStatus(batch.Shard).IsLeader {
		answerBatch(admitted, batch, dedup.VerdictNotLeader)
		return
	}
	c.filterBatch(batch, admitted)
	if c.batchCount.Add(1) >= c.roundSize.Load() {
		c.proposeEntries()
	}
}

func (c *committer) filterBatch(batch Batch, admitted *request) {
	shard := &c.shards[batch.Shard]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.waiting) >= maxWaitingCount {
		answerBatch(admitted, batch, dedup.VerdictRetryLater)
		return
	}
	if shard.filter == nil {
		shard.filter = dedup.NewFilter(batch.Shard, len(c.shards), radio.Key(c.node.Secrets.BandMasterKey))
	}
	shard.filter.Admit(batch.Copies, &admitted.ticket)
	if !shard.tryAnswer(admitted) {
		shard.waiting = append(shard.waiting, admitted)
	}
	c.scheduleProposal(shard)
}

func answerBatch(answered *request, batch Batch, verdict dedup.Verdict) {
	answered.runs = append(answered.runs, VerdictRun{verdict, batch.GetCopyCount()})
	answered.session.queueAnswer(answered)
}

// tryAnswer answers waiting if all its verdicts are known. It requires the mutex.
func (s *shardFilter) tryAnswer(waiting *request) (isAnswered bool) {
	if s.verdicts, isAnswered = s.filter.Complete(s.verdicts[:0], &waiting.ticket); isAnswered {
		waiting.runs = appendRuns(waiting.runs, s.verdicts)
		waiting.session.queueAnswer(waiting)
	}
	return isAnswered
}

// scheduleProposal requires the shard's mutex.
func (c *committer) scheduleProposal(shard *shardFilter) {
	if shard.filter.HasEntry() && !c.isGathering.Load() && !c.isGathering.Swap(true) {
		c.gatherTimer.Reset(maxGatherDelay)
	}
}

func (c *committer) proposeEntries() {
	c.gatherTimer.Stop()
	c.isGathering.Store(false)
	c.batchCount.Store(0)
	var proposals []consensus.Proposal
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		if shard.filter != nil && shard.filter.HasEntry() {
			proposals = append(proposals, consensus.Proposal{
				Group: consensus.GroupID(index),
				Data:  shard.filter.TakeEntry(c.replicas.GetCurrentEvent()),
				Done:  func(result any, _ error) { c.resolveEntry(shard, result) },
			})
		}
		shard.mutex.Unlock()
	}
	if len(proposals) > 0 {
		c.replicas.Propose(proposals...)
	}
}

// resolveEntry answers the requests that waited for an entry. Any result but verdicts means that it was not applied, or not known to be.
func (c *committer) resolveEntry(shard *shardFilter, result any) {
	verdicts, isApplied := result.([]dedup.Verdict)
	if isApplied {
		c.metrics.entries.Inc()
		c.metrics.loggedReports.Add(float64(len(verdicts)))
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.filter.Resolve(verdicts)
	shard.waiting = slices.DeleteFunc(shard.waiting, shard.tryAnswer)
	c.scheduleProposal(shard)
}
