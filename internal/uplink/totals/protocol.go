package totals

import (
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// method is the one call from a hub to an aggregator: a list of shardRequest, answered by a shardReply for each.
const method = "totals.request"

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
}
