package ingest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/radio"
)

func TestMessagesMatchTheDocumentedBytes(t *testing.T) {
	runs := appendRuns(nil, []dedup.Verdict{dedup.VerdictAcknowledged, dedup.VerdictAcknowledged, dedup.VerdictBadMAC, dedup.VerdictAcknowledged})
	for name, test := range map[string]struct{ actual, expected []byte }{
		"batch":    {Batch{ID: 7, Shard: 2, IsUrgent: true}.AppendHeader(nil), []byte{7, 0, 0, 0, 2, 0, 1}},
		"verdicts": {AppendVerdicts(nil, 7, runs), []byte{7, 0, 0, 0, 0, 2, 0, 3, 1, 0, 0, 1, 0}},
		"routes":   {AppendRoutes(nil, Routes{2048, []LedShard{{2, 9}}}), []byte{0, 8, 0, 0, 2, 0, 9, 0, 0, 0, 0, 0, 0, 0}},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("%s: bytes are %x, expected %x", name, test.actual, test.expected)
		}
	}
}

func TestParseBatchEnforcesItsLimits(t *testing.T) {
	for size, isValid := range map[int]bool{
		-1: false, 0: false, radio.ReportSize: true, radio.ReportSize + 1: false,
		MaxBatchSize * radio.ReportSize: true, (MaxBatchSize + 1) * radio.ReportSize: false,
	} {
		if _, err := ParseBatch(make([]byte, batchHeaderSize+size)); (err == nil) != isValid {
			t.Errorf("%d bytes of copies gave %v", size, err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for _, size := range []int{0, 4, 4 + verdictRunSize, 4 + routeSize, batchHeaderSize + radio.ReportSize} {
		f.Add(bytes.Repeat([]byte{1}, size))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if batch, err := ParseBatch(payload); err == nil && !bytes.Equal(append(batch.AppendHeader(nil), batch.Copies...), payload) {
			t.Error("batch does not survive a round trip")
		}
		if batchID, runs, err := ParseVerdicts(nil, payload); err == nil && !bytes.Equal(AppendVerdicts(nil, batchID, runs), payload) {
			t.Error("verdicts do not survive a round trip")
		}
		if routes, err := ParseRoutes(payload); err == nil && !bytes.Equal(AppendRoutes(nil, routes), payload) {
			t.Error("routes do not survive a round trip")
		}
	})
}
