package totals

import (
	"context"
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

// maxIdleStreamCount is the number of unused streams kept for each aggregator.
const maxIdleStreamCount = 8

// streamPool gives each call a stream to itself, so that an export or a stalled shard delays no other call.
type streamPool struct {
	endpoint *transport.Endpoint

	mutex sync.Mutex
	idle  map[config.Member][]*transport.Conn
}

func (p *streamPool) call(ctx context.Context, aggregator config.Member, requests []shardRequest) (replies []shardReply, err error) {
	conn := p.takeStream(aggregator)
	if conn == nil {
		if conn, err = p.endpoint.Dial(ctx, aggregator, service); err != nil {
			return nil, err
		}
	}
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	if err = sendValue(conn, requests); err == nil {
		err = receiveValue(conn, &replies)
	}
	if !stopClosing() {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		// The aggregator has probably restarted, which has broken the idle streams too.
		for ; conn != nil; conn = p.takeStream(aggregator) {
			conn.Close()
		}
		return nil, fmt.Errorf("call %s: %w", aggregator.Name, err)
	}
	p.returnStream(aggregator, conn)
	return replies, nil
}

func (p *streamPool) takeStream(aggregator config.Member) *transport.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idle[aggregator]
	if len(idle) == 0 {
		return nil
	}
	p.idle[aggregator] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (p *streamPool) returnStream(aggregator config.Member, conn *transport.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle[aggregator]) == maxIdleStreamCount {
		conn.Close()
		return
	}
	p.idle[aggregator] = append(p.idle[aggregator], conn)
}
