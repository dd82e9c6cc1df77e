package udpgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	universeCount  = 365
	sacnPacketSize = 638
)

// openGroup opens a group on a random free port, above those that the simulator reserves for its nodes.
func openGroup(t *testing.T, host string, options Options) *Group {
	t.Helper()
	for {
		options.Address = netip.AddrPortFrom(netip.MustParseAddr(host), uint16(20000+rand.IntN(10000)))
		group, err := Open(options)
		if err == nil {
			t.Cleanup(group.Close)
			return group
		} else if !errors.Is(err, unix.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

// openSender returns a socket whose multicast and broadcast datagrams stay on the loopback interface.
func openSender(t *testing.T) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	raw, err := conn.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInet4Addr(int(descriptor), unix.IPPROTO_IP, unix.IP_MULTICAST_IF, [4]byte{127, 0, 0, 1})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// checkBurst sends count datagrams while nothing reads, and expects each once, in order.
func checkBurst(t *testing.T, group *Group, count int, getDestination func(index int) netip.Addr) {
	t.Helper()
	sender, payload := openSender(t), make([]byte, sacnPacketSize)
	for index := range count {
		binary.BigEndian.PutUint16(payload, uint16(index))
		if _, err := sender.WriteToUDPAddrPort(payload, netip.AddrPortFrom(getDestination(index), group.options.Address.Port())); err != nil {
			t.Fatal(err)
		}
	}
	seen, previous := map[uint16]bool{}, time.Time{}
	for deadline := time.Now().Add(30 * time.Second); len(seen) < count; {
		datagrams, err := group.Poll(time.Now())
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("received %d of %d datagrams: %v", len(seen), count, err)
		}
		for index, datagram := range datagrams {
			number := binary.BigEndian.Uint16(datagram.Data)
			if seen[number] || len(datagram.Data) != sacnPacketSize || index > 0 && datagram.ReceivedAt.Before(previous) {
				t.Fatalf("datagram %d of %d bytes is repeated, cut or out of order", number, len(datagram.Data))
			}
			seen[number], previous = true, datagram.ReceivedAt
		}
	}
}

// ArtNet issue 26: a small buffer lost every fourth universe. One stock socket holds fewer than 365.
func TestUnicastBurstsSurviveStockBuffers(t *testing.T) {
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	for keyOffset := range 2 {
		group := openGroup(t, host, Options{BufferSize: 8 << 20, KeyOffset: keyOffset})
		checkBurst(t, group, 8*universeCount, func(int) netip.Addr { return netip.MustParseAddr(host) })
	}
}

func TestBroadcastIsDeliveredOnce(t *testing.T) {
	group := openGroup(t, "0.0.0.0", Options{BufferSize: 8 << 20, KeyOffset: 1})
	checkBurst(t, group, 8*universeCount, func(int) netip.Addr { return netip.MustParseAddr("127.255.255.255") })
}

// libe131 issue 6: multicast joins failed beyond 20.
func TestJoinsEveryUniverseOfTheArena(t *testing.T) {
	group := openGroup(t, "0.0.0.0", Options{MaxGroupCount: universeCount, Interface: "lo"})
	getGroup := func(index int) netip.Addr {
		return netip.AddrFrom4([4]byte{239, 255, byte(index % universeCount >> 8), byte(index % universeCount)})
	}
	for index := range 2 * universeCount {
		if err := group.Join(getGroup(index)); err != nil {
			t.Fatal(err)
		}
	}
	if err := group.Join(netip.MustParseAddr("239.255.9.9")); err == nil {
		t.Error("joined more than MaxGroupCount groups")
	}
	checkBurst(t, group, 4*universeCount, getGroup)
}

func TestDatagramAfterTheCutoffWaitsForTheNextPoll(t *testing.T) {
	group, cutoff := openGroup(t, "127.0.0.1", Options{}), time.Now().Add(-time.Hour)
	if _, err := openSender(t).WriteToUDPAddrPort([]byte("late"), group.options.Address); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); len(group.reader.deferred) == 0; {
		if datagrams, err := group.Poll(cutoff); err != nil || len(datagrams) > 0 || time.Now().After(deadline) {
			t.Fatalf("got %v, %v, expected the datagram to be deferred", datagrams, err)
		}
	}
	if datagrams, err := group.Poll(cutoff); err != nil || len(datagrams) != 1 || string(datagrams[0].Data) != "late" {
		t.Errorf("got %v, %v, expected the deferred datagram", datagrams, err)
	}
}
