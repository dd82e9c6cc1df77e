package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

// The bottleneck is one aggregator's link, in an arena at four times its report rate.
const (
	bottleneckGatewayCount = 40
	bottleneckCredit       = 16384
	bottleneckInterval     = 50 * time.Millisecond
	copiesPerFlush         = 400
)

type transmittedBatch struct {
	ingest.Batch
	gateway   *router
	arrivesAt time.Duration
}

// bottleneck carries the batches of all gateways in order, and acknowledges each on arrival.
type bottleneck struct {
	t                    *testing.T
	copyTransmitTime     time.Duration
	gateways             []*router
	queue                []transmittedBatch
	now, idleAt, maxWait time.Duration
}

func newBottleneck(t *testing.T, bitsPerSecond int64) *bottleneck {
	b := &bottleneck{t: t, copyTransmitTime: radio.ReportSize * 8 * time.Second / time.Duration(bitsPerSecond)}
	for range bottleneckGatewayCount {
		b.gateways = append(b.gateways, newRouter(1, nil))
	}
	return b
}

func (b *bottleneck) electLeader(index int, term uint64) {
	for _, gateway := range b.gateways {
		gateway.handleRoutes(b.now, gateway.addLink(index, 0), ingest.Routes{Credit: bottleneckCredit, LedShards: []ingest.LedShard{{Term: term}}})
	}
}

func (b *bottleneck) runFor(duration time.Duration) {
	copies := make([]byte, copiesPerFlush*radio.ReportSize)
	for range duration / bottleneckInterval {
		for _, gateway := range b.gateways {
			gateway.addCopies(b.now, copies)
			gateway.flush(b.now)
			if leader := gateway.shards[0].leader; leader != nil {
				for _, batch := range leader.outbox {
					b.idleAt = max(b.idleAt, b.now) + time.Duration(batch.GetCopyCount())*b.copyTransmitTime
					b.queue = append(b.queue, transmittedBatch{batch, gateway, b.idleAt})
				}
				leader.outbox = nil
			}
		}
		b.maxWait = max(b.maxWait, b.idleAt-b.now)
		b.now += bottleneckInterval
		for ; len(b.queue) > 0 && b.queue[0].arrivesAt <= b.now; b.queue = b.queue[1:] {
			batch := b.queue[0]
			runs := []ingest.VerdictRun{repeatVerdict(dedup.VerdictAcknowledged, batch.GetCopyCount())}
			if err := batch.gateway.handleVerdicts(b.now, batch.gateway.shards[0].leader, batch.ID, runs); err != nil {
				b.t.Fatal(err)
			}
		}
	}
}

func TestBacklogOfAnOutageDrainsWithoutDelayingHeartbeats(t *testing.T) {
	// A follower forgets its leader after 140 ms, and a heartbeat shares the link with the batches.
	const maxExpectedWait = 100 * time.Millisecond
	setWindowAdaptive(t, false)
	b := newBottleneck(t, 150e6)
	b.runFor(6 * time.Second)
	b.electLeader(0, 1)
	b.runFor(10 * time.Second)
	if b.maxWait > maxExpectedWait {
		t.Errorf("the link's queue reached %v, expected at most %v", b.maxWait, maxExpectedWait)
	}
	for index, gateway := range b.gateways {
		if status := gateway.getStatus(b.now); status.Acknowledged != status.Heard {
			t.Fatalf("gateway %d has not drained: %+v", index, status)
		}
	}
}

func TestBacklogOfAFailoverIsNotPaced(t *testing.T) {
	f := newFixture(t, 1)
	for range 10 {
		f.addCopies(copiesPerFlush)
		f.flush(f.now)
		f.now += maxUnpacedAge / 10
	}
	if batches := f.flushTo(f.connect(0, 1)); len(batches) != 10 {
		t.Errorf("the first flush has %d batches, expected all 10", len(batches))
	}
}

func TestPacedBatchWaitsForTheVerdictsOfThePreviousOne(t *testing.T) {
	setWindowAdaptive(t, false)
	f := newFixture(t, 1)
	f.addCopies(3 * ingest.MaxBatchSize)
	f.flush(f.now)
	f.now += maxUnpacedAge + 1
	leader := f.connect(0, 1)
	paced := f.flushTo(leader)
	if len(paced) != 1 || !paced[0].IsUrgent {
		t.Fatalf("the first flush has %d batches, expected an urgent one", len(paced))
	}

	// The batch is still in the network after the leadership has moved away and back.
	f.connect(1, 2)
	f.announce(leader, 3)
	f.addCopies(1)
	if batches := f.flushTo(leader); len(batches) != 1 || !slices.Equal(getNumbers(batches[0].Copies), []uint32{f.copyCount - 1}) {
		t.Fatalf("before the verdicts a flush has %d batches, expected only the fresh copy", len(batches))
	}
	f.sendVerdicts(leader, paced[0].ID, repeatVerdict(dedup.VerdictNotLeader, ingest.MaxBatchSize))
	if batches := f.flushTo(leader); len(batches) != 1 {
		t.Errorf("after the verdicts a flush has %d batches, expected 1", len(batches))
	}
}
