package fault

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/serinth-live/serinth/internal/platform"
)

// TCP's reaction to loss, with the values of Linux. Congestion control is not modelled.
const (
	segmentSize = 1448
	// lossDetectionDelay is added to a round trip before a first retransmission.
	lossDetectionDelay = 10 * time.Millisecond
	// retransmissionTimeout precedes the next retransmission, and doubles each time.
	retransmissionTimeout = 200 * time.Millisecond
	// peerTimeout ends a connection that delivers nothing, as in platform.SystemNetwork.
	peerTimeout = 5 * time.Second
)

// linkConditions describes one direction of a node's wired links. The zero value is a healthy link.
type linkConditions struct {
	delay, jitter time.Duration
	loss          float64
}

func (c linkConditions) isHealthy() bool { return c == linkConditions{} }

func (c linkConditions) isCut() bool { return c.loss >= 1 }

func (c linkConditions) drawLoss() bool { return rand.Float64() < c.loss }

func (c linkConditions) drawDelay() time.Duration { return c.delay + rand.N(c.jitter+1) }

// drawStreamDelay returns the time until every segment of size bytes has arrived.
// A cut link adds nothing here, because waitWhileCut accounts for it.
func (c linkConditions) drawStreamDelay(size int) time.Duration {
	var longest time.Duration
	for offset := 0; offset < size && c.loss > 0 && !c.isCut(); offset += segmentSize {
		if !c.drawLoss() {
			continue
		}
		repair := 2*c.delay + c.jitter + lossDetectionDelay
		for timeout := retransmissionTimeout; c.drawLoss() && repair < peerTimeout; timeout *= 2 {
			repair += timeout
		}
		longest = max(longest, repair)
	}
	return c.drawDelay() + longest
}

// link returns the current conditions for what a node sends or receives.
type link func(isSending bool) linkConditions

// waitWhileCut returns at the first retransmission that finds the link restored.
func (l link) waitWhileCut(ctx context.Context, isSending bool) error {
	deadline := time.Now().Add(peerTimeout)
	for timeout := retransmissionTimeout; l(isSending).isCut(); timeout *= 2 {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return os.ErrDeadlineExceeded
		}
		if err := sleep(ctx, min(timeout, remaining)); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// network is a platform.Network whose sockets obey a link.
type network struct {
	inner platform.Network
	link  link
}

func (n *network) Listen(address string) (net.Listener, error) {
	inner, err := n.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	return &listener{inner, n.link}, nil
}

func (n *network) Dial(ctx context.Context, address string) (net.Conn, error) {
	err := n.link.waitWhileCut(ctx, true)
	if err == nil {
		err = sleep(ctx, n.link(true).drawStreamDelay(1)+n.link(false).drawStreamDelay(1))
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	conn, err := n.inner.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return newStreamConn(conn, n.link), nil
}

func (n *network) ListenPacket(address string) (net.PacketConn, error) {
	conn, err := n.inner.ListenPacket(address)
	if err != nil {
		return nil, err
	}
	return newPacketConn(conn, n.link), nil
}

type listener struct {
	net.Listener
	link link
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newStreamConn(conn, l.link), nil
}
