package totals

import (
	"context"
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

// streamKey separates exports and bindings from small reads, which must not wait behind them.
type streamKey struct {
	aggregator config.Member
	isBulk     bool
}

// streamSet keeps one stream for each key. A slow aggregator never causes another handshake:
// handshakes for hedged and abandoned calls once kept a starved aggregator from ever catching up.
type streamSet struct {
	endpoint *transport.Endpoint

	mutex   sync.Mutex
	streams map[streamKey]*stream
}

// stream is one connection, from its dialing to its failure.
type stream struct {
	// isDialed is closed once conn is set, and isFailed once err is.
	isDialed, isFailed chan struct{}
	conn               *transport.Conn
	err                error

	// The set's mutex guards these. A call stays in unanswered even if its caller has left.
	lastCallID uint64
	unanswered map[uint64]chan []shardReply
}

func (s *streamSet) call(ctx context.Context, key streamKey, requests []shardRequest) ([]shardReply, error) {
	used, callID, answer := s.registerCall(key)
	if answer == nil {
		return nil, fmt.Errorf("%s has %d unanswered calls", key.aggregator.Name, maxCallCount)
	}
	// Sending does not depend on ctx, because only an answer or a failure ends a registered call.
	select {
	case <-used.isDialed:
		if err := sendValue(used.conn, message[shardRequest]{ID: callID, Items: requests}); err != nil {
			used.conn.Close()
		}
	case <-used.isFailed:
	}
	select {
	case replies := <-answer:
		return replies, nil
	case <-used.isFailed:
		return nil, fmt.Errorf("call %s: %w", key.aggregator.Name, used.err)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// registerCall opens the stream if necessary. It returns a nil channel if the stream has too many calls.
func (s *streamSet) registerCall(key streamKey) (used *stream, callID uint64, answer chan []shardReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if used = s.streams[key]; used == nil {
		used = &stream{isDialed: make(chan struct{}), isFailed: make(chan struct{}), unanswered: map[uint64]chan []shardReply{}}
		s.streams[key] = used
		go s.runStream(key, used)
	}
	if len(used.unanswered) < maxCallCount {
		used.lastCallID++
		answer = make(chan []shardReply, 1)
		used.unanswered[used.lastCallID] = answer
	}
	return used, used.lastCallID, answer
}

// runStream needs no context: dialing has its own timeouts, and the kernel ends a connection to a lost peer.
func (s *streamSet) runStream(key streamKey, running *stream) {
	if running.conn, running.err = s.endpoint.Dial(context.Background(), key.aggregator, service); running.err == nil {
		close(running.isDialed)
		running.err = s.receiveAnswers(running)
		running.conn.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.streams, key)
	close(running.isFailed)
}

func (s *streamSet) receiveAnswers(running *stream) error {
	for {
		var received message[shardReply]
		if err := receiveValue(running.conn, &received); err != nil {
			return err
		}
		s.mutex.Lock()
		answer := running.unanswered[received.ID]
		delete(running.unanswered, received.ID)
		s.mutex.Unlock()
		if answer == nil {
			return fmt.Errorf("answer to the unknown call %d", received.ID)
		}
		answer <- received.Items
	}
}
