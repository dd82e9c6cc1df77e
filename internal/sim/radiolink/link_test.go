package radiolink

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/uplink/forward"
	"github.com/serinth-live/serinth/radio"
)

const (
	testGateway = 2
	testTimeout = 30 * time.Second
	// The three clocks of a test differ by constants, so that the true offset of the hop is known.
	testCrowdOffset   = int64(5 * time.Hour)
	testGatewayOffset = -7 * time.Minute
)

var testKey = radio.Key{1, 2, 3}

type offsetClock struct{}

func (offsetClock) Now() time.Duration { return time.Duration(getMachineTime()) + testGatewayOffset }
func (offsetClock) Wall() time.Time    { return time.Now() }

// startWorker runs work until the returned function is called or the test ends.
func startWorker(t *testing.T, work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// testCrowd is a server and everything that it has collected.
type testCrowd struct {
	*Server
	address  string
	inbox    Inbox
	packets  []Packet
	outcomes map[forward.Outcome][]byte
}

func startCrowd(t *testing.T, tile uint16) *testCrowd {
	return startCrowdAt(t, net.IPv4(127, 0, 0, 1), tile)
}

func startCrowdAt(t *testing.T, ip net.IP, tile uint16) *testCrowd {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: ip})
	if err != nil {
		t.Fatal(err)
	}
	now := func() int64 { return getMachineTime() + testCrowdOffset }
	server := NewServer(ServerOptions{GatewayCount: 3, Key: testKey, Now: now, Logger: slog.New(slog.DiscardHandler)})
	var tiles TileSet
	tiles.Add(tile)
	server.Subscribe(tiles)
	startWorker(t, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return &testCrowd{Server: server, address: listener.Addr().String(), outcomes: map[forward.Outcome][]byte{}}
}

func (c *testCrowd) collect() {
	c.Collect(&c.inbox)
	for _, packet := range c.inbox.Packets {
		c.packets = append(c.packets, *packet)
		c.packets[len(c.packets)-1].Data = slices.Clone(packet.Data)
	}
	for _, batch := range c.inbox.Outcomes {
		c.outcomes[batch.Outcome] = append(c.outcomes[batch.Outcome], batch.Reports...)
	}
}

// testRadio is a radio and the band IDs of the reports that it has received.
type testRadio struct {
	*Radio
	stop       func()
	heardMutex sync.Mutex
	heard      []uint32
}

// startRadio returns a radio once it is linked to all crowds.
func startRadio(t *testing.T, uplinkChannels int, crowds ...*testCrowd) *testRadio {
	options := Options{
		GatewayIndex: testGateway, Key: testKey, Clock: offsetClock{}, DownlinkKbps: 4000,
		UplinkChannels: uplinkChannels, Logger: slog.New(slog.DiscardHandler),
	}
	for _, crowd := range crowds {
		options.CrowdAddresses = append(options.CrowdAddresses, crowd.address)
	}
	created, err := NewRadio(options)
	if err != nil {
		t.Fatal(err)
	}
	r := &testRadio{Radio: created, stop: startWorker(t, created.Run)}
	asynctest.WaitUntil(t, testTimeout, "radio is linked", func() bool {
		for _, crowd := range crowds {
			crowd.collect()
			crowd.Flush(0)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return !slices.ContainsFunc(r.crowds, func(crowd crowdLink) bool { return !crowd.isSubscribed })
	})
	return r
}

func (r *testRadio) startReceiving(t *testing.T) {
	startWorker(t, func(ctx context.Context) error {
		return r.Receive(ctx, func(packets [][]byte) {
			r.heardMutex.Lock()
			defer r.heardMutex.Unlock()
			for _, packet := range packets {
				r.heard = append(r.heard, (*radio.RawReport)(packet).BandID())
			}
		})
	})
}

func (r *testRadio) getHeard() []uint32 {
	r.heardMutex.Lock()
	defer r.heardMutex.Unlock()
	return slices.Sorted(slices.Values(r.heard))
}

func newReport(bandID uint32) *radio.RawReport {
	return (*radio.RawReport)(radio.AppendReport(nil, testKey, &radio.Report{BandID: bandID}))
}

func newTile(tile uint16) []byte {
	return radio.AppendTile(nil, testKey, radio.TileHeader{Tile: tile}, []radio.Color{1})
}

// frozenClock keeps a transmission from becoming late however long the test is descheduled.
type frozenClock struct{ offsetClock }

func (frozenClock) Now() time.Duration { return time.Hour }

func TestPacketsReachOnlyCrowdsThatListen(t *testing.T) {
	first, second := startCrowd(t, 1), startCrowd(t, 900)
	r := startRadio(t, 0, first, second)
	r.options.Clock = frozenClock{}
	now, beacon := radio.LocalTime(time.Hour), radio.AppendBeacon(nil, testKey, &radio.Beacon{})
	earliest := getMachineTime() + testCrowdOffset
	err := r.Transmit([]radio.Transmission{
		{At: now - 1, Packet: newTile(1)},
		{At: now.Add(2 * time.Millisecond), Packet: newTile(1)},
		{At: now.Add(2*time.Millisecond + 1), Packet: newTile(900)},
		{At: now.Add(3 * time.Millisecond), Transmitter: 1, Packet: newTile(900)},
		{At: now.Add(4 * time.Millisecond), Packet: newTile(5)},
		{At: now.Add(20 * time.Millisecond), Packet: beacon},
	})
	latest := getMachineTime() + testCrowdOffset
	if err != nil {
		t.Fatal(err)
	}
	if status := r.GetStatus(); status.Transmitted != 4 || status.TooLate != 1 || status.TransmitterBusy != 1 {
		t.Errorf("status is %+v, expected 4 transmitted, 1 too late and 1 busy", status)
	}
	for crowd, tile := range map[*testCrowd][]byte{first: newTile(1), second: newTile(900)} {
		asynctest.WaitUntil(t, testTimeout, "two packets are usable", func() bool { crowd.collect(); return len(crowd.packets) >= 2 })
		if len(crowd.packets) != 2 || !bytes.Equal(crowd.packets[0].Data, tile) || !bytes.Equal(crowd.packets[1].Data, beacon) {
			t.Fatalf("crowd received %d packets, expected its own tile and then the beacon", len(crowd.packets))
		}
		packet := &crowd.packets[1]
		calledAt := packet.Airtime.Start - int64(20*time.Millisecond)
		if packet.Gateway != testGateway || calledAt < earliest-packet.HopError || calledAt > latest+packet.HopError {
			t.Errorf("beacon of gateway %d implies a call at %d ± %d, expected %d to %d", packet.Gateway, calledAt, packet.HopError, earliest, latest)
		}
		if airtime := radio.GetAirtime(len(beacon), 2000); packet.Airtime.End-packet.Airtime.Start != int64(airtime) {
			t.Errorf("beacon occupies %v, expected %v", packet.Airtime, airtime)
		}
	}
	asynctest.WaitUntil(t, testTimeout, "status arrives", func() bool { first.collect(); return first.GetStatus(testGateway).Transmitted == 4 })
}

func TestArrivalIsStampedByKernelNotByPoll(t *testing.T) {
	crowd := startCrowd(t, 1)
	r := startRadio(t, 0, crowd)
	r.options.Clock = frozenClock{}
	// The kernel enables timestamps asynchronously, and stamps the first datagrams when they are read.
	at := radio.LocalTime(time.Hour)
	asynctest.WaitUntil(t, testTimeout, "a packet is usable before the poll that reads it", func() bool {
		r.mutex.Lock()
		r.scheduler = medium.NewScheduler(TransmitterCount)
		r.mutex.Unlock()
		if err := r.Transmit([]radio.Transmission{{At: at, Packet: newTile(1)}}); err != nil {
			t.Fatal(err)
		}
		polledAfter := crowd.options.Now() + int64(5*time.Millisecond)
		asynctest.WaitUntil(t, testTimeout, "the packet's airtime has passed", func() bool { return crowd.options.Now() > polledAfter })
		crowd.collect()
		return len(crowd.inbox.Packets) == 1 && crowd.inbox.Packets[0].UsableAt < polledAfter
	})
}

func TestLargeBatchIsSplitAndDiscardsAreCounted(t *testing.T) {
	const packetCount = 200
	crowd := startCrowd(t, 1)
	r := startRadio(t, 0, crowd)
	r.options.Clock = frozenClock{}
	var transmissions []radio.Transmission
	for index := range time.Duration(packetCount) {
		at := radio.LocalTime(time.Hour + index/2*2*time.Millisecond)
		transmissions = append(transmissions, radio.Transmission{At: at, Transmitter: uint8(index % 2), Packet: make([]byte, radio.MaxPacketSize)})
	}
	r.mutex.Lock()
	r.crowds[0].header.sequence += 3
	_, writeErr := r.crowds[0].datagrams.write(downlinkHeader{token: 1}.append(nil), 0)
	r.mutex.Unlock()
	if err := errors.Join(writeErr, r.Transmit(transmissions)); err != nil {
		t.Fatal(err)
	}
	asynctest.WaitUntil(t, testTimeout, "every packet is usable", func() bool { crowd.collect(); return len(crowd.packets) == packetCount })
	if invalidCount, lostCount := crowd.GetDiscardCounts(); invalidCount != 1 || lostCount != 3 {
		t.Errorf("%d datagrams are invalid and %d lost, expected 1 and 3", invalidCount, lostCount)
	}
}

func TestTransmitRefusesInvalidBatch(t *testing.T) {
	r := startRadio(t, 0)
	valid := radio.Transmission{At: radio.LocalTime(offsetClock{}.Now()), Packet: newTile(1)}
	for _, invalid := range []radio.Transmission{{Transmitter: 2, Packet: newTile(1)}, {}, {Packet: make([]byte, radio.MaxPacketSize+1)}} {
		if err := r.Transmit([]radio.Transmission{valid, invalid}); err == nil || r.GetStatus() != (Status{}) {
			t.Errorf("error is %v and status is %+v, expected an error and no change", err, r.GetStatus())
		}
	}
}

func TestOutcomesReturnToOwnCrowdAndOutliveGateway(t *testing.T) {
	first, second := startCrowd(t, 1), startCrowd(t, 2)
	r := startRadio(t, 0, first, second)
	r.startReceiving(t)
	for bandID, crowd := range map[uint32]*testCrowd{11: first, 22: second} {
		if !crowd.QueueReport(testGateway, 0, newReport(bandID)) || crowd.QueueReport(0, 0, newReport(bandID)) {
			t.Fatal("QueueReport must accept a report for the connected gateway only")
		}
		crowd.Flush(0)
	}
	asynctest.WaitUntil(t, testTimeout, "both reports are heard", func() bool { return slices.Equal(r.getHeard(), []uint32{11, 22}) })
	r.Observe(forward.Heard, newReport(11)[:])
	r.Observe(forward.Acknowledged, slices.Concat(newReport(22)[:], newReport(11)[:], newReport(33)[:]))
	r.stop()
	for bandID, crowd := range map[uint32]*testCrowd{11: first, 22: second} {
		asynctest.WaitUntil(t, testTimeout, "gateway is disconnected", func() bool { crowd.collect(); return !crowd.IsConnected(testGateway) })
		if len(crowd.outcomes) != 1 || !bytes.Equal(crowd.outcomes[forward.Acknowledged], newReport(bandID)[:]) {
			t.Errorf("outcomes are %v, expected only the acknowledgement of band %d", crowd.outcomes, bandID)
		}
	}
	if lost := r.GetStatus().LostOutcomes; lost != 1 {
		t.Errorf("LostOutcomes is %d, expected 1 for the unknown band", lost)
	}
	restarted := startRadio(t, 0, first)
	restarted.startReceiving(t)
	first.QueueReport(testGateway, 0, newReport(12))
	first.Flush(0)
	asynctest.WaitUntil(t, testTimeout, "restarted gateway hears", func() bool { return slices.Equal(restarted.getHeard(), []uint32{12}) })
}

func TestRemoteLinkBatchesAndLosesNothing(t *testing.T) {
	crowd := startCrowdAt(t, net.IPv4(127, 0, 0, 2), 1) // Linux connects to it from 127.0.0.1.
	r := startRadio(t, 0, crowd)
	r.startReceiving(t)
	if !crowd.newest[testGateway].isRemote {
		t.Fatal("the link between two addresses does not count as remote")
	}
	var expected []byte
	for bandID := range uint32(100) {
		crowd.QueueReport(testGateway, 0, newReport(bandID))
		crowd.Flush(0)
		expected = append(expected, newReport(bandID)[:]...)
	}
	asynctest.WaitUntil(t, testTimeout, "every report is heard", func() bool {
		if len(crowd.newest[testGateway].payload) > timeSize { // An empty message could be unread at the stop.
			crowd.Flush(0)
		}
		return len(r.getHeard()) == 100
	})
	for report := range slices.Chunk(expected, radio.ReportSize) {
		r.Observe(forward.Acknowledged, report)
	}
	r.stop()
	asynctest.WaitUntil(t, testTimeout, "gateway is disconnected", func() bool { crowd.collect(); return !crowd.IsConnected(testGateway) })
	if actual := crowd.outcomes[forward.Acknowledged]; !bytes.Equal(actual, expected) {
		t.Errorf("%d outcomes outlived the gateway, expected 100", len(actual)/radio.ReportSize)
	}
}

func TestReportsOfDifferentCrowdsCollide(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	first, second := startCrowd(t, 1), startCrowd(t, 2)
	r := startRadio(t, 1, first, second)
	r.startReceiving(t)
	first.QueueReport(testGateway, 1*millisecond, newReport(1))
	first.QueueReport(testGateway, 2*millisecond, newReport(2))
	first.QueueReport(testGateway, Replayed, newReport(3))
	first.Flush(10 * millisecond)
	asynctest.WaitUntil(t, testTimeout, "replayed report bypasses the filter", func() bool { return slices.Equal(r.getHeard(), []uint32{3}) })
	second.QueueReport(testGateway, 2*millisecond+1, newReport(4))
	second.Flush(10 * millisecond)
	asynctest.WaitUntil(t, testTimeout, "only the report without overlap follows", func() bool { return slices.Equal(r.getHeard(), []uint32{1, 3}) })
	if count := r.GetStatus().UplinkCollisions; count != 2 {
		t.Errorf("UplinkCollisions is %d, expected 2", count)
	}
	r.Observe(forward.Heard, newReport(1)[:])
	asynctest.WaitUntil(t, testTimeout, "crowd learns what was heard", func() bool {
		first.collect()
		return bytes.Equal(first.outcomes[forward.Heard], newReport(1)[:])
	})
}

func TestStalledGatewayLosesNothingThatWasAccepted(t *testing.T) {
	crowd := startCrowd(t, 1)
	r := startRadio(t, 0, crowd) // It reads no report before startReceiving.
	acceptedCount, report := 0, newReport(1)
	for crowd.QueueReport(testGateway, 0, report) {
		if acceptedCount++; acceptedCount%1000 == 0 {
			crowd.Flush(0)
		}
		if acceptedCount > 10_000_000 {
			t.Fatal("the link's backlog is unbounded")
		}
	}
	r.startReceiving(t)
	asynctest.WaitUntil(t, testTimeout, "every accepted report is heard", func() bool {
		crowd.Flush(0)
		r.heardMutex.Lock()
		defer r.heardMutex.Unlock()
		return len(r.heard) == acceptedCount
	})
}

func TestServerClosesInvalidConnection(t *testing.T) {
	hello := appendMessage(nil, message{kind: kindHello, payload: newHello(testKey, 0)})
	for name, data := range map[string][]byte{
		"key of another run": appendMessage(nil, message{kind: kindHello, payload: newHello(radio.Key{9}, 0)}),
		"unknown gateway":    appendMessage(nil, message{kind: kindHello, payload: newHello(testKey, 3)}),
		"oversized message":  slices.Concat(hello, bytes.Repeat([]byte{0xff}, headerSize)),
		"not a hello":        bytes.Repeat([]byte{0xff}, len(hello)),
		"truncated outcomes": appendMessage(hello, message{kind: kindOutcomes, payload: make([]byte, 20)}),
	} {
		t.Run(name, func(t *testing.T) {
			crowd := startCrowd(t, 1)
			conn, err := net.Dial("tcp", crowd.address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := conn.Write(data); err != nil {
				t.Fatal(err)
			}
			var isClosed atomic.Bool
			go func() {
				_, _ = io.ReadAll(conn) // A reset is a close too.
				isClosed.Store(true)
			}()
			asynctest.WaitUntil(t, testTimeout, "server closes the connection", func() bool { crowd.collect(); return isClosed.Load() })
			if crowd.collect(); crowd.IsConnected(0) || len(crowd.outcomes) != 0 {
				t.Error("invalid input changed the server's state")
			}
		})
	}
}
