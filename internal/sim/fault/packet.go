package fault

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// maxDatagramsInFlight bounds the delayed datagrams of each direction. Further ones are lost, as in a router.
const maxDatagramsInFlight = 8192

type datagram struct {
	data   []byte
	source net.Addr
}

// packetConn uses its socket directly until a fault affects a received datagram.
// From then on, a goroutine reads the socket and delivers each datagram after its delay.
type packetConn struct {
	net.PacketConn
	link                    link
	sendCount, receiveCount atomic.Int32
	closed                  chan struct{}

	mutex           sync.Mutex
	delivered       chan datagram
	readDeadline    time.Time
	deadlineChanged chan struct{}
}

func newPacketConn(socket net.PacketConn, l link) *packetConn {
	return &packetConn{PacketConn: socket, link: l, closed: make(chan struct{}), deadlineChanged: make(chan struct{})}
}

// scheduleDelivery calls deliver after the link's delay, unless the datagram is lost.
func scheduleDelivery(conditions linkConditions, inFlight *atomic.Int32, deliver func()) {
	switch {
	case conditions.isHealthy():
		deliver()
	case !conditions.drawLoss() && inFlight.Load() < maxDatagramsInFlight:
		inFlight.Add(1)
		time.AfterFunc(conditions.drawDelay(), func() {
			deliver()
			inFlight.Add(-1)
		})
	}
}

func (c *packetConn) WriteTo(data []byte, address net.Addr) (int, error) {
	conditions := c.link(true)
	if conditions.isHealthy() {
		return c.PacketConn.WriteTo(data, address)
	}
	data = bytes.Clone(data)
	scheduleDelivery(conditions, &c.sendCount, func() {
		_, _ = c.PacketConn.WriteTo(data, address) // A late failure is a lost datagram.
	})
	return len(data), nil
}

func (c *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		c.mutex.Lock()
		delivered, deadline, deadlineChanged := c.delivered, c.readDeadline, c.deadlineChanged
		c.mutex.Unlock()
		if delivered == nil {
			count, source, err := c.PacketConn.ReadFrom(buffer)
			if err != nil || c.link(false).isHealthy() {
				return count, source, err
			}
			c.startReceiveRelay()
			c.delayReceived(buffer[:count], source)
			continue
		}
		var timeout <-chan time.Time
		if !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		select {
		case next := <-delivered:
			return copy(buffer, next.data), next.source, nil
		case <-c.closed:
			return 0, nil, net.ErrClosed
		case <-timeout:
			return 0, nil, os.ErrDeadlineExceeded
		case <-deadlineChanged:
		}
	}
}

func (c *packetConn) startReceiveRelay() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.delivered != nil {
		return
	}
	c.delivered = make(chan datagram, maxDatagramsInFlight)
	_ = c.PacketConn.SetReadDeadline(time.Time{}) // Fails only on a closed socket, which the relay notices.
	go func() {
		defer close(c.closed)
		for buffer := make([]byte, 1<<16); ; {
			count, source, err := c.PacketConn.ReadFrom(buffer)
			if err != nil {
				return
			}
			c.delayReceived(buffer[:count], source)
		}
	}()
}

func (c *packetConn) delayReceived(data []byte, source net.Addr) {
	received := datagram{bytes.Clone(data), source}
	scheduleDelivery(c.link(false), &c.receiveCount, func() {
		select {
		case c.delivered <- received:
		default: // The socket's buffer is full.
		}
	})
}

func (c *packetConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *packetConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	if c.delivered == nil {
		return c.PacketConn.SetReadDeadline(deadline)
	}
	close(c.deadlineChanged)
	c.deadlineChanged = make(chan struct{})
	return nil
}
