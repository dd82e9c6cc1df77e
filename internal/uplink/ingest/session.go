package ingest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// request is a batch from its arrival until its verdicts are written.
type request struct {
	session  *session
	batchID  uint32
	isUrgent bool
	cost     int64
	ticket   dedup.Ticket
	runs     []VerdictRun
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

// session is one gateway's connection. It has a writer of its own, so that a gateway that does not read delays no other.
type session struct {
	server       *Server
	conn         *transport.Conn
	gatewayIndex int
	// usedCredit is the cost of the requests whose verdicts the writer has not taken. It bounds answered.
	usedCredit  atomic.Int64
	needsRoutes atomic.Bool
	hasWork     async.Signal

	mutex    sync.Mutex
	answered []*request
}

func (s *Server) serveGateway(ctx context.Context, conn *transport.Conn, gateway config.Name) error {
	conn.SetMaxMessageSize(maxMessageSize)
	session := &session{server: s, conn: conn, gatewayIndex: gateway.Index(), hasWork: async.NewSignal()}
	s.addSession(gateway, session)
	defer s.removeSession(gateway, session)

	ctx, cancel := context.WithCancel(ctx)
	writeResult := make(chan error)
	go func() {
		err := session.writeMessages(ctx)
		conn.Close()
		writeResult <- err
	}()
	err := session.readBatches()
	cancel()
	conn.Close()
	return errors.Join(err, <-writeResult)
}

func (s *session) readBatches() error {
	for {
		kind, payload, err := s.conn.Receive()
		if err != nil {
			return err
		}
		batch, err := ParseBatch(payload)
		if kind != KindBatch {
			err = fmt.Errorf("unknown message kind %d", kind)
		} else if shardCount := s.server.replicas.GetShardCount(); batch.Shard >= shardCount {
			err = fmt.Errorf("batch is for shard %d, but shard_count is %d", batch.Shard, shardCount)
		}
		if err != nil {
			s.server.metrics.malformed.Inc()
			return err
		}
		if err := s.handleBatch(batch); err != nil {
			return err
		}
	}
}

func (s *session) handleBatch(batch Batch) error {
	copyCount := batch.GetCopyCount()
	s.server.metrics.batches.Inc()
	s.server.metrics.copies.Add(float64(copyCount))
	cost := int64(GetBatchCost(copyCount))
	if s.usedCredit.Load()+cost > int64(s.server.routes.Load().Credit) {
		// Answering from this goroutine stops reading from a gateway that does not read.
		s.writeVerdicts(nil, batch.ID, []VerdictRun{{dedup.VerdictRetryLater, copyCount}})
		return s.conn.Flush()
	}
	s.usedCredit.Add(cost)
	admitted, _ := requestPool.Get().(*request)
	*admitted = request{session: s, batchID: batch.ID, isUrgent: batch.IsUrgent, cost: cost, ticket: admitted.ticket, runs: admitted.runs[:0]}
	s.server.committer.admit(batch, admitted)
	return nil
}

// queueAnswer takes over a request whose runs are set. It never blocks. A plain acknowledgement only frees
// the gateway's memory, so it waits for flushAnswers unless the gateway could run short of credit.
func (s *session) queueAnswer(answered *request) {
	isAcknowledged := len(answered.runs) == 1 && answered.runs[0].Verdict == dedup.VerdictAcknowledged
	canWait := isAcknowledged && !answered.isUrgent && s.usedCredit.Load() < int64(s.server.routes.Load().Credit/4)
	s.mutex.Lock()
	s.answered = append(s.answered, answered)
	s.mutex.Unlock()
	if !canWait {
		s.hasWork.Notify()
	}
}

func (s *session) flushAnswers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.answered) > 0 {
		s.hasWork.Notify()
	}
}

func (s *session) requestRoutes() {
	s.needsRoutes.Store(true)
	s.hasWork.Notify()
}

func (s *session) writeMessages(ctx context.Context) error {
	var requests []*request
	var buffer []byte
	for s.hasWork.Wait(ctx) {
		if s.needsRoutes.Swap(false) {
			s.conn.Write(KindRoutes, AppendRoutes(buffer[:0], *s.server.routes.Load()))
		}
		s.mutex.Lock()
		requests, s.answered = s.answered, requests[:0]
		s.mutex.Unlock()
		for _, answered := range requests {
			s.usedCredit.Add(-answered.cost)
			buffer = s.writeVerdicts(buffer, answered.batchID, answered.runs)
			answered.session = nil
			requestPool.Put(answered)
		}
		if err := s.conn.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// writeVerdicts encodes into buffer, and returns it for reuse.
func (s *session) writeVerdicts(buffer []byte, batchID uint32, runs []VerdictRun) []byte {
	for _, run := range runs {
		s.server.metrics.verdicts[run.Verdict].Add(float64(run.CopyCount))
	}
	buffer = AppendVerdicts(buffer[:0], batchID, runs)
	s.conn.Write(KindVerdicts, buffer)
	return buffer
}
