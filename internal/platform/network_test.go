package platform

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func TestStreamSocketIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		listener, err := SystemNetwork{}.Listen("127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if dialed, err = (SystemNetwork{}).Dial(t.Context(), listener.Addr().String()); err == nil {
			accepted, err = listener.Accept()
		}
		return dialed, accepted, func() { dialed.Close(); accepted.Close() }, err
	})
}

func TestDatagramsCarryTheirSource(t *testing.T) {
	listen := func(address string) net.PacketConn {
		conn, err := SystemNetwork{}.ListenPacket(address)
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			err = conn.SetDeadline(time.Now().Add(30 * time.Second))
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	// The wildcard socket is dual-stack wherever the machine has IPv6.
	server, client := listen("127.0.0.1:0"), listen(":0")
	buffer, destination := make([]byte, 16), server.LocalAddr()
	for _, hop := range [][2]net.PacketConn{{client, server}, {server, client}} {
		if _, err := hop[0].WriteTo([]byte("probe"), destination); err != nil {
			t.Fatal(err)
		}
		size, source, err := hop[1].ReadFrom(buffer)
		if err != nil || string(buffer[:size]) != "probe" {
			t.Fatalf("read %q, error %v", buffer[:size], err)
		}
		destination = source
	}
	if destination.String() != server.LocalAddr().String() {
		t.Errorf("the reply came from %v, expected %v", destination, server.LocalAddr())
	}
	if err := server.SetReadDeadline(time.Now()); err != nil {
		t.Fatal(err)
	}
	if _, _, err := server.ReadFrom(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected a timeout", err)
	}
}
