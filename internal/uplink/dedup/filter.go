package dedup

import (
	"encoding/binary"
	"slices"

	"github.com/serinth-live/serinth/radio"
)

const (
	// ringSize is the number of recent distinct reports that a filter remembers.
	ringSize = 1 << 16
	// MaxPendingCount is the number of distinct reports that may wait for their verdicts. At half of
	// ringSize, no slot that a waiting ticket refers to is reused before that ticket is complete.
	MaxPendingCount = ringSize / 2

	// The index covers a few rounds of reports and no more, because its size sets the number of cache misses.
	bucketBits = 12
	bucketSize = 4

	// verdictPending marks a report that has not been applied. It never leaves the filter.
	verdictPending Verdict = 0xff
)

// Filter keeps duplicates out of one shard's log. It remembers recent verified reports in a ring,
// indexed by their MACs, and compares all bytes of a copy with the remembered report.
// A duplicate therefore costs neither a MAC computation nor a lookup of its band,
// and a forged copy of a counted report is still refused.
//
// The caller admits batches, takes an entry, gets it applied, resolves it, and then completes the waiting tickets.
// Only one entry may be unresolved at a time.
type Filter struct {
	shard, shardCount int
	bandMasterKey     radio.Key

	// Report number n is in slot n % ringSize. The reports below resolvedCount have verdicts,
	// those from there to takenCount are in the unresolved entry, and the rest wait for the next entry.
	resolvedCount, takenCount, addedCount uint64

	ring [ringSize]radio.RawReport
	// verdicts holds the verdict of each slot. Index ringSize+v holds v itself,
	// so that a ticket refers to a known verdict and to a pending one in the same way.
	verdicts [ringSize + int(VerdictCount)]Verdict
	// buckets holds, newest first, 16 bits of a report's MAC and its slot in each element.
	buckets [1 << bucketBits][bucketSize]uint32

	prefetchSink byte
}

// Ticket tracks the copies of one batch until all have verdicts. It can be reused.
type Ticket struct {
	verdictIndexes []uint32
	// requiredCount is the resolvedCount from which all verdicts are known.
	requiredCount uint64
}

// NewFilter returns an empty filter for the bands for which [GetShard] returns shard.
func NewFilter(shard, shardCount int, bandMasterKey radio.Key) *Filter {
	f := &Filter{shard: shard, shardCount: shardCount, bandMasterKey: bandMasterKey}
	for slot := range ringSize {
		f.verdicts[slot] = VerdictRetryLater // An unused slot must not vouch for a report of all zeros.
	}
	for verdict := range VerdictCount {
		f.verdicts[getFixedIndex(verdict)] = verdict
	}
	return f
}

func getFixedIndex(verdict Verdict) uint32 { return ringSize + uint32(verdict) }

// Admit starts ticket for copies, a borrowed concatenation of whole reports.
func (f *Filter) Admit(copies []byte, ticket *Ticket) {
	copyCount := len(copies) / radio.ReportSize
	indexes := slices.Grow(ticket.verdictIndexes[:0], copyCount)[:copyCount]
	resolvedSlot := uint16(f.resolvedCount)
	awaitedCount := 0
	for position := range indexes {
		if position%prefetchCount == 0 {
			f.predictSlots(copies[position*radio.ReportSize:], indexes[position:min(position+prefetchCount, copyCount)])
		}
		report := (*radio.RawReport)(copies[position*radio.ReportSize:])
		slot := uint16(indexes[position])
		isFound := isEqual(&f.ring[slot], report)
		if !isFound || f.verdicts[slot] == VerdictRetryLater {
			slot, isFound = f.findSlot(report)
		}
		verdict := f.verdicts[slot]
		if !isFound || verdict == VerdictRetryLater {
			slot, verdict = f.addReport(report)
		}
		if verdict == verdictPending {
			indexes[position] = uint32(slot)
			awaitedCount = max(awaitedCount, int(slot-resolvedSlot)+1)
		} else {
			indexes[position] = getFixedIndex(verdict)
		}
	}
	ticket.verdictIndexes, ticket.requiredCount = indexes, f.resolvedCount+uint64(awaitedCount)
}

// getBucket uses the MAC as the hash. Only verified reports are stored, so nobody without a key can choose collisions.
func (f *Filter) getBucket(report *radio.RawReport) (bucket *[bucketSize]uint32, tag uint32) {
	mac := report.MAC()
	return &f.buckets[mac>>(64-bucketBits)], uint32(mac) &^ (ringSize - 1)
}

// predictSlots sets each of slots to where its copy probably is, and loads that memory. As in prefetchBands,
// its loops have no unpredictable branch, so their cache misses overlap.
func (f *Filter) predictSlots(copies []byte, slots []uint32) {
	for position := range slots {
		bucket, tag := f.getBucket((*radio.RawReport)(copies[position*radio.ReportSize:]))
		// Only an element with an equal tag is below ringSize after the XOR.
		slots[position] = min(bucket[0]^tag, bucket[1]^tag, bucket[2]^tag, bucket[3]^tag)
	}
	var sink byte
	for position, slot := range slots {
		// A miss becomes slot 0, which stays cached, unlike a random slot.
		slot &= uint32((int64(slot) - ringSize) >> 63)
		slots[position] = slot
		sink += f.ring[uint16(slot)][0]
	}
	f.prefetchSink = sink
}

// isEqual is a == b without the call that the compiler would make.
func isEqual(a, b *radio.RawReport) bool {
	getDifference := func(offset int) uint64 {
		return binary.LittleEndian.Uint64(a[offset:]) ^ binary.LittleEndian.Uint64(b[offset:])
	}
	return getDifference(0)|getDifference(8)|getDifference(16)|getDifference(24) == 0
}

func (f *Filter) findSlot(report *radio.RawReport) (slot uint16, isFound bool) {
	bucket, tag := f.getBucket(report)
	for _, element := range bucket {
		if element^tag < ringSize && isEqual(&f.ring[uint16(element)], report) {
			return uint16(element), true
		}
	}
	return 0, false
}

// addReport returns the report's slot and verdictPending, or the reason for which it was not added.
func (f *Filter) addReport(report *radio.RawReport) (uint16, Verdict) {
	switch bandID := report.BandID(); {
	case f.addedCount-f.resolvedCount >= MaxPendingCount:
		return 0, VerdictRetryLater
	case report.Verify(radio.DeriveBandKey(f.bandMasterKey, bandID)) != nil:
		return 0, VerdictBadMAC
	case GetShard(bandID, f.shardCount) != f.shard:
		return 0, VerdictWrongShard
	}
	slot := uint16(f.addedCount)
	f.addedCount++
	f.ring[slot], f.verdicts[slot] = *report, verdictPending
	bucket, tag := f.getBucket(report)
	*bucket = [bucketSize]uint32{tag | uint32(slot), bucket[0], bucket[1], bucket[2]}
	return slot, verdictPending
}

// HasEntry reports whether reports wait for an entry and no entry is unresolved.
func (f *Filter) HasEntry() bool {
	return f.takenCount == f.resolvedCount && f.addedCount > f.takenCount
}

// TakeEntry returns a new log entry with the waiting reports. It requires [Filter.HasEntry].
// currentEvent is the newest event that the proposer knows.
func (f *Filter) TakeEntry(currentEvent uint32) []byte {
	entry := make([]byte, entryHeaderSize+int(f.addedCount-f.takenCount)*radio.ReportBodySize)
	appendEntryHeader(entry[:0], kindReports, currentEvent)
	for bodies := entry[entryHeaderSize:]; len(bodies) > 0; bodies = bodies[radio.ReportBodySize:] {
		*(*reportBody)(bodies) = reportBody(f.ring[uint16(f.takenCount)][:])
		f.takenCount++
	}
	return entry
}

// Resolve records what [State.Apply] returned for the unresolved entry. Nil means that the entry
// was lost or that its outcome is unknown: its copies get VerdictRetryLater, and the filter forgets them.
// The caller must offer every waiting ticket to [Filter.Complete] before it admits another batch.
func (f *Filter) Resolve(verdicts []Verdict) {
	for index := 0; f.resolvedCount < f.takenCount; index++ {
		verdict := VerdictRetryLater
		if verdicts != nil {
			verdict = verdicts[index]
		}
		f.verdicts[uint16(f.resolvedCount)] = verdict
		f.resolvedCount++
	}
}

// Complete appends the verdict of each of the ticket's copies to dst, if all are known.
func (f *Filter) Complete(dst []Verdict, ticket *Ticket) (verdicts []Verdict, isComplete bool) {
	if ticket.requiredCount > f.resolvedCount {
		return dst, false
	}
	verdicts = slices.Grow(dst, len(ticket.verdictIndexes))[:len(dst)+len(ticket.verdictIndexes)]
	for position, index := range ticket.verdictIndexes {
		verdicts[len(dst)+position] = f.verdicts[index]
	}
	return verdicts, true
}
