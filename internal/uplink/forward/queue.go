package forward

import (
	"slices"
	"sort"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/radio"
)

// maxJoinedCopyCount bounds the cost of joining two chunks, which copies both.
const maxJoinedCopyCount = 256

// chunk is up to ingest.MaxBatchSize copies for one shard. Once sealed, its bytes never change,
// so that a connection can write them without holding a lock.
type chunk struct {
	shard int
	// heardAt is when the first copy was heard.
	heardAt time.Duration
	copies  []byte
}

func (c chunk) getCopyCount() int { return len(c.copies) / radio.ReportSize }

// shardQueue holds the copies of one shard that are not in flight.
type shardQueue struct {
	// fresh has the copies heard since the last flush. Only the last chunk is not sealed.
	fresh []chunk
	// backlog has the copies that were not sent when fresh or must be sent again, oldest first.
	backlog []chunk
	// expectedSize is the size of the last flush's last chunk. It saves regrowing each new one.
	expectedSize int
}

// addCopy appends one report to the fresh copies. heardAt is given to the chunk if it is new.
func (q *shardQueue) addCopy(shard int, heardAt time.Duration, report []byte) {
	if len(q.fresh) == 0 || q.fresh[len(q.fresh)-1].getCopyCount() == ingest.MaxBatchSize {
		q.fresh = append(q.fresh, chunk{shard, heardAt, make([]byte, 0, q.expectedSize+q.expectedSize/4)})
	}
	last := &q.fresh[len(q.fresh)-1]
	last.copies = append(last.copies, report...)
}

// takeFresh seals and returns the fresh chunks.
func (q *shardQueue) takeFresh() []chunk {
	fresh := q.fresh
	if len(fresh) > 0 {
		q.expectedSize = len(fresh[len(fresh)-1].copies)
	}
	q.fresh = nil
	return fresh
}

// addBacklog inserts c by age. It joins the chunk before it if both are small,
// so that a long outage at a quiet gateway does not leave thousands of tiny batches.
func (q *shardQueue) addBacklog(c chunk) {
	position := sort.Search(len(q.backlog), func(index int) bool { return q.backlog[index].heardAt > c.heardAt })
	if position > 0 && q.backlog[position-1].getCopyCount()+c.getCopyCount() <= maxJoinedCopyCount {
		previous := &q.backlog[position-1]
		previous.copies = slices.Concat(previous.copies, c.copies)
		return
	}
	q.backlog = slices.Insert(q.backlog, position, c)
}

// removeBacklog removes and returns the chunk at position.
func (q *shardQueue) removeBacklog(position int) chunk {
	removed := q.backlog[position]
	q.backlog = slices.Delete(q.backlog, position, position+1)
	return removed
}
