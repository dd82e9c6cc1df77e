package radiolink

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/internal/sim/medium"
)

func TestHopErrorContainsTrueOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.Int64Range(-1e15, 1e15).Draw(t, "offset")
		drift := rapid.Float64Range(-490e-6, 490e-6).Draw(t, "drift")
		getCrowdTime := func(gatewayTime int64) int64 { return gatewayTime + offset + int64(float64(gatewayTime)*drift) }
		delays := rapid.Int64Range(int64(10*time.Microsecond), int64(15*time.Millisecond))
		var crowdBound, gatewayBound offsetBound
		var now int64
		for range 50 {
			sentAt := now
			now += delays.Draw(t, "uplink delay")
			gatewayBound.observe(getCrowdTime(sentAt), now)
			now += rapid.Int64Range(0, int64(time.Second)).Draw(t, "idle time")
			sentAt = now
			now += delays.Draw(t, "downlink delay")
			crowdBound.observe(sentAt, getCrowdTime(now))
			estimate, maxError := estimateOffset(crowdBound.get(getCrowdTime(now)), gatewayBound.get(sentAt))
			// The gateway's bound dates from the start of this hop, in which the clocks drift by up to 7.5 µs.
			if actual := estimate - (getCrowdTime(now) - now); max(actual, -actual) > maxError+7500 {
				t.Fatalf("estimate is off by %d, error bound %d", actual, maxError)
			}
		}
	})
}

func TestPacketIsUsableOnlyAfterAirtimeAndArrival(t *testing.T) {
	payload := appendTransmission(nil, medium.Interval{Start: 300, End: 400}, []byte("on time"))
	payload = appendTransmission(payload, medium.Interval{Start: 100, End: 200}, []byte("late"))
	var queue inboxQueue
	if err := queue.addTransmissions(0, payload, 1000, 10, 1250); err != nil {
		t.Fatal(err)
	}
	var inbox Inbox
	for _, step := range []struct {
		now      int64
		expected string
	}{{1249, ""}, {1250, "late"}, {1399, ""}, {1400, "on time"}, {2000, ""}} {
		queue.exchange(&inbox, step.now)
		actual := ""
		for _, packet := range inbox.Packets {
			actual += string(packet.Data)
			if packet.UsableAt != step.now || packet.HopError != 10 {
				t.Errorf("packet %q is usable at %d with error %d, expected %d and 10", actual, packet.UsableAt, packet.HopError, step.now)
			}
		}
		if actual != step.expected {
			t.Errorf("at %d the inbox holds %q, expected %q", step.now, actual, step.expected)
		}
	}
}

func FuzzDownlinkDatagram(f *testing.F) {
	datagram := appendTransmission(downlinkHeader{1, 2, 3, 4}.append(nil), medium.Interval{Start: 1, End: 2}, []byte("packet"))
	f.Add(datagram)
	f.Add(datagram[:len(datagram)-1])
	f.Add(datagram[:5])
	f.Fuzz(func(t *testing.T, data []byte) {
		var queue inboxQueue
		header, transmissions, err := cutDownlinkHeader(data)
		if err != nil || queue.addTransmissions(0, transmissions, 0, 0, 0) != nil {
			if len(queue.Packets) > 0 {
				t.Fatalf("malformed datagram queued %d packets", len(queue.Packets))
			}
			return
		}
		encoded := header.append(nil)
		for _, packet := range queue.Packets {
			encoded = appendTransmission(encoded, packet.Airtime, packet.Data)
		}
		if !bytes.Equal(data, encoded) {
			t.Fatal("accepted datagram does not survive a round trip")
		}
	})
}

func FuzzStreamMessage(f *testing.F) {
	encoded := appendMessage(nil, message{kindOutcomes, 5, make([]byte, 33)})
	f.Add(encoded)
	f.Add(encoded[:20])
	f.Add(appendMessage(nil, message{kindStatus, 5, make([]byte, 64)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, rest, err := cutMessage(data)
		if err != nil {
			return
		}
		if !bytes.Equal(data, append(appendMessage(nil, m), rest...)) {
			t.Fatal("accepted message does not survive a round trip")
		}
		server := NewServer(ServerOptions{GatewayCount: 1, Now: getMachineTime})
		if server.handleMessage(0, m) != nil && (len(server.queue.Outcomes) > 0 || server.GetStatus(0) != Status{}) {
			t.Fatal("refused message changed the server's state")
		}
	})
}
