package platform

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Network opens a node's wired sockets.
type Network interface {
	// Listen opens a TCP listener.
	Listen(address string) (net.Listener, error)
	// Dial opens a TCP connection.
	Dial(ctx context.Context, address string) (net.Conn, error)
	// ListenPacket opens a UDP socket.
	ListenPacket(address string) (net.PacketConn, error)
}

// peerTimeout is how long a TCP peer may leave data or keepalives unacknowledged. Without it, a
// connection to a machine that lost power retransmits with exponential backoff for about 15 minutes.
const peerTimeout = 5 * time.Second

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}

// SystemNetwork is the operating system's [Network].
type SystemNetwork struct{}

// Listen implements [Network]. Accepted connections inherit the listener's timeout.
func (SystemNetwork) Listen(address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{KeepAliveConfig: keepAlive, Control: setPeerTimeout}
	listenConfig.SetMultipathTCP(false) // Multipath sockets do not support TCP_USER_TIMEOUT.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return streamListener{listener}, nil
}

// Dial implements [Network].
func (SystemNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: keepAlive, Control: setPeerTimeout}
	return wrapStream(dialer.DialContext(ctx, "tcp", address))
}

// ListenPacket implements [Network].
func (SystemNetwork) ListenPacket(address string) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return wrapDatagrams(conn.(*net.UDPConn))
}

func setPeerTimeout(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(peerTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
