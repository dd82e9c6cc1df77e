package platform

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets in this file make their non-blocking system calls without telling the scheduler.
// An ordinary call wakes the runtime's monitor thread, which then polls every 20 µs for a while;
// in a node that sleeps between short bursts, that polling costs more than the call itself.
// Waiting, deadlines and closing still go through the net package. See journal/raw-sockets.md.

// socketCall is one direction of a socket. Its fields carry a call's arguments and results,
// so that the callback of [syscall.RawConn] needs no allocation.
type socketCall struct {
	mutex    sync.Mutex
	number   uintptr // unix.SYS_RECVFROM or unix.SYS_SENDTO
	callback func(descriptor uintptr) bool
	wait     func(func(descriptor uintptr) bool) error

	buffer      []byte
	address     *unix.RawSockaddrInet6 // Large enough for both families; nil on a stream.
	addressSize uint32
	size        int
	errno       syscall.Errno
}

func newSocketCalls(conn syscall.Conn) (receive, send *socketCall, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, nil, err
	}
	receive, send = &socketCall{number: unix.SYS_RECVFROM, wait: raw.Read}, &socketCall{number: unix.SYS_SENDTO, wait: raw.Write}
	receive.callback, send.callback = receive.attempt, send.attempt
	return receive, send, nil
}

// attempt makes the system call, and returns false if it would block.
func (c *socketCall) attempt(descriptor uintptr) bool {
	data := unsafe.Pointer(unsafe.SliceData(c.buffer))
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		var size uintptr
		if c.number == unix.SYS_SENDTO {
			size, _, c.errno = unix.RawSyscall6(c.number, descriptor, uintptr(data), uintptr(len(c.buffer)), unix.MSG_NOSIGNAL, uintptr(unsafe.Pointer(c.address)), uintptr(c.addressSize))
		} else {
			size, _, c.errno = unix.RawSyscall6(c.number, descriptor, uintptr(data), uintptr(len(c.buffer)), 0, uintptr(unsafe.Pointer(c.address)), uintptr(unsafe.Pointer(&c.addressSize)))
		}
		c.size = int(size)
	}
	return c.errno != unix.EAGAIN
}

// transfer makes one successful or failed call with buffer. It requires the mutex.
func (c *socketCall) transfer(operation string, buffer []byte) (int, error) {
	c.buffer = buffer
	err := c.wait(c.callback)
	c.buffer = nil
	if err != nil {
		return 0, err
	} else if c.errno != 0 {
		return 0, &net.OpError{Op: operation, Net: "socket", Err: os.NewSyscallError(operation, c.errno)}
	}
	return c.size, nil
}

type streamSocket struct {
	net.Conn
	receive, send *socketCall
}

// wrapStream takes the results of an Accept or a Dial of TCP.
func wrapStream(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	receive, send, err := newSocketCalls(conn.(*net.TCPConn))
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &streamSocket{conn, receive, send}, nil
}

func (s *streamSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.receive.mutex.Lock()
	defer s.receive.mutex.Unlock()
	size, err := s.receive.transfer("read", buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *streamSocket) Write(data []byte) (written int, err error) {
	s.send.mutex.Lock()
	defer s.send.mutex.Unlock()
	for written < len(data) && err == nil {
		var size int
		size, err = s.send.transfer("write", data[written:])
		written += size
	}
	return written, err
}

// CloseWrite lets an HTTP server deliver its last response before it closes a connection with unread input.
func (s *streamSocket) CloseWrite() error { return s.Conn.(*net.TCPConn).CloseWrite() }

type streamListener struct{ net.Listener }

func (l streamListener) Accept() (net.Conn, error) { return wrapStream(l.Listener.Accept()) }
