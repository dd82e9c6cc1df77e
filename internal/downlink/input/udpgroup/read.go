package udpgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxDatagramSize = 1 << 16
	// maxPollSize and maxPollCount bound one poll, so that a flood cannot hold the caller or grow its memory.
	// The rest stays in the kernel's buffers, which drop what they cannot hold.
	maxPollSize  = 8 << 20
	maxPollCount = 16384
)

// Datagram is a received datagram.
type Datagram struct {
	Source netip.AddrPort
	// ReceivedAt is when the kernel received it, on the wall clock.
	ReceivedAt time.Time
	Data       []byte
}

// reader holds the buffers of Poll.
type reader struct {
	payload [maxDatagramSize]byte
	control [64]byte
	// arenas alternate, because deferred datagrams borrow the previous poll's.
	arenas    [2][]byte
	datagrams []Datagram
	deferred  []Datagram
}

// Poll returns, in order of arrival, the datagrams that arrived until cutoff, which must be in the past.
// Later ones are kept for the next call, since their predecessors may be in a socket that was already
// read. The result is valid until the next call.
func (g *Group) Poll(cutoff time.Time) ([]Datagram, error) {
	r := &g.reader
	r.arenas[0], r.arenas[1] = r.arenas[1][:0], r.arenas[0]
	r.datagrams = append(r.datagrams[:0], r.deferred...)
	deferredCount := len(r.deferred)
	for _, descriptor := range g.descriptors {
		if err := r.drainSocket(descriptor, len(g.descriptors)); err != nil {
			return nil, fmt.Errorf("receive on %v: %w", g.options.Address, err)
		}
	}
	// A datagram is deferred only once, so that a step of the wall clock cannot hold it back.
	fresh := r.datagrams[deferredCount:]
	slices.SortStableFunc(fresh, compareArrival)
	dueCount := slices.IndexFunc(fresh, func(d Datagram) bool { return d.ReceivedAt.After(cutoff) })
	if dueCount < 0 {
		dueCount = len(fresh)
	}
	r.deferred = append(r.deferred[:0], fresh[dueCount:]...)
	due := r.datagrams[:deferredCount+dueCount]
	slices.SortStableFunc(due, compareArrival)
	return due, nil
}

func compareArrival(a, b Datagram) int { return a.ReceivedAt.Compare(b.ReceivedAt) }

// drainSocket reads one of socketCount sockets until it is empty or has used its share of the limits.
func (r *reader) drainSocket(descriptor, socketCount int) error {
	maxArenaSize := len(r.arenas[0]) + maxPollSize/socketCount
	for count := 0; count < maxPollCount/socketCount && len(r.arenas[0]) < maxArenaSize; count++ {
		size, controlSize, _, from, err := unix.Recvmsg(descriptor, r.payload[:], r.control[:], 0)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		var timestamp unix.Timespec
		_, data, _, err := unix.ParseOneSocketControlMessage(r.control[:controlSize])
		if err == nil {
			_, err = binary.Decode(data, binary.NativeEndian, &timestamp)
		}
		if err != nil {
			return fmt.Errorf("read timestamp: %w", err)
		}
		source, start := from.(*unix.SockaddrInet4), len(r.arenas[0])
		r.arenas[0] = append(r.arenas[0], r.payload[:size]...)
		r.datagrams = append(r.datagrams, Datagram{
			Source:     netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port)),
			ReceivedAt: time.Unix(timestamp.Unix()),
			Data:       r.arenas[0][start:],
		})
	}
	return nil
}
