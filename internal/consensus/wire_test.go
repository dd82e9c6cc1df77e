package consensus

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

func newMessage(kind pb.MessageType, from, term uint64, entryIndexes ...uint64) core.Envelope {
	message := &pb.Message{Type: &kind, From: &from, To: new(uint64(2)), Term: &term, Index: new(uint64(4))}
	for _, index := range entryIndexes {
		message.Entries = append(message.Entries, &pb.Entry{Term: new(uint64(3)), Index: &index, Data: []byte("data")})
	}
	return core.Envelope{Group: 5, Raft: message}
}

func encodeEnvelopes(t testing.TB, envelopes ...core.Envelope) (payload []byte) {
	t.Helper()
	for _, envelope := range envelopes {
		var err error
		payload, err = appendEnvelope(payload, envelope)
		checkNoError(t, err)
	}
	return payload
}

func TestParseEnvelopesRefusesWhatNoPeerSends(t *testing.T) {
	valid := encodeEnvelopes(t, newMessage(pb.MsgApp, 1, 3, 5, 6))
	if envelopes, err := parseEnvelopes(nil, valid, 1, 2); err != nil || len(envelopes) != 1 || envelopes[0].Group != 5 || envelopes[0].Peer != 1 {
		t.Fatalf("a valid append gave %+v and error %v", envelopes, err)
	}
	for name, payload := range map[string][]byte{
		"truncated":               valid[:len(valid)-1],
		"unknown type":            append([]byte{9}, valid[1:]...),
		"another sender":          encodeEnvelopes(t, newMessage(pb.MsgApp, 3, 3)),
		"no term":                 encodeEnvelopes(t, newMessage(pb.MsgTimeoutNow, 1, 0)),
		"local type":              encodeEnvelopes(t, newMessage(pb.MsgHup, 1, 3)),
		"proposal":                encodeEnvelopes(t, newMessage(pb.MsgProp, 1, 3, 5)),
		"gap in entries":          encodeEnvelopes(t, newMessage(pb.MsgApp, 1, 3, 5, 7)),
		"entry from a later term": encodeEnvelopes(t, newMessage(pb.MsgApp, 1, 2, 5)),
		"read without a context":  encodeEnvelopes(t, newMessage(pb.MsgReadIndex, 1, 0)),
	} {
		if _, err := parseEnvelopes(nil, payload, 1, 2); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzParseEnvelopes(f *testing.F) {
	valid := encodeEnvelopes(f, newMessage(pb.MsgApp, 1, 3, 5, 6), core.Envelope{Ping: &core.Ping{SentAt: 1, Echo: -2, Delay: 3}},
		core.Envelope{Group: 1, Probe: &core.Probe{IsAnswer: true, Nonce: 8, Voters: []core.NodeID{1, 2}}})
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Fuzz(func(t *testing.T, payload []byte) {
		envelopes, err := parseEnvelopes(nil, payload, 1, 2)
		if err != nil {
			return
		}
		canonical := encodeEnvelopes(t, envelopes...)
		again, err := parseEnvelopes(nil, canonical, 1, 2)
		if err != nil || !bytes.Equal(encodeEnvelopes(t, again...), canonical) {
			t.Fatalf("%+v became %+v with error %v", envelopes, again, err)
		}
	})
}
