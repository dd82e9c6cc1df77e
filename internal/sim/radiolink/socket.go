package radiolink

import (
	"errors"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a non-blocking descriptor that is used without Go's poller and scheduler. For a process that
// is mostly idle, waking those costs several times as much as the system call; see journal/simulated-radio-hop.md.
type socket int

// duplicateSocket returns a descriptor for conn's socket, with arrival timestamps enabled. The caller must close both.
func duplicateSocket(conn syscall.Conn) (socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) {
		if err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1); err == nil {
			duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return socket(duplicate), errors.Join(controlErr, err)
}

// isRemote reports whether conn leads to another machine, where each packet is costly.
func isRemote(conn *net.TCPConn) bool {
	return !conn.LocalAddr().(*net.TCPAddr).IP.Equal(conn.RemoteAddr().(*net.TCPAddr).IP)
}

// Close releases the descriptor.
func (s socket) Close() error { return unix.Close(int(s)) }

// write returns the number of bytes that the kernel accepted, which is 0 if it has no room. data must not be empty.
// flags are those of send(2).
func (s socket) write(data []byte, flags uintptr) (int, error) {
	size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(size), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, errno
}

// read fills buffer, which must not be empty, and returns how long ago the newest of those bytes reached
// this machine, or less. It returns unix.EAGAIN if there is nothing to read.
func (s socket) read(buffer []byte) (size int, age time.Duration, err error) {
	var control struct {
		header  unix.Cmsghdr
		arrival unix.Timeval
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s), uintptr(unsafe.Pointer(&header)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	if control.header.Level == unix.SOL_SOCKET && control.header.Type == unix.SCM_TIMESTAMP {
		// The timestamp is on the wall clock, and truncated to a microsecond.
		age = max(time.Since(time.Unix(control.arrival.Unix()))-time.Microsecond, 0)
	}
	return int(result), age, nil
}
