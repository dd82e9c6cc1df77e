package feed

import (
	"encoding/binary"
	"errors"
	"iter"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/radio"
)

const (
	serviceName = "feed/1"

	kindSchedule = 1
	kindFrame    = 2
	kindIdle     = 3

	// HandoffLead is the time before a frame's play-at time at which gateways give it to their radios.
	// A gateway may wake up to 25 ms late without losing a slot. A revision that arrives later is not sent.
	HandoffLead = plan.WindowLead + 25*time.Millisecond
	// MaxBufferedFrameCount exceeds the number of frames between the one on air and the newest that a hub has sent.
	MaxBufferedFrameCount = 32

	scheduleSize     = 8
	frameHeaderSize  = 16
	packetHeaderSize = 4
	// maxMessageSize holds 256 slots of two transmitters.
	maxMessageSize = frameHeaderSize + 256*plan.TransmitterCount*(radio.MaxGroupSize*packetHeaderSize+radio.MaxPacketSize)
)

var errMalformed = errors.New("feed message has an invalid kind, size or field")

// GetHandoffTime returns the venue time at which gateways give frame to their radios.
func GetHandoffTime(frame uint32) radio.VenueTime { return radio.GetPlayTime(frame).Add(-HandoffLead) }

// GetHandoffFrame returns the last frame whose hand-off time is at or before now.
func GetHandoffFrame(now radio.VenueTime) uint32 { return radio.GetFrameAt(now.Add(HandoffLead)) }

// Schedule is what a gateway needs of the plan apart from its frames.
//
//	0               1            2       4        6              8
//	| control slots | tile slots | turns | region | packet count |
type Schedule struct {
	Grid   plan.Grid
	Turns  plan.Turns
	Region uint16
	// PacketCount is the number of tile packets that the plan gives the gateway in each frame.
	PacketCount uint16
}

func appendSchedule(dst []byte, s Schedule) []byte {
	dst = append(dst, s.Grid.ControlSlotCount, s.Grid.TileSlotCount)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(s.Turns))
	dst = binary.LittleEndian.AppendUint16(dst, s.Region)
	return binary.LittleEndian.AppendUint16(dst, s.PacketCount)
}

func parseSchedule(payload []byte) (Schedule, error) {
	if len(payload) != scheduleSize {
		return Schedule{}, errMalformed
	}
	s := Schedule{
		Grid:        plan.Grid{ControlSlotCount: payload[0], TileSlotCount: payload[1]},
		Turns:       plan.Turns(binary.LittleEndian.Uint16(payload[2:])),
		Region:      binary.LittleEndian.Uint16(payload[4:]),
		PacketCount: binary.LittleEndian.Uint16(payload[6:]),
	}
	return s, s.Grid.Validate()
}

// FrameHeader determines the tile packets of a gateway's frame.
type FrameHeader struct {
	Epoch, Number, Revision, PlanVersion uint32
}

// Frame is one gateway's transmissions for one frame.
//
//	0       4        8          12             16
//	| epoch | number | revision | plan version | packet, packet, ...
//
// and each packet is
//
//	0             2             3      4
//	| offset (µs) | transmitter | size | radio packet |
type Frame struct {
	FrameHeader
	// Body is the encoded packets, as built by [AppendPacket].
	Body []byte
	// IsPartial is true if the frame came in a datagram, which holds only some of its packets.
	IsPartial bool
}

// Packet is one transmission of a [Frame].
type Packet struct {
	// Offset is the time from the start of the frame's first slot, with a resolution of 1 µs.
	Offset      time.Duration
	Transmitter uint8
	Data        []byte
}

func appendFrameHeader(dst []byte, h FrameHeader) []byte {
	for _, field := range [...]uint32{h.Epoch, h.Number, h.Revision, h.PlanVersion} {
		dst = binary.LittleEndian.AppendUint32(dst, field)
	}
	return dst
}

// AppendPacket appends packet to the body of a frame.
func AppendPacket(body []byte, packet Packet) []byte {
	body = binary.LittleEndian.AppendUint16(body, uint16(packet.Offset/time.Microsecond))
	return append(append(body, packet.Transmitter, byte(len(packet.Data))), packet.Data...)
}

// cutPacket returns the first packet of body, which it borrows, and the remaining bytes.
func cutPacket(body []byte) (packet Packet, rest []byte, isValid bool) {
	if len(body) < packetHeaderSize || len(body) < packetHeaderSize+int(body[3]) {
		return Packet{}, nil, false
	}
	end := packetHeaderSize + int(body[3])
	packet = Packet{time.Duration(binary.LittleEndian.Uint16(body)) * time.Microsecond, body[2], body[packetHeaderSize:end]}
	isValid = packet.Offset < radio.FrameInterval && packet.Transmitter < plan.TransmitterCount &&
		len(packet.Data) > 0 && len(packet.Data) <= radio.MaxPacketSize
	return packet, body[end:], isValid
}

// parseFrame validates payload and returns a frame that borrows it.
func parseFrame(payload []byte) (Frame, error) {
	if len(payload) < frameHeaderSize {
		return Frame{}, errMalformed
	}
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(payload[4*index:]) }
	frame := Frame{FrameHeader: FrameHeader{getField(0), getField(1), getField(2), getField(3)}, Body: payload[frameHeaderSize:]}
	for rest := frame.Body; len(rest) > 0; {
		var isValid bool
		if _, rest, isValid = cutPacket(rest); !isValid {
			return Frame{}, errMalformed
		}
	}
	return frame, nil
}

// GetPackets iterates over the frame's packets, which borrow its body.
func (f *Frame) GetPackets() iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for packet, rest, isValid := cutPacket(f.Body); isValid && yield(packet); {
			packet, rest, isValid = cutPacket(rest)
		}
	}
}
