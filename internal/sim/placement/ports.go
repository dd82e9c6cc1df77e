package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"golang.org/x/sys/unix"
)

// Loopback is the host of a run on one machine.
const Loopback = "127.0.0.1"

// Reserved ports lie below the ephemeral range, which starts at 32768 by default and at 16384 on some hosts,
// so that no outgoing socket takes the UDP port of a node while the node is down.
const (
	firstReservablePort = 10_100
	reservablePortCount = 6_000
	maxReserveAttempts  = 1000
)

// Reservation holds free loopback ports for a run, also while their nodes are not running.
//
// Each port is held by a TCP socket that is bound but does not listen. It binds without SO_REUSEADDR,
// which fails if any other socket has the port, and sets the option afterwards, which lets a node listen.
type Reservation struct {
	sockets []int
}

// Allocate reserves one more port for both TCP and UDP. It is a [PortAllocator] for [Loopback].
func (r *Reservation) Allocate(string) (int, error) { return r.AllocateRange(1) }

// AllocateRange reserves count consecutive ports and returns the first.
func (r *Reservation) AllocateRange(count int) (first int, err error) {
	for range maxReserveAttempts {
		first, err = firstReservablePort+rand.IntN(reservablePortCount-count), nil
		for port := first; port < first+count && err == nil; port++ {
			err = r.reservePort(port)
		}
		if err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("find %d free ports in %d attempts: %w", count, maxReserveAttempts, err)
}

func (r *Reservation) reservePort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := bindExclusively(socket, port); err != nil {
		return errors.Join(err, unix.Close(socket))
	}
	r.sockets = append(r.sockets, socket)
	return nil
}

func bindExclusively(socket, port int) error {
	address := [4]byte{127, 0, 0, 1}
	if err := unix.Bind(socket, &unix.SockaddrInet4{Addr: address, Port: port}); err != nil {
		return err
	}
	probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: address[:], Port: port})
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}

// Close releases all ports.
func (r *Reservation) Close() error {
	var err error
	for _, socket := range r.sockets {
		err = errors.Join(err, unix.Close(socket))
	}
	r.sockets = nil
	return err
}
