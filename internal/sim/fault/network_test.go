package fault

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// testLink is a link whose conditions a test sets.
type testLink struct{ sending, receiving atomic.Value }

func (l *testLink) setConditions(sending, receiving linkConditions) {
	l.sending.Store(sending)
	l.receiving.Store(receiving)
}

func (l *testLink) getConditions(isSending bool) linkConditions {
	value := &l.receiving
	if isSending {
		value = &l.sending
	}
	conditions, _ := value.Load().(linkConditions)
	return conditions
}

var cutLink = linkConditions{loss: 1}

// runWithStream runs test on a fake clock with a wrapped connection and its unwrapped peer.
func runWithStream(t *testing.T, test func(t *testing.T, l *testLink, local, peer net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		var l testLink
		socket, peer := net.Pipe()
		local := newStreamConn(socket, l.getConditions)
		test(t, &l, local, peer)
		local.Close()
		peer.Close()
		time.Sleep(time.Minute) // Lets the relays end.
	})
}

// measureTransfer returns how long text takes from source to destination.
func measureTransfer(t *testing.T, source, destination net.Conn, text string) time.Duration {
	t.Helper()
	start := time.Now()
	go source.Write([]byte(text)) //nolint:errcheck // The read below fails if the write does.
	buffer := make([]byte, len(text))
	if _, err := io.ReadFull(destination, buffer); err != nil || string(buffer) != text {
		t.Fatalf("got %q, %v, expected %q", buffer, err, text)
	}
	return time.Since(start)
}

func TestSlowLinkDelaysEachWayOnlyWhileActive(t *testing.T) {
	runWithStream(t, func(t *testing.T, l *testLink, local, peer net.Conn) {
		for _, delay := range []time.Duration{0, 800 * time.Millisecond, 0} {
			l.setConditions(linkConditions{delay: delay}, linkConditions{delay: delay})
			if sent, received := measureTransfer(t, local, peer, "out"), measureTransfer(t, peer, local, "in"); sent != delay || received != delay {
				t.Errorf("got delays %v and %v, expected %v", sent, received, delay)
			}
		}
	})
}

func TestLossyLinkKeepsOrderAndDelaysAllChunksTogether(t *testing.T) {
	runWithStream(t, func(t *testing.T, l *testLink, local, peer net.Conn) {
		l.setConditions(linkConditions{delay: time.Second, jitter: 50 * time.Millisecond, loss: 0.01}, linkConditions{})
		expected := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		start := time.Now()
		go func() {
			_, _ = local.Write(expected)
			local.Close()
		}()
		if got, err := io.ReadAll(peer); err != nil || !bytes.Equal(got, expected) {
			t.Errorf("got %d bytes, %v, expected the %d that were sent", len(got), err, len(expected))
		}
		if elapsed := time.Since(start); elapsed > 10*time.Second {
			t.Errorf("transfer took %v, expected the delays of its 32 chunks to overlap", elapsed)
		}
	})
}

func TestOneWayPartitionHoldsSentBytesUntilRetransmission(t *testing.T) {
	runWithStream(t, func(t *testing.T, l *testLink, local, peer net.Conn) {
		l.setConditions(cutLink, linkConditions{})
		if delay := measureTransfer(t, peer, local, "in"); delay != 0 {
			t.Errorf("received after %v, expected at once", delay)
		}
		time.AfterFunc(time.Second, func() { l.setConditions(linkConditions{}, linkConditions{}) })
		if delay, expected := measureTransfer(t, local, peer, "out"), 1400*time.Millisecond; delay != expected {
			t.Errorf("sent after %v, expected %v: the third retransmission", delay, expected)
		}
	})
}

func TestPartitionHidesCloseUntilPeerTimeout(t *testing.T) {
	runWithStream(t, func(t *testing.T, l *testLink, local, peer net.Conn) {
		readErr := make(chan error)
		go func() {
			_, err := local.Read(make([]byte, 1))
			readErr <- err
		}()
		synctest.Wait()
		l.setConditions(cutLink, cutLink)
		start := time.Now()
		local.Close()
		if err := <-readErr; !errors.Is(err, net.ErrClosed) || time.Since(start) != 0 {
			t.Errorf("local read returned %v after %v, expected net.ErrClosed at once", err, time.Since(start))
		}
		if _, err := peer.Read(make([]byte, 1)); err == nil || time.Since(start) != peerTimeout {
			t.Errorf("peer's read returned %v after %v, expected an error after %v", err, time.Since(start), peerTimeout)
		}
	})
}

func TestReadDeadlineAppliesToDelayedBytes(t *testing.T) {
	runWithStream(t, func(t *testing.T, l *testLink, local, peer net.Conn) {
		l.setConditions(linkConditions{}, linkConditions{delay: time.Second})
		go peer.Write([]byte("late")) //nolint:errcheck // The test expects no delivery.
		_ = local.SetReadDeadline(time.Now().Add(time.Second / 2))
		if count, err := local.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("got %d bytes, %v, expected a timeout", count, err)
		}
	})
}

func TestDatagramsAreDroppedOrDelayed(t *testing.T) {
	var l testLink
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn := newPacketConn(socket, l.getConditions)
	defer conn.Close()
	sendToSelf := func(text string) {
		if _, err := conn.WriteTo([]byte(text), conn.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	l.setConditions(cutLink, linkConditions{})
	sendToSelf("dropped")
	const delay = 20 * time.Millisecond
	l.setConditions(linkConditions{delay: delay}, linkConditions{delay: delay})
	start, buffer := time.Now(), make([]byte, 16)
	sendToSelf("delayed")
	count, _, err := conn.ReadFrom(buffer)
	if elapsed := time.Since(start); err != nil || string(buffer[:count]) != "delayed" || elapsed < 2*delay {
		t.Errorf("got %q, %v after %v, expected \"delayed\" after at least %v", buffer[:count], err, elapsed, 2*delay)
	}
	time.AfterFunc(delay, func() { _ = conn.SetReadDeadline(time.Now()) })
	if _, _, err := conn.ReadFrom(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v, expected a timeout", err)
	}
}

// BenchmarkRoundTrip shows what the wrapper adds to a 1 KiB exchange over loopback, before and after a fault.
func BenchmarkRoundTrip(b *testing.B) {
	for _, mode := range []string{"unwrapped", "direct", "relayed"} {
		b.Run(mode, func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if peer, err := listener.Accept(); err == nil {
					defer peer.Close()
					_, _ = io.Copy(struct{ io.Writer }{peer}, struct{ io.Reader }{peer})
				}
			}()
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				b.Fatal(err)
			}
			var l testLink
			if mode != "unwrapped" {
				conn = newStreamConn(conn, l.getConditions)
			}
			defer conn.Close()
			if mode == "relayed" {
				l.setConditions(linkConditions{delay: 1}, linkConditions{delay: 1})
			}
			for buffer := make([]byte, 1024); b.Loop(); l.setConditions(linkConditions{}, linkConditions{}) {
				_, writeErr := conn.Write(buffer)
				if _, err := io.ReadFull(conn, buffer); errors.Join(writeErr, err) != nil {
					b.Fatal(writeErr, err)
				}
			}
		})
	}
}
