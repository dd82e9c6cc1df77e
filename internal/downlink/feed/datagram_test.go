package feed

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/serinth-live/serinth/internal/async/asynctest"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
	"github.com/serinth-live/serinth/radio"
)

func TestSplitFrameKeepsEveryPacket(t *testing.T) {
	frame := Frame{FrameHeader: FrameHeader{1, 2, 3, 4}}
	for index := range 50 {
		frame.Body = AppendPacket(frame.Body, Packet{Offset: time.Duration(index) * time.Microsecond, Data: make([]byte, radio.MaxPacketSize-index)})
	}
	var body []byte
	for message := range splitFrame(frame, new([maxPartSize]byte)) {
		part, err := parseFrame(message)
		if err != nil || part.FrameHeader != frame.FrameHeader || len(message) > maxPartSize {
			t.Fatalf("part of %d bytes has header %+v, error %v", len(message), part.FrameHeader, err)
		}
		body = append(body, part.Body...)
	}
	if !bytes.Equal(body, frame.Body) {
		t.Error("the parts do not add up to the frame")
	}
}

func TestFramesArriveAsDatagrams(t *testing.T) {
	t.Parallel()
	cluster, sink := transporttest.NewCluster(t, 1, 1), &testSink{}
	env := cluster.NewEnvironment("hub/0")
	endpoint, _ := transporttest.StartEndpoint(t, env)
	server := NewServer(env, endpoint, testClock{time.Now()}, func() []config.Member { return cluster.Hubs })
	server.SetProgram(t.Context(), &Program{Picture: &testPicture{}, Encoder: newTestEncoder(t, 1)})
	startClient(t, cluster, sink, TransportDatagrams)
	asynctest.WaitUntil(t, waitTimeout, "the schedule and parts of frames have arrived", func() bool {
		sink.mutex.Lock()
		defer sink.mutex.Unlock()
		return sink.schedule.PacketCount == 3 && sink.hasPartialFrame && !sink.hasWholeFrame
	})
}

func TestDatagramWithWrongKeyIsCountedAndIgnored(t *testing.T) {
	sink := &testSink{}
	client := startClient(t, transporttest.NewCluster(t, 1, 1), sink, TransportDatagrams)
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	right, _ := newDatagramCipher([datagramKeySize]byte{1})
	wrong, _ := newDatagramCipher([datagramKeySize]byte{2})
	var receiver sync.WaitGroup
	receiver.Go(func() { client.receiveDatagrams(socket, right, &subscription{}) })
	if _, err := socket.WriteTo(wrong.Seal(nil, nil, appendFrameHeader(nil, FrameHeader{Revision: 7}), nil), socket.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	asynctest.WaitUntil(t, waitTimeout, "the datagram is counted", func() bool { return testutil.ToFloat64(client.malformed) == 1 })
	socket.Close()
	if receiver.Wait(); sink.maxRevision != 0 {
		t.Error("the forged frame reached the sink")
	}
}

func FuzzParseDatagramRequest(f *testing.F) {
	valid := appendDatagramRequest(nil, datagramRequest{port: 9})
	f.Add(valid)
	f.Add(valid[:10])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := parseDatagramRequest(payload); err == nil && !bytes.Equal(appendDatagramRequest(nil, request), payload) {
			t.Errorf("request %+v changed in a round trip", request)
		}
	})
}
