package input

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol/protocoltest"
	"github.com/serinth-live/serinth/internal/downlink/input/udpgroup"
	"github.com/serinth-live/serinth/radio"
)

var (
	sacnInput   = client.Input{Protocol: protocolSACN}
	artNetInput = client.Input{Protocol: protocolArtNet}
	artSync     = protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpSync})
)

// WLED issue 742: one counter for all universes dropped good packets. sACN issue 37: a missing 255 broke ordering for good.
func TestSequenceNumbersArePerSourceAndUniverse(t *testing.T) {
	for _, input := range []client.Input{sacnInput, artNetInput} {
		h := newHarness(t, input)
		for _, step := range []struct {
			desk     byte
			universe uint16
			sequence uint8
			expected outcome
		}{
			{mainDesk, 1, 100, outcomeAccepted}, {mainDesk, 2, 90, outcomeAccepted}, {mainDesk, 1, 101, outcomeAccepted}, {mainDesk, 2, 91, outcomeAccepted},
			{backupDesk, 1, 95, outcomeAccepted}, {mainDesk, 1, 101, outcomeOutOfOrder}, {mainDesk, 1, 82, outcomeOutOfOrder}, {mainDesk, 1, 81, outcomeAccepted},
			{mainDesk, 3, 254, outcomeAccepted}, {mainDesk, 3, 1, outcomeAccepted}, {mainDesk, 3, 255, outcomeOutOfOrder}, {mainDesk, 3, 2, outcomeAccepted},
		} {
			datagram := protocoltest.EncodeSACN(protocol.SACN{CID: [16]byte{step.desk}, Universe: step.universe, Sequence: step.sequence})
			if input.Protocol == protocolArtNet {
				datagram = protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpDMX, Universe: step.universe, Sequence: step.sequence, Slots: []byte{0, 0}})
			}
			h.expectOutcome(step.desk, datagram, step.expected)
		}
		expected := map[string]uint64{protocolSACN: 2, protocolArtNet: 1}[input.Protocol] // Art-Net has no sequence number 0.
		if lostCount := h.traffic.sources[netip.MustParseAddr("10.0.0.1")].LostPacketCount; lostCount != expected {
			t.Errorf("%s: %d packets count as lost, expected %d", input.Protocol, lostCount, expected)
		}
	}
	h := newHarness(t, artNetInput)
	for range 2 {
		h.expectOutcome(mainDesk, protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpDMX, Slots: []byte{1, 2}}), outcomeAccepted)
	}
}

// WLED issue 1337: pixels at universe edges stayed dark.
func TestPixelsSpanUniversesInBothPackings(t *testing.T) {
	pixels := make([]byte, 600*bytesPerPixel)
	for index := range pixels {
		pixels[index] = byte(1 + index%251)
	}
	for _, channelCount := range []int{510, 512} {
		h := newHarness(t, client.Input{Protocol: protocolSACN, FirstUniverse: new(7), ChannelsPerUniverse: channelCount})
		for index, levels := range slices.Collect(slices.Chunk(pixels, channelCount)) {
			padded := append(slices.Clone(levels), bytes.Repeat([]byte{255}, protocol.SlotCount-len(levels))...)
			h.sendSACN(mainDesk, protocol.SACN{Universe: uint16(7 + index), Slots: padded})
		}
		for _, universe := range []uint16{6, 11} {
			if result := h.sendSACN(mainDesk, protocol.SACN{Universe: universe, Slots: []byte{9}}); result != outcomeUnpatched {
				t.Errorf("outcome for universe %d is %s", universe, result)
			}
		}
		h.expectPixels(0, pixels...)
	}
}

// xLights issue 4808: gaps in the numbering gave conflicting offsets.
func TestMissingUniversesLeaveTheirGap(t *testing.T) {
	h := newHarness(t, sacnInput)
	h.sendSACN(mainDesk, protocol.SACN{Universe: 1, Slots: []byte{1}})
	h.sendSACN(mainDesk, protocol.SACN{Universe: 4, Slots: []byte{4}})
	h.expectPixels(510, 0)
	h.expectPixels(3*510, 4)
}

// xLights issue 3218: priority packets were recorded as flashes.
func TestOnlyLiveLevelsAreShown(t *testing.T) {
	h, bright := newHarness(t, sacnInput), bytes.Repeat([]byte{100}, protocol.SlotCount)
	h.sendSACN(mainDesk, protocol.SACN{Universe: 1, Slots: make([]byte, protocol.SlotCount)})
	for _, packet := range []protocol.SACN{{StartCode: protocol.StartCodePriorities}, {StartCode: 0x17}, {IsPreview: true}, {IsTerminated: true}} {
		packet.Universe, packet.Slots = 1, bright
		h.sendSACN(mainDesk, packet)
		h.expectPixels(0, 0, 0, 0)
	}
	valid := protocoltest.EncodeSACN(protocol.SACN{Universe: 1, Slots: bright})
	h.expectOutcome(mainDesk, valid[:200], outcomeMalformed)
	if result := h.handleDatagram(h.now, udpgroup.Datagram{Source: netip.MustParseAddrPort("10.0.1.1:5568"), Data: valid}); result != outcomeUnlistedSource {
		t.Errorf("outcome for an unlisted source is %s", result)
	}
	h.expectPixels(0, 0, 0, 0)
}

// ESPixelStick issue 758: the output alternated between main and backup.
func TestHighestPriorityWinsUntilItsSourceEnds(t *testing.T) {
	for _, isTerminated := range []bool{true, false} {
		h := newHarness(t, sacnInput)
		h.sendSACN(mainDesk, protocol.SACN{Universe: 1, Priority: 200, Slots: []byte{255, 0}})
		for range 25 {
			h.wait(100 * time.Millisecond)
			h.sendSACN(backupDesk, protocol.SACN{Universe: 1, Priority: 100, Slots: []byte{10, 10}})
			h.expectPixels(0, 255, 0)
		}
		if isTerminated {
			h.sendSACN(mainDesk, protocol.SACN{Universe: 1, IsTerminated: true})
		} else {
			h.wait(expiryInterval)
		}
		if h.expectPixels(0, 10, 10); h.canvas.lostAt <= h.now {
			t.Error("the input is lost although the backup sends")
		}
		h.sendSACN(backupDesk, protocol.SACN{Universe: 1, IsTerminated: true})
		if h.expectPixels(0, 10, 10); h.canvas.lostAt != h.now {
			t.Error("the input is not lost after its last source terminated")
		}
	}
}

func TestEqualPrioritiesMergeAndChannelPrioritiesOverride(t *testing.T) {
	h := newHarness(t, sacnInput)
	sendLevels := func() {
		h.sendSACN(mainDesk, protocol.SACN{Universe: 1, Priority: 100, Slots: []byte{1, 9, 9}})
		h.sendSACN(backupDesk, protocol.SACN{Universe: 1, Priority: 100, Slots: []byte{5, 5, 5}})
	}
	sendLevels()
	h.expectPixels(0, 5, 9, 9)
	h.sendSACN(mainDesk, protocol.SACN{Universe: 1, Priority: 100, StartCode: protocol.StartCodePriorities, Slots: []byte{101, 99, 0}})
	h.expectPixels(0, 1, 5, 5)
	for range 2 {
		h.wait(2 * time.Second)
		sendLevels()
	}
	h.expectPixels(0, 5, 9, 9)
}

// OLA issue 1940: universes cannot switch together.
func TestSACNSynchronisation(t *testing.T) {
	for _, runsWithoutSync := range []bool{false, true} {
		h := newHarness(t, sacnInput)
		sendLevel := func(universe uint16, level byte) {
			h.sendSACN(mainDesk, protocol.SACN{Universe: universe, SyncAddress: 9, RunsWithoutSync: runsWithoutSync, Slots: []byte{level}})
		}
		sendLevel(1, 1)
		h.expectPixels(0, 1) // Nothing waits before the first synchronisation packet.
		h.sendSACN(mainDesk, protocol.SACN{IsSync: true, SyncAddress: 9})
		sendLevel(1, 2)
		h.wait(40 * time.Millisecond)
		sendLevel(2, 2)
		h.sendSACN(backupDesk, protocol.SACN{IsSync: true, SyncAddress: 9})
		h.sendSACN(mainDesk, protocol.SACN{IsSync: true, SyncAddress: 8})
		h.expectPixels(0, 1)
		h.expectPixels(510, 0)
		h.sendSACN(mainDesk, protocol.SACN{IsSync: true, SyncAddress: 9})
		h.expectPixels(0, 2)
		h.expectPixels(510, 2)
		for range 5 {
			h.wait(time.Second)
			sendLevel(1, 3)
		}
		h.expectPixels(0, map[bool]byte{false: 2, true: 3}[runsWithoutSync])
	}
}

func TestArtSyncAndMerging(t *testing.T) {
	h := newHarness(t, artNetInput)
	h.send(mainDesk, artSync)
	h.sendArtDMX(mainDesk, 0, 1, 0)
	h.send(backupDesk, artSync)
	h.expectPixels(0, 0)
	h.send(mainDesk, artSync)
	h.expectPixels(0, 1)
	h.wait(4100 * time.Millisecond)
	h.sendArtDMX(mainDesk, 0, 2, 0)
	h.expectPixels(0, 2)

	h.send(mainDesk, artSync)
	h.sendArtDMX(backupDesk, 0, 0, 7)
	h.sendArtDMX(mainDesk, 0, 3, 0)
	if result := h.sendArtDMX(3, 0, 255, 255); result != outcomeTooManySources {
		t.Errorf("outcome for a third source is %s", result)
	}
	h.expectPixels(0, 3, 7)
	h.wait(9 * time.Second)
	h.sendArtDMX(mainDesk, 0, 3, 0)
	h.wait(1100 * time.Millisecond)
	h.expectPixels(0, 3, 0)
}

func TestArtPollIsAnsweredOnceASecond(t *testing.T) {
	h := newHarness(t, artNetInput)
	for range 15 {
		h.send(mainDesk, protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpPoll}))
		h.wait(100 * time.Millisecond)
	}
	if len(h.pollers) != 2 {
		t.Errorf("pollers are %v, expected two replies", h.pollers)
	}
}

func TestDDPPush(t *testing.T) {
	h := newHarness(t, client.Input{Protocol: protocolDDP})
	encode := func(offset uint32, isPush bool, data ...byte) []byte {
		return protocoltest.EncodeDDP(protocol.DDP{Offset: offset, Data: data, IsPush: isPush})
	}
	h.send(mainDesk, encode(0, false, 1, 1, 1))
	h.expectPixels(0, 1, 1, 1)
	h.send(mainDesk, encode(0, true))
	h.send(mainDesk, encode(1799, false, 3, 3))
	h.send(mainDesk, encode(1, false, 2))
	h.expectOutcome(mainDesk, encode(1<<32-1, false, 9), outcomeUnpatched)
	h.expectOutcome(backupDesk, encode(0, true, 9), outcomeTooManySources)
	h.expectPixels(0, 1, 1, 1)
	h.send(mainDesk, encode(1<<32-1, true, 9))
	h.expectPixels(0, 1, 2, 1)
	h.expectPixels(1799, 3)
	h.wait(ddpTimeout + 1)
	h.send(backupDesk, encode(0, false, 9))
	h.expectPixels(0, 9, 2, 1)
}

func TestFramesTornByAStallAreNotSampled(t *testing.T) {
	for protocolName, sendFrame := range map[string]func(h *harness, level byte, isWhole bool){
		protocolDDP: func(h *harness, level byte, isWhole bool) {
			if isWhole {
				h.send(mainDesk, protocoltest.EncodeDDP(protocol.DDP{Data: []byte{level}}))
			}
			h.send(mainDesk, protocoltest.EncodeDDP(protocol.DDP{Offset: 510, Data: []byte{level}, IsPush: true}))
		},
		protocolArtNet: func(h *harness, level byte, isWhole bool) {
			if isWhole {
				h.sendArtDMX(mainDesk, 0, level, 0)
			}
			h.sendArtDMX(mainDesk, 1, level, 0)
			h.send(mainDesk, artSync)
		},
	} {
		h, s := newHarness(t, client.Input{Protocol: protocolName}), sampler{}
		for index, step := range []struct {
			isWhole, endsStall bool
			expected           byte
		}{{true, false, 1}, {true, false, 2}, {false, true, 2}, {false, false, 2}, {true, false, 5}} {
			h.wait(radio.FrameInterval)
			if sendFrame(h, byte(index+1), step.isWhole); step.endsStall {
				h.recordGap(h.now)
			}
			pixels := s.samplePicture(getSampleFrame(h.now), []*canvas{&h.canvas}, []seatMap{nil}, admitAll).pixels
			if pixels[0] != step.expected || pixels[510] != step.expected {
				t.Errorf("%s, step %d: levels are %d and %d, expected %d", protocolName, index, pixels[0], pixels[510], step.expected)
			}
		}
	}
}

// FuzzReceiver feeds two datagrams, so that state left by the first is exercised too.
func FuzzReceiver(f *testing.F) {
	f.Add(protocoltest.EncodeSACN(protocol.SACN{IsSync: true, SyncAddress: 1}), protocoltest.EncodeSACN(protocol.SACN{Universe: 4, SyncAddress: 1, Slots: []byte{1}}))
	f.Add(artSync, protocoltest.EncodeArtNet(protocol.ArtNet{Opcode: protocol.OpDMX, Universe: 4, Slots: []byte{1, 2}}))
	f.Add(protocoltest.EncodeDDP(protocol.DDP{IsPush: true}), protocoltest.EncodeDDP(protocol.DDP{Offset: 1799, Data: []byte{1, 2}}))
	f.Add(protocol.EncodeOSC("/serinth/master", float32(1)), protocol.EncodeOSC("/serinth/cue", "1"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, input := range []client.Input{
			{Protocol: protocolSACN, ControlUniverse: new(4), ControlAddress: 505}, {Protocol: protocolArtNet, ChasesTimecode: true}, {Protocol: protocolDDP}, {Protocol: protocolOSC},
		} {
			h := newHarness(t, input)
			for _, datagram := range [][]byte{first, second, first} {
				pixels, commandCount := slices.Clone(h.canvas.pixels), len(h.commands.waiting)
				if result := h.send(mainDesk, datagram); result != outcomeAccepted && (!bytes.Equal(pixels, h.canvas.pixels) || len(h.commands.waiting) != commandCount) {
					t.Errorf("%s: a datagram with outcome %s had an effect", input.Protocol, result)
				}
				h.wait(time.Second)
			}
		}
	})
}

func TestFirstFrameOfASourceWaitsForItsFirstMark(t *testing.T) {
	for _, isPushed := range []bool{true, false} {
		h, s := newHarness(t, client.Input{Protocol: protocolDDP}), sampler{}
		sample := func() *picture {
			return s.samplePicture(getSampleFrame(h.now), []*canvas{&h.canvas}, []seatMap{nil}, admitAll)
		}
		h.send(mainDesk, protocoltest.EncodeDDP(protocol.DDP{Data: []byte{7}}))
		if h.wait(radio.FrameInterval); sample() != nil {
			t.Error("half of the first frame was sampled")
		}
		h.send(mainDesk, protocoltest.EncodeDDP(protocol.DDP{Offset: 510, Data: []byte{7}, IsPush: isPushed}))
		if !isPushed {
			h.wait(firstSyncTimeout)
		}
		if p := sample(); p == nil || p.pixels[0] != 7 || p.pixels[510] != 7 {
			t.Errorf("with push %v, the whole first frame was not sampled", isPushed)
		}
	}
}
