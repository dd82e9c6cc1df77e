package totals

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// On a stream, the hub sends messages of shardRequest. The aggregator answers each, in any order,
// with a message of the same ID that has a shardReply for each request.
type message[T any] struct {
	_     struct{} `cbor:",toarray"`
	ID    uint64
	Items []T
}

const (
	service  = "totals"
	kindCBOR = 1
	// maxCallCount is the number of unanswered messages that a stream may have.
	maxCallCount = 128
	// maxMessageSize holds the export of six million bands in one shard.
	maxMessageSize = 256 << 20
)

// decoding lifts the element limits, since maxMessageSize already bounds a message. Its options are valid constants.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

func sendValue(conn *transport.Conn, value any) error {
	payload, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return conn.Send(kindCBOR, payload)
}

func receiveValue(conn *transport.Conn, value any) error {
	conn.SetMaxMessageSize(maxMessageSize)
	kind, payload, err := conn.Receive()
	if err != nil {
		return err
	} else if kind != kindCBOR {
		return fmt.Errorf("totals stream has a message of unknown kind %d", kind)
	}
	return decoding.Unmarshal(payload, value)
}

type operation uint8

const (
	operationSummary operation = iota + 1
	operationLeaderboard
	operationBands
	operationExport
	operationCommand
	operationContest
)

type shardRequest struct {
	Shard     int       `cbor:"1,keyasint"`
	Operation operation `cbor:"2,keyasint"`
	Event     uint32    `cbor:"3,keyasint"`
	// SectionDigest names the section table that the hub has.
	SectionDigest uint64         `cbor:"4,keyasint"`
	Limit         int            `cbor:"5,keyasint,omitempty"`
	BandIDs       []uint32       `cbor:"6,keyasint,omitempty"`
	SectionNames  []string       `cbor:"7,keyasint,omitempty"`
	Command       *dedup.Command `cbor:"8,keyasint,omitempty"`
	ContestID     uint32         `cbor:"9,keyasint,omitempty"`
}

type shardReply struct {
	// Failure says why this replica could not answer. Another one may.
	Failure string `cbor:"1,keyasint,omitempty"`
	// Leader is the leader that the replica knows, if any.
	Leader config.Name `cbor:"2,keyasint,omitempty"`
	// SectionTable is set only if it differs from the hub's.
	SectionTable *dedup.SectionTable `cbor:"3,keyasint,omitempty"`
	Summary      dedup.Summary       `cbor:"4,keyasint,omitzero"`
	Bands        dedup.BandRows      `cbor:"5,keyasint,omitempty"`
	// IsStaleBase is the command's rejection with dedup.ErrStaleBase.
	IsStaleBase     bool                  `cbor:"6,keyasint,omitempty"`
	ContestSections []dedup.ContestCounts `cbor:"7,keyasint,omitempty"`
	// CurrentEvent is an event that the shard has reached. In the reply to a read, it is the newest.
	CurrentEvent uint32 `cbor:"8,keyasint,omitempty"`
}
