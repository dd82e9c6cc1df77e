package forward

import (
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

const (
	// QueueCapacity is the number of copies that a gateway keeps: 4 MiB, or 26 s at 5,000 copies a second.
	// On overflow the oldest backlog is dropped, since later reports repeat its shakes.
	QueueCapacity = 1 << 17
	// backlogQuota limits the backlog that one flush sends to one shard, so that a recovery is not a flood.
	backlogQuota = 2 * ingest.MaxBatchSize
	// maxUnpacedAge is the age of its oldest copy beyond which a shard's backlog is paced. The backlog of
	// a failover is younger, and must go at once to keep the totals' lag short.
	maxUnpacedAge = 1500 * time.Millisecond
	// overloadBackoff is how long a shard's backlog is not sent after VerdictRetryLater.
	overloadBackoff = 250 * time.Millisecond
)

// route is the connected aggregator that claims to lead a shard in the highest term. Its leader is nil if none does.
type route struct {
	leader *link
	term   uint64
}

// shardState is the queue and the route of one shard.
type shardState struct {
	shardQueue
	route
	backlogResumesAt time.Duration
}

// isPaced reports whether the backlog is old enough to be paced.
func (s *shardState) isPaced(now time.Duration) bool {
	return len(s.backlog) > 0 && now-s.backlog[0].heardAt > maxUnpacedAge
}

// router decides which copies go to which aggregator, and accounts for each of them.
type router struct {
	observer Observer
	shards   []shardState
	// shardIndexes lists every index of shards.
	shardIndexes []int
	links        map[int]*link // By aggregator index.
	counts       [outcomeCount]uint64

	malformedCount, resentCount uint64
	nextBatchID                 uint32
	heardBuffer                 []byte
}

func newRouter(shardCount int, observer Observer) *router {
	r := &router{observer: observer, shards: make([]shardState, shardCount), links: map[int]*link{}}
	for index := range shardCount {
		r.shardIndexes = append(r.shardIndexes, index)
	}
	return r
}

func (r *router) getQueuedCount() int {
	return int(r.counts[Heard] - r.counts[Acknowledged] - r.counts[Refused] - r.counts[Dropped])
}

func (r *router) getStatus(now time.Duration) Status {
	status := Status{
		Heard: r.counts[Heard] + r.malformedCount, Acknowledged: r.counts[Acknowledged], Refused: r.counts[Refused] + r.malformedCount,
		Malformed: r.malformedCount, Dropped: r.counts[Dropped], Queued: r.getQueuedCount(), Resent: r.resentCount,
		OldestQueuedMs: r.getOldestAge(now).Milliseconds(),
	}
	for index := range r.shards {
		if r.shards[index].leader == nil {
			status.UnroutedShards++
		}
	}
	return status
}

// getOldestAge returns how long the oldest copy without a final outcome has waited, or zero if there is none.
func (r *router) getOldestAge(now time.Duration) time.Duration {
	oldest := now
	for index := range r.shards {
		for _, chunks := range [][]chunk{r.shards[index].backlog, r.shards[index].fresh} {
			if len(chunks) > 0 {
				oldest = min(oldest, chunks[0].heardAt)
			}
		}
	}
	for _, link := range r.links {
		for _, batch := range link.batches {
			if !batch.isRerouted {
				oldest = min(oldest, batch.heardAt)
			}
		}
	}
	return now - oldest
}

func (r *router) recordOutcome(outcome Outcome, copies []byte) {
	r.counts[outcome] += uint64(len(copies) / radio.ReportSize)
	if r.observer != nil && len(copies) > 0 {
		r.observer.Observe(outcome, copies)
	}
}

// addPackets queues what the radio heard. It borrows packets.
func (r *router) addPackets(now time.Duration, packets [][]byte) {
	for len(packets) > 0 {
		heard := r.heardBuffer[:0]
		for ; len(packets) > 0 && len(heard) < ingest.MaxBatchSize*radio.ReportSize; packets = packets[1:] {
			if len(packets[0]) == radio.ReportSize {
				heard = append(heard, packets[0]...)
			} else {
				r.malformedCount++
			}
		}
		r.heardBuffer = heard
		r.addCopies(now, heard)
	}
}

func (r *router) addCopies(now time.Duration, copies []byte) {
	r.recordOutcome(Heard, copies)
	for r.getQueuedCount() > QueueCapacity {
		if !r.dropOldestBacklog() {
			keptSize := len(copies) - (r.getQueuedCount()-QueueCapacity)*radio.ReportSize
			r.recordOutcome(Dropped, copies[keptSize:])
			copies = copies[:keptSize]
		}
	}
	for ; len(copies) > 0; copies = copies[radio.ReportSize:] {
		shard := dedup.GetShard((*radio.RawReport)(copies).BandID(), len(r.shards))
		r.shards[shard].addCopy(shard, now, copies[:radio.ReportSize])
	}
}

func (r *router) dropOldestBacklog() bool {
	var oldest *shardState
	for index := range r.shards {
		shard := &r.shards[index]
		if len(shard.backlog) > 0 && (oldest == nil || shard.backlog[0].heardAt < oldest.backlog[0].heardAt) {
			oldest = shard
		}
	}
	if oldest != nil {
		r.recordOutcome(Dropped, oldest.removeBacklog(0).copies)
	}
	return oldest != nil
}

// flush flushes every shard.
func (r *router) flush(now time.Duration) { r.flushShards(now, r.shardIndexes) }

// flushShards moves the copies of some shards to the outboxes of the links, within their credit:
// all fresh copies first, then the backlog from newest to oldest, with the shards taking turns.
func (r *router) flushShards(now time.Duration, indexes []int) {
	for _, index := range indexes {
		shard := &r.shards[index]
		for _, fresh := range shard.takeFresh() {
			if isHeld := isWindowAdaptive && shard.isPaced(now); !isHeld && shard.leader.hasCredit(fresh) {
				r.sendChunk(now, shard.leader, fresh, false)
			} else {
				shard.addBacklog(fresh)
			}
		}
	}
	sentCounts := make([]int, len(r.shards))
	for hasSent := true; hasSent; {
		hasSent = false
		for _, index := range indexes {
			shard := &r.shards[index]
			newest := len(shard.backlog) - 1
			if newest < 0 || now < shard.backlogResumesAt || sentCounts[index] >= backlogQuota || !shard.leader.hasCredit(shard.backlog[newest]) {
				continue
			}
			isPaced := shard.isPaced(now)
			if isPaced && !shard.leader.hasPacedCredit(shard.backlog[newest]) {
				continue
			}
			sentCounts[index] += shard.backlog[newest].getCopyCount()
			r.sendChunk(now, shard.leader, shard.removeBacklog(newest), isPaced)
			hasSent = true
		}
	}
}

func (r *router) sendChunk(now time.Duration, to *link, c chunk, isPaced bool) {
	r.nextBatchID++
	to.addBatch(now, r.nextBatchID, c, isPaced)
}

// handleVerdicts settles a batch. After an error the batch is still in flight, and the link must be closed.
func (r *router) handleVerdicts(now time.Duration, from *link, batchID uint32, runs []ingest.VerdictRun) error {
	batch, exists := from.batches[batchID]
	answeredCount := 0
	for _, run := range runs {
		answeredCount += run.CopyCount
	}
	if !exists || answeredCount != batch.copyCount {
		return fmt.Errorf("aggregator answered %d copies of batch %d, which has %d in flight", answeredCount, batchID, batch.copyCount)
	}
	from.removeBatch(now, batchID)
	if batch.isRerouted {
		return nil
	}
	retried, remaining := chunk{shard: batch.shard, heardAt: batch.heardAt}, batch.copies
	for _, run := range runs {
		copies := remaining[:run.CopyCount*radio.ReportSize]
		remaining = remaining[len(copies):]
		switch {
		case run.Verdict == dedup.VerdictAcknowledged:
			r.recordOutcome(Acknowledged, copies)
		case run.Verdict.IsRetryable():
			retried.copies = append(retried.copies, copies...)
			if run.Verdict == dedup.VerdictRetryLater {
				r.shards[batch.shard].backlogResumesAt = now + overloadBackoff
			}
		default:
			r.recordOutcome(Refused, copies)
		}
	}
	if len(retried.copies) > 0 {
		r.requeueChunk(retried)
	}
	return nil
}

func (r *router) requeueChunk(c chunk) {
	r.resentCount += uint64(c.getCopyCount())
	r.shards[c.shard].addBacklog(c)
}
