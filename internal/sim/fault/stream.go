package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Capacity of one direction of a connection, like a socket buffer. A full one blocks the sender.
const (
	maxBytesInFlight  = 4 << 20
	maxChunksInFlight = 4096
	maxChunkSize      = 32 << 10
)

// streamConn uses its socket directly until a fault affects a direction. From then on, that
// direction goes through a pipe and a relay, which delays the bytes and keeps their order.
type streamConn struct {
	net.Conn
	link link

	mutex                       sync.Mutex
	readPipe, writePipe         net.Conn
	readDeadline, writeDeadline time.Time
	isClosed                    bool
}

func newStreamConn(socket net.Conn, l link) *streamConn { return &streamConn{Conn: socket, link: l} }

func (c *streamConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	pipe := c.readPipe
	c.mutex.Unlock()
	if pipe == nil {
		count, err := c.Conn.Read(buffer)
		if c.link(false).isHealthy() || errors.Is(err, os.ErrDeadlineExceeded) {
			return count, c.replaceErrorIfClosed(err)
		}
		if pipe = c.startReceiveRelay(bytes.Clone(buffer[:count])); pipe == nil {
			return 0, net.ErrClosed
		}
	}
	count, err := pipe.Read(buffer)
	return count, c.replaceErrorIfClosed(err)
}

func (c *streamConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.writePipe == nil && !c.isClosed && !c.link(true).isHealthy() {
		c.startSendRelay()
	}
	writer := c.selectConn(c.writePipe)
	c.mutex.Unlock()
	count, err := writer.Write(data)
	return count, c.replaceErrorIfClosed(err)
}

// Close takes effect locally at once. The peer learns of it through the link, after the bytes before it.
func (c *streamConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	if c.readPipe != nil {
		c.readPipe.Close()
	}
	if c.writePipe == nil {
		if c.link(true).isHealthy() {
			return c.Conn.Close()
		}
		c.startSendRelay()
		_ = c.Conn.SetWriteDeadline(time.Unix(1, 0)) // Unblocks a direct Write.
	}
	_ = c.Conn.SetReadDeadline(time.Unix(1, 0)) // Unblocks a direct Read.
	return c.writePipe.Close()
}

func (c *streamConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *streamConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.readDeadline = deadline
	return c.selectConn(c.readPipe).SetReadDeadline(deadline)
}

func (c *streamConn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.writeDeadline = deadline
	return c.selectConn(c.writePipe).SetWriteDeadline(deadline)
}

func (c *streamConn) selectConn(pipe net.Conn) net.Conn {
	if pipe != nil {
		return pipe
	}
	return c.Conn
}

func (c *streamConn) replaceErrorIfClosed(err error) error {
	if err == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return err
}

// startReceiveRelay returns the pipe that delivers received and all later bytes, or nil after Close.
// Setting a deadline fails only on a closed socket, which the relay then notices.
func (c *streamConn) startReceiveRelay(received []byte) net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	local, remote := net.Pipe()
	_, _ = local.SetReadDeadline(c.readDeadline), c.Conn.SetReadDeadline(time.Time{})
	c.readPipe = local
	go relayStream(remote, io.MultiReader(bytes.NewReader(received), c.Conn), c.link, false)
	return local
}

// startSendRelay requires c.mutex.
func (c *streamConn) startSendRelay() {
	local, remote := net.Pipe()
	_, _ = local.SetWriteDeadline(c.writeDeadline), c.Conn.SetWriteDeadline(time.Time{})
	c.writePipe = local
	go func() {
		defer remote.Close()
		relayStream(c.Conn, remote, c.link, true)
	}()
}

type chunk struct {
	data    []byte
	arrival time.Time
}

// relayStream copies source to destination through one direction of a link, and closes destination
// when the end of source has crossed the link or the connection has failed.
func relayStream(destination io.WriteCloser, source io.Reader, l link, isSending bool) {
	defer destination.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	chunks := make(chan *chunk, maxChunksInFlight)
	capacity := semaphore.NewWeighted(maxBytesInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, maxChunkSize)
		for err := error(nil); err == nil; {
			var count int
			count, err = source.Read(buffer)
			if capacity.Acquire(ctx, int64(count)) != nil {
				return
			}
			select {
			case <-ctx.Done():
				return
			case chunks <- &chunk{bytes.Clone(buffer[:count]), time.Now().Add(l(isSending).drawStreamDelay(count))}:
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.arrival))
		if l.waitWhileCut(ctx, isSending) != nil {
			return
		}
		if len(next.data) > 0 {
			if _, err := destination.Write(next.data); err != nil {
				return
			}
		}
		capacity.Release(int64(len(next.data)))
	}
}
