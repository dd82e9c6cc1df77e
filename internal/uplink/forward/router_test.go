package forward

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

const testCredit = 4 * ingest.MaxBatchSize

// fixture is a router whose copies are numbered by their band IDs, and the outcomes that it has announced.
type fixture struct {
	*router
	t         interface{ Fatalf(string, ...any) }
	now       time.Duration
	copyCount uint32
	outcomes  map[uint32]Outcome
}

func newFixture(t interface{ Fatalf(string, ...any) }, shardCount int) *fixture {
	f := &fixture{t: t, outcomes: map[uint32]Outcome{}}
	f.router = newRouter(shardCount, f)
	return f
}

func (f *fixture) Observe(outcome Outcome, reports []byte) {
	for _, number := range getNumbers(reports) {
		if previous, isKnown := f.outcomes[number]; isKnown != (outcome != Heard) || previous != Heard {
			f.t.Fatalf("copy %d gets outcome %d after %d (known: %t)", number, outcome, previous, isKnown)
		}
		f.outcomes[number] = outcome
	}
}

func getNumbers(reports []byte) (numbers []uint32) {
	for report := range slices.Chunk(reports, radio.ReportSize) {
		numbers = append(numbers, (*radio.RawReport)(report).BandID())
	}
	return numbers
}

func (f *fixture) addCopies(count int) {
	packets := slices.Collect(slices.Chunk(make([]byte, count*radio.ReportSize), radio.ReportSize))
	for _, packet := range packets {
		binary.LittleEndian.PutUint32(packet, f.copyCount)
		f.copyCount++
	}
	f.addPackets(f.now, packets)
}

// announce makes from claim every shard in term, or none if term is 0.
func (f *fixture) announce(from *link, term uint64) {
	routes := ingest.Routes{Credit: testCredit}
	for shard := range f.shards {
		routes.LedShards = append(routes.LedShards, ingest.LedShard{Shard: shard, Term: term})
	}
	f.handleRoutes(f.now, from, routes)
}

func (f *fixture) connect(index int, term uint64) *link {
	added := f.addLink(index, 0)
	f.announce(added, term)
	return added
}

// flushTo flushes and returns the batches for to.
func (f *fixture) flushTo(to *link) (batches []ingest.Batch) {
	f.flush(f.now)
	batches, to.outbox = to.outbox, nil
	return batches
}

func (f *fixture) sendVerdicts(from *link, batchID uint32, runs ...ingest.VerdictRun) {
	if err := f.handleVerdicts(f.now, from, batchID, runs); err != nil {
		f.t.Fatalf("answer batch %d: %v", batchID, err)
	}
}

func repeatVerdict(verdict dedup.Verdict, count int) ingest.VerdictRun {
	return ingest.VerdictRun{Verdict: verdict, CopyCount: count}
}

func TestEachVerdictSettlesItsOwnCopies(t *testing.T) {
	f := newFixture(t, 1)
	leader := f.connect(0, 1)
	f.addCopies(6)
	f.addPackets(f.now, [][]byte{make([]byte, radio.ReportSize-1), nil})
	f.sendVerdicts(leader, f.flushTo(leader)[0].ID, repeatVerdict(dedup.VerdictAcknowledged, 2), repeatVerdict(dedup.VerdictRetryLater, 1),
		repeatVerdict(dedup.VerdictBadMAC, 1), repeatVerdict(dedup.VerdictNotLeader, 1), repeatVerdict(dedup.VerdictCount, 1))
	if expected := (Status{Heard: 8, Acknowledged: 2, Refused: 4, Malformed: 2, Queued: 2, Resent: 2}); f.getStatus(f.now) != expected {
		t.Errorf("status is %+v, expected %+v", f.getStatus(f.now), expected)
	}
	f.addCopies(1)
	if batches := f.flushTo(leader); len(batches) != 1 || !slices.Equal(getNumbers(batches[0].Copies), []uint32{6}) {
		t.Errorf("during the backoff the flush has %v, expected only the fresh copy", batches)
	}
	f.now += overloadBackoff
	if age := f.getOldestAge(f.now); age != overloadBackoff {
		t.Errorf("oldest copy has waited %v, expected %v", age, overloadBackoff)
	}
	if batches := f.flushTo(leader); len(batches) != 1 || !slices.Equal(getNumbers(batches[0].Copies), []uint32{2, 4}) {
		t.Errorf("after the backoff the flush has %v, expected copies 2 and 4", batches)
	}
}

func TestSilentLeaderIsLeftWhenItsSuccessorAnnounces(t *testing.T) {
	f := newFixture(t, 1)
	paused, successor := f.connect(0, 1), f.connect(1, 0)
	f.addCopies(3)
	original := f.flushTo(paused)[0]
	f.announce(successor, 2)
	f.announce(paused, 1)
	if len(paused.outbox) > 0 {
		t.Errorf("the leader of a lower term got %v", paused.outbox)
	}
	resent := successor.outbox
	if len(resent) != 1 || !slices.Equal(resent[0].Copies, original.Copies) {
		t.Fatalf("successor got %v, expected the unanswered batch", resent)
	}
	f.sendVerdicts(paused, original.ID, repeatVerdict(dedup.VerdictRetryLater, 3))
	f.sendVerdicts(successor, resent[0].ID, repeatVerdict(dedup.VerdictAcknowledged, 3))
	if status := f.getStatus(f.now); status.Acknowledged != 3 || status.Queued != 0 || paused.usedCredit != 0 {
		t.Errorf("status is %+v, and the old leader's link uses %d credit", status, paused.usedCredit)
	}
}

func TestElectionSendsNothingToOtherShards(t *testing.T) {
	f := newFixture(t, 2)
	unchanged, successor := f.connect(0, 1), f.connect(1, 0)
	f.addCopies(100)
	f.handleRoutes(f.now, successor, ingest.Routes{Credit: testCredit, LedShards: []ingest.LedShard{{Shard: 1, Term: 2}}})
	if len(unchanged.outbox) != 0 || len(successor.outbox) != 1 || successor.outbox[0].IsUrgent {
		t.Errorf("the leader of shard 0 got %d batches and that of shard 1 got %v, expected 0 and one that is not urgent", len(unchanged.outbox), successor.outbox)
	}
}

func TestFreshCopiesPrecedeALimitedBacklog(t *testing.T) {
	f := newFixture(t, 1)
	f.addCopies(8 * ingest.MaxBatchSize)
	f.flush(f.now)
	f.addCopies(1)
	var firstNumbers []uint32
	for _, batch := range f.connect(0, 1).outbox {
		firstNumbers = append(firstNumbers, getNumbers(batch.Copies)[0])
	}
	if expected := []uint32{8 * ingest.MaxBatchSize, 7 * ingest.MaxBatchSize, 6 * ingest.MaxBatchSize}; !slices.Equal(firstNumbers, expected) {
		t.Errorf("batches start with copies %v, expected %v", firstNumbers, expected)
	}
}

func TestOverflowDropsTheOldestAndCountsThem(t *testing.T) {
	f := newFixture(t, 3)
	f.addCopies(QueueCapacity + 10) // Without a backlog, the newest have to go.
	f.flush(f.now)
	f.addCopies(1000)
	status := f.getStatus(f.now)
	if status.Queued > QueueCapacity || status.Dropped < 1010 || status.Dropped > 1010+ingest.MaxBatchSize {
		t.Errorf("status is %+v", status)
	}
	if f.outcomes[0] != Dropped || f.outcomes[QueueCapacity] != Dropped || f.outcomes[f.copyCount-1] != Heard {
		t.Error("the wrong copies were dropped")
	}
}

func TestWrongAnswerSettlesNothing(t *testing.T) {
	f := newFixture(t, 1)
	leader := f.connect(0, 1)
	f.addCopies(3)
	batchID := f.flushTo(leader)[0].ID
	for answeredID, count := range map[uint32]int{batchID: 4, batchID + 1: 3, batchID + 2: 0} {
		if err := f.handleVerdicts(f.now, leader, answeredID, []ingest.VerdictRun{repeatVerdict(dedup.VerdictAcknowledged, count)}); err == nil {
			t.Errorf("%d verdicts for batch %d were accepted", count, answeredID)
		}
	}
	if leader.isStalled(minStallTimeout) || !leader.isStalled(minStallTimeout+1) || f.getStatus(f.now).Queued != 3 {
		t.Errorf("link does not stall at its timeout, or the status is wrong: %+v", f.getStatus(f.now))
	}
}

func TestEveryCopyGetsExactlyOneOutcome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 3)
		drawIndex := func(t *rapid.T) int { return rapid.IntRange(0, 2).Draw(t, "aggregator") }
		drawLink := func(t *rapid.T) *link {
			drawn := f.links[drawIndex(t)]
			if drawn == nil {
				t.Skip()
			}
			return drawn
		}
		answerAll := func(from *link, getVerdict func() dedup.Verdict) {
			for _, batchID := range slices.Sorted(maps.Keys(from.batches)) {
				count := from.batches[batchID].copyCount
				f.sendVerdicts(from, batchID, repeatVerdict(getVerdict(), count/2), repeatVerdict(getVerdict(), count-count/2))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"hear":       func(t *rapid.T) { f.addCopies(rapid.IntRange(1, 7000).Draw(t, "count")) },
			"flush":      func(*rapid.T) { f.now += overloadBackoff / 2; f.flush(f.now) },
			"connect":    func(t *rapid.T) { f.connect(drawIndex(t), rapid.Uint64Range(0, 9).Draw(t, "term")) },
			"announce":   func(t *rapid.T) { f.announce(drawLink(t), rapid.Uint64Range(0, 9).Draw(t, "term")) },
			"disconnect": func(t *rapid.T) { f.removeLink(drawLink(t)) },
			"answer": func(t *rapid.T) {
				answerAll(drawLink(t), func() dedup.Verdict { return dedup.Verdict(rapid.IntRange(0, 3).Draw(t, "verdict")) })
			},
			"": func(t *rapid.T) {
				for _, link := range f.links {
					if link.usedCredit > testCredit {
						t.Fatalf("link uses %d credit", link.usedCredit)
					}
				}
			},
		})
		leader := f.connect(0, 10)
		for range QueueCapacity / ingest.MaxBatchSize {
			f.flush(f.now)
			answerAll(leader, func() dedup.Verdict { return dedup.VerdictAcknowledged })
		}
		if status := f.getStatus(f.now); status.Queued != 0 || slices.Contains(slices.Collect(maps.Values(f.outcomes)), Heard) {
			t.Fatalf("copies remain after a healthy period: %+v", status)
		}
	})
}
