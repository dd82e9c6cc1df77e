package dedup

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/radio"
)

// model keeps every acknowledged report for ever, and computes results from nothing else.
type model map[radio.Report]bool

func (m model) getBands() map[uint32]Band {
	bands, bootShakes := map[uint32]Band{}, map[[2]uint32]uint32{}
	for report := range m {
		band := bands[report.BandID]
		band.BandID, band.Section = report.BandID, UnboundSection
		band.Reports++
		if boot := uint32(report.BootCount); boot > band.BootCount || boot == band.BootCount && report.Sequence > band.Sequence {
			band.BootCount, band.Sequence = boot, report.Sequence
			band.Telemetry = Telemetry{IsWorn: report.IsWorn, BatteryPercent: report.BatteryPercent}
		}
		boot := [2]uint32{report.BandID, uint32(report.BootCount)}
		band.Shakes += uint64(max(bootShakes[boot], report.Shakes) - bootShakes[boot])
		bootShakes[boot] = max(bootShakes[boot], report.Shakes)
		bands[report.BandID] = band
	}
	return bands
}

// isJudgeable reports whether the documented window and boot limits require an acknowledgement.
func (m model) isJudgeable(report radio.Report) bool {
	newerBoots := map[uint16]bool{}
	for known := range m {
		if known.BandID == report.BandID && known.BootCount > report.BootCount {
			newerBoots[known.BootCount] = true
		}
		if known.BandID == report.BandID && known.BootCount == report.BootCount && known.Sequence >= report.Sequence+WindowSize {
			return false
		}
	}
	return len(newerBoots) < RetainedBootCount
}

func (m model) check(t fataler, state *State) {
	t.Helper()
	bands := slices.SortedFunc(maps.Values(m.getBands()), CompareBands)
	expected := Counts{BandsSeen: uint64(len(bands))}
	for _, band := range bands {
		expected.Add(Counts{Shakes: band.Shakes, Reports: band.Reports, Worn: countIf(band.IsWorn), LowBattery: countIf(band.BatteryPercent < LowBatteryPercent)})
	}
	if actual := state.GetSummary(FirstEvent).Counts; actual != expected {
		t.Fatalf("counts are %+v, expected %+v", actual, expected)
	}
	if actual := slices.SortedFunc(slices.Values(decodeBands(t, state)(state.ExportBands(FirstEvent, nil))), CompareBands); !slices.Equal(actual, bands) {
		t.Fatalf("bands are %+v, expected %+v", actual, bands)
	}
	bands = slices.DeleteFunc(bands, func(band Band) bool { return band.Shakes == 0 })
	for _, limit := range []int{1, trackedLeaderCount, trackedLeaderCount + 1} {
		if actual := decodeBands(t, state)(state.GetLeaderboard(FirstEvent, limit)); !slices.Equal(actual, bands[:min(limit, len(bands))]) {
			t.Fatalf("leaderboard of %d is %+v", limit, actual)
		}
	}
}

// deriveReport returns the one report that a band sends with this identity.
func deriveReport(bandID uint32, boot uint16, sequence uint32) radio.Report {
	report := newReport(bandID, boot, sequence, sequence*(bandID%7)/3)
	report.IsWorn, report.BatteryPercent = sequence%3 == 0, uint8(sequence%40)
	return report
}

func restoreState(t fataler, state *State) *State {
	t.Helper()
	snapshot := mustEncodeSnapshot(t, state)
	restored, err := DecodeSnapshot(snapshot)
	if err != nil || !bytes.Equal(mustEncodeSnapshot(t, restored), snapshot) {
		t.Fatalf("snapshot does not survive a round trip: %v", err)
	}
	return restored
}

func TestStateMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, expected := NewState(), model{}
		apply := func(t *rapid.T, report radio.Report) {
			isAcknowledged := applyReports(t, state, report)[0] == VerdictAcknowledged
			if isAcknowledged != expected.isJudgeable(report) {
				t.Fatalf("acknowledgement of %+v is %t", report, isAcknowledged)
			}
			if isAcknowledged {
				expected[report] = true
			}
		}
		var sent []radio.Report
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				for range 5 {
					sent = append(sent, deriveReport(rapid.Uint32Range(1, 3).Draw(t, "band"), rapid.Uint16Range(1, 14).Draw(t, "boot"), rapid.Uint32Range(1, 700).Draw(t, "sequence")))
					apply(t, sent[len(sent)-1])
				}
			},
			"replay": func(t *rapid.T) {
				for _, report := range sent[rapid.IntRange(0, len(sent)).Draw(t, "start"):] {
					apply(t, report)
				}
			},
			"restart": func(t *rapid.T) { state = restoreState(t, state) },
			"":        func(t *rapid.T) { expected.check(t, state) },
		})
	})
}

func TestLeaderboardMatchesModelBeyondItsCandidates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	state, expected, sequences := NewState(), model{}, map[uint32]uint32{}
	for round := range 20 {
		for range 500 {
			bandID := 1 + random.Uint32N(10*trackedLeaderCount)
			sequences[bandID] += 1 + random.Uint32N(uint32(1+round))
			report := deriveReport(bandID, 1, sequences[bandID])
			applyReports(t, state, report)
			expected[report] = true
		}
		expected.check(t, state)
		if round%7 == 6 {
			state = restoreState(t, state)
		}
	}
	if count := len(state.events[FirstEvent].leaderboard.candidates); count >= 2*trackedLeaderCount {
		t.Errorf("leaderboard has %d candidates", count)
	}
}

func TestGetShardSpreadsPatternedSerials(t *testing.T) {
	const shardCount, bandCount = 6, 60_000
	for _, stride := range []uint32{1, shardCount, 1 << 8, 1 << 16} {
		var counts [shardCount]int
		for index := range uint32(bandCount) {
			counts[GetShard(index*stride, shardCount)]++
		}
		if slices.Max(counts[:]) > bandCount/shardCount*105/100 {
			t.Errorf("stride %d gives shard sizes %v", stride, counts)
		}
	}
}
