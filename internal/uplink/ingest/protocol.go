package ingest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/radio"
)

// Service is the name of the stream that a gateway opens to each aggregator.
const Service = "ingest"

// The messages of the stream, little-endian:
//
//	KindBatch, from the gateway:       | batch ID (4) | shard (2) | flags (1) | copy (32) ... |
//	KindVerdicts, from the aggregator: | batch ID (4) | ( verdict (1) | copy count (2) ) ... |
//	KindRoutes, from the aggregator:   | credit (4) | ( shard (2) | term (8) ) ... |
const (
	KindBatch    = 1
	KindVerdicts = 2
	KindRoutes   = 3

	batchHeaderSize = 7
	flagUrgent      = 1
	verdictRunSize  = 3
	routeSize       = 10
)

const (
	// MaxBatchSize is the largest number of copies in a batch. Credit is never lower.
	MaxBatchSize = 2048
	// minBatchCost makes credit bound the number of batches as well as the number of copies.
	minBatchCost = 16
)

// GetBatchCost returns the credit that a batch of copyCount copies uses until its verdicts arrive.
func GetBatchCost(copyCount int) int { return max(copyCount, minBatchCost) }

// Batch is copies of reports for one shard.
type Batch struct {
	ID    uint32
	Shard int
	// IsUrgent asks for the verdicts at once. Otherwise, acknowledgements may wait for later ones, to save writes.
	IsUrgent bool
	// Copies is a concatenation of 1 to MaxBatchSize reports.
	Copies []byte
}

// GetCopyCount returns the number of copies in b.
func (b Batch) GetCopyCount() int { return len(b.Copies) / radio.ReportSize }

// AppendHeader appends the bytes that precede b.Copies in a message.
func (b Batch) AppendHeader(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(dst, b.ID), uint16(b.Shard))
	if b.IsUrgent {
		return append(dst, flagUrgent)
	}
	return append(dst, 0)
}

// ParseBatch decodes a batch, whose Copies borrows from payload.
func ParseBatch(payload []byte) (Batch, error) {
	size := len(payload) - batchHeaderSize
	if size <= 0 || size%radio.ReportSize != 0 || size > MaxBatchSize*radio.ReportSize {
		return Batch{}, fmt.Errorf("batch has %d bytes, expected a header and 1 to %d reports", len(payload), MaxBatchSize)
	} else if payload[6] > flagUrgent {
		return Batch{}, fmt.Errorf("batch has unknown flags %#x", payload[6])
	}
	return Batch{binary.LittleEndian.Uint32(payload), int(binary.LittleEndian.Uint16(payload[4:])), payload[6] == flagUrgent, payload[batchHeaderSize:]}, nil
}

// VerdictRun is the verdict of consecutive copies of a batch.
type VerdictRun struct {
	Verdict   dedup.Verdict
	CopyCount int
}

// appendRuns appends the run-length encoding of verdicts.
func appendRuns(runs []VerdictRun, verdicts []dedup.Verdict) []VerdictRun {
	for len(verdicts) > 0 {
		length := 1
		for length < len(verdicts) && verdicts[length] == verdicts[0] {
			length++
		}
		runs = append(runs, VerdictRun{verdicts[0], length})
		verdicts = verdicts[length:]
	}
	return runs
}

// AppendVerdicts appends the answer to a batch.
func AppendVerdicts(dst []byte, batchID uint32, runs []VerdictRun) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, batchID)
	for _, run := range runs {
		dst = binary.LittleEndian.AppendUint16(append(dst, byte(run.Verdict)), uint16(run.CopyCount))
	}
	return dst
}

// ParseVerdicts decodes the answer to a batch and appends its runs to dst.
func ParseVerdicts(dst []VerdictRun, payload []byte) (batchID uint32, runs []VerdictRun, err error) {
	if len(payload) < 4 || (len(payload)-4)%verdictRunSize != 0 {
		return 0, dst, fmt.Errorf("verdicts have %d bytes, expected a batch ID and whole runs", len(payload))
	}
	for run := range slices.Chunk(payload[4:], verdictRunSize) {
		dst = append(dst, VerdictRun{dedup.Verdict(run[0]), int(binary.LittleEndian.Uint16(run[1:]))})
	}
	return binary.LittleEndian.Uint32(payload), dst, nil
}

// Routes is what an aggregator tells a gateway on connection and after every change. It replaces the previous one.
type Routes struct {
	// Credit is the total cost of the batches that the gateway may have unanswered on this connection.
	Credit    int
	LedShards []LedShard
}

// LedShard is a shard that an aggregator leads, and the Raft term in which it does.
type LedShard struct {
	Shard int
	Term  uint64
}

// AppendRoutes appends the encoding of routes.
func AppendRoutes(dst []byte, routes Routes) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(routes.Credit))
	for _, led := range routes.LedShards {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(led.Shard))
		dst = binary.LittleEndian.AppendUint64(dst, led.Term)
	}
	return dst
}

// ParseRoutes decodes routes. It borrows payload.
func ParseRoutes(payload []byte) (Routes, error) {
	if len(payload) < 4 || (len(payload)-4)%routeSize != 0 {
		return Routes{}, fmt.Errorf("routes have %d bytes, expected the credit and whole routes", len(payload))
	}
	routes := Routes{Credit: int(binary.LittleEndian.Uint32(payload))}
	for route := range slices.Chunk(payload[4:], routeSize) {
		routes.LedShards = append(routes.LedShards, LedShard{int(binary.LittleEndian.Uint16(route)), binary.LittleEndian.Uint64(route[2:])})
	}
	return routes, nil
}

// LossCountersMethod is the call by which a gateway stores its [dedup.LossCounters], on the leader of [GetCounterShard].
const LossCountersMethod = "ingest.loss_counters"

// GetCounterShard returns the shard that keeps a gateway's loss counters.
func GetCounterShard(gatewayIndex, shardCount int) int { return gatewayIndex % shardCount }
