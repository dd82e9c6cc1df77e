package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

// A message of kindEnvelopes is a sequence of envelopes. Integers are little-endian.
//
//	| type (1) | group (4) | length (4) | body (length) |
//
// The body of typeRaft is the library's protocol buffer, that of typeProbe is CBOR, and that of typePing is
//
//	| sent at (8) | echo (8) | delay (8) |    in nanoseconds
const (
	typeRaft  = 1
	typeProbe = 2
	typePing  = 3

	envelopeHeaderSize = 9
	pingSize           = 24
)

func appendEnvelope(buffer []byte, envelope core.Envelope) (_ []byte, err error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, envelopeHeaderSize)...)
	switch {
	case envelope.Raft != nil:
		buffer[start] = typeRaft
		buffer, err = proto.MarshalOptions{}.MarshalAppend(buffer, envelope.Raft)
	case envelope.Probe != nil:
		var body []byte
		body, err = cbor.Marshal(envelope.Probe)
		buffer[start] = typeProbe
		buffer = append(buffer, body...)
	default:
		buffer[start] = typePing
		for _, value := range []time.Duration{envelope.Ping.SentAt, envelope.Ping.Echo, envelope.Ping.Delay} {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(value))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("encode envelope of group %d: %w", envelope.Group, err)
	}
	binary.LittleEndian.PutUint32(buffer[start+1:], uint32(envelope.Group))
	binary.LittleEndian.PutUint32(buffer[start+5:], uint32(len(buffer)-start-envelopeHeaderSize))
	return buffer, nil
}

// parseEnvelopes appends the envelopes in payload, which the node from sent to the node to. It borrows payload.
func parseEnvelopes(envelopes []core.Envelope, payload []byte, from, to core.NodeID) ([]core.Envelope, error) {
	for len(payload) > 0 {
		if len(payload) < envelopeHeaderSize || uint64(binary.LittleEndian.Uint32(payload[5:])) > uint64(len(payload)-envelopeHeaderSize) {
			return nil, errors.New("envelope is truncated")
		}
		envelope := core.Envelope{Peer: from, Group: GroupID(binary.LittleEndian.Uint32(payload[1:]))}
		body := payload[envelopeHeaderSize:][:binary.LittleEndian.Uint32(payload[5:])]
		var err error
		switch kind := payload[0]; {
		case kind == typeRaft:
			envelope.Raft = &pb.Message{}
			if err = proto.Unmarshal(body, envelope.Raft); err == nil {
				err = core.ValidateMessage(envelope.Raft, from, to)
			}
		case kind == typeProbe:
			envelope.Probe = &core.Probe{}
			err = cbor.Unmarshal(body, envelope.Probe)
		case kind == typePing && len(body) == pingSize:
			readDuration := func(offset int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(body[offset:])) }
			envelope.Ping = &core.Ping{SentAt: readDuration(0), Echo: readDuration(8), Delay: readDuration(16)}
		default:
			err = fmt.Errorf("unexpected type %d with %d bytes", kind, len(body))
		}
		if err != nil {
			return nil, fmt.Errorf("envelope of group %d: %w", envelope.Group, err)
		}
		envelopes, payload = append(envelopes, envelope), payload[envelopeHeaderSize+len(body):]
	}
	return envelopes, nil
}
