package matrix

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/serinth-live/serinth/internal/sim/check"
)

// The limits that hold through any single fault.
const (
	maxLagMS        = 1000
	maxGoToLightMS  = 1000
	minSectionShare = 0.99
)

// serverKillPattern matches the names that [ListScenarios] gives to kills of hubs and aggregators.
var serverKillPattern = regexp.MustCompile(`_(leader|hub|aggregator|machine)_kill`)

// ReadSummaries returns every summary.json under directories.
func ReadSummaries(directories []string) ([]*check.Summary, error) {
	var summaries []*check.Summary
	readFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "summary.json" {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		summary := &check.Summary{}
		if err := json.Unmarshal(data, summary); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		summaries = append(summaries, summary)
		return nil
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, readFile); err != nil {
			return nil, err
		}
	}
	if len(summaries) == 0 {
		return nil, fmt.Errorf("there is no summary.json under %s", strings.Join(directories, ", "))
	}
	slices.SortStableFunc(summaries, func(a, b *check.Summary) int { return strings.Compare(a.Name, b.Name) })
	return summaries, nil
}

// listMisses names the limits that a run missed.
func listMisses(s *check.Summary) []string {
	isMissed := map[string]bool{
		"valid":       !s.IsValid,
		"lag":         s.Uplink.LagMaxMS > maxLagMS,
		"go_to_light": s.Cues.GoToLightMaxMS > maxGoToLightMS || s.Cues.Unlit+s.Cues.Unacknowledged > 0,
		"section":     s.Frames.WorstSectionSecondShare < minSectionShare,
		"missing":     s.Frames.MissingAtGateways > 0 && serverKillPattern.MatchString(s.Name),
	}
	for name, tally := range s.Promises {
		isMissed[strings.ToUpper(name)] = tally != nil && tally.Violations > 0
	}
	maps.DeleteFunc(isMissed, func(_ string, isMissed bool) bool { return !isMissed })
	return slices.Sorted(maps.Keys(isMissed))
}

// WriteTable writes one row for each summary, with violated promises in capitals.
// It returns the number of runs that missed a limit.
func WriteTable(output io.Writer, summaries []*check.Summary) (missCount int, err error) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tON TIME %\tWORST SECTION %\tAT SECOND\tGO-TO-LIGHT MS\tLAG MS\tMISSING\tMISSED")
	for _, s := range summaries {
		misses := listMisses(s)
		if len(misses) > 0 {
			missCount++
		}
		fmt.Fprintf(table, "%s\t%.4f\t%.3f\t%d\t%.0f\t%.0f\t%d\t%s\n", s.Name, 100*s.Frames.OnTimeShare, 100*s.Frames.WorstSectionSecondShare,
			s.Frames.WorstSecond, s.Cues.GoToLightMaxMS, s.Uplink.LagMaxMS, s.Frames.MissingAtGateways, strings.Join(misses, " "))
	}
	return missCount, table.Flush()
}
