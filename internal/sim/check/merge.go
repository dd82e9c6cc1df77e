package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
)

const (
	minSentShare      = 0.95
	maxReferenceError = int64(5 * time.Millisecond)
)

// run is the results of all machines.
type run struct {
	observer *observerResult
	regions  []*regionResult
	usages   []*Usage
	faults   faultList
	// ledgerPaths and bandsPath are where those files would lie. A machine may have left them behind.
	ledgerPaths []string
	bandsPath   string
}

// Merge combines every [ResultFile] under directories and writes the summary, the report, the ledger and
// the hub's export to outputDirectory. externalFaults were injected by something other than the simulator.
func Merge(directories []string, externalFaults []scenario.Event, outputDirectory string) (*Summary, error) {
	r, err := readRun(directories)
	if err != nil {
		return nil, err
	}
	r.faults = listFaults(r, externalFaults)
	summary := r.summarize()
	encoded, err := json.MarshalIndent(summary, "", "  ")
	if err != nil {
		return nil, err
	}
	return summary, errors.Join(
		writeFile(outputDirectory, SummaryFile, append(encoded, '\n')),
		writeSeconds(outputDirectory, summary),
		writeReport(outputDirectory, summary, r),
		joinTables(outputDirectory, LedgerFile, r.ledgerPaths...),
		joinTables(outputDirectory, BandsFile, r.bandsPath),
	)
}

func readRun(directories []string) (*run, error) {
	r, firstSeats := &run{}, map[int32]bool{}
	readFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != ResultFile {
			return err
		}
		value, err := readResult(path)
		switch {
		case value.Observer != nil && r.observer != nil, value.Region != nil && firstSeats[value.Region.FirstSeat]:
			return fmt.Errorf("%s repeats an earlier result: give each machine's directory of one run once", path)
		case value.Observer != nil:
			r.observer, r.bandsPath = value.Observer, filepath.Join(filepath.Dir(path), BandsFile)
		case value.Region != nil:
			firstSeats[value.Region.FirstSeat] = true
			r.regions, r.ledgerPaths = append(r.regions, value.Region), append(r.ledgerPaths, filepath.Join(filepath.Dir(path), LedgerFile))
		case value.Usage != nil:
			r.usages = append(r.usages, value.Usage)
		}
		return err
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, readFile); err != nil {
			return nil, err
		}
	}
	if r.observer == nil {
		return nil, fmt.Errorf("no %s of the observing machine is in the %d directories", ResultFile, len(directories))
	}
	if slices.ContainsFunc(r.regions, func(region *regionResult) bool { return region.RunID != r.observer.RunID }) {
		return nil, errors.New("the directories hold results of different runs")
	}
	return r, nil
}

func (r *run) summarize() *Summary {
	s := &Summary{
		Name: r.observer.Scenario.Name, Promises: map[string]*Tally{},
		CPUSeconds: map[config.Role]float64{}, MaxRSSMiB: map[config.Role]float64{},
		Seconds: make([]Second, (int64(r.observer.Scenario.Duration)+second-1)/second),
	}
	for _, name := range promiseNames {
		s.Promises[name] = &Tally{}
		s.Promises[name].add(r.observer.Promises[name])
		for _, region := range r.regions {
			s.Promises[name].add(region.Promises[name])
		}
	}
	for _, usage := range r.usages {
		for role, seconds := range usage.CPUSeconds {
			s.CPUSeconds[role] += seconds
			s.MaxRSSMiB[role] = max(s.MaxRSSMiB[role], usage.MaxRSSMiB[role])
		}
	}
	isComplete := r.checkValidity(s)
	r.summarizeFrames(s)
	r.summarizeCues(s)
	r.summarizeUplink(s)
	if isComplete && r.observer.FinalTotals != nil {
		r.checkSections(s.Promises[ExactlyOnce])
		r.checkDropAccounting(s)
	}
	return s
}

// checkValidity sets s.IsValid, and reports whether every region's result is present.
func (r *run) checkValidity(s *Summary) bool {
	reasons := slices.Clone(r.observer.Failures)
	var scheduled, sent, referenceError int64
	seatCount := 0
	for _, region := range r.regions {
		reasons = append(reasons, region.Failures...)
		scheduled, sent, seatCount = scheduled+region.Stats.ScheduledReports, sent+region.Stats.SentReports, seatCount+region.SeatCount
		referenceError = max(referenceError, region.ReferenceError)
	}
	reasons = reasons[:min(len(reasons), maxExampleCount)]
	s.ClockErrorMS = toMilliseconds(referenceError)
	expectedSeatCount := r.observer.Scenario.Venue.BandCount
	if seatCount != expectedSeatCount {
		reasons = append(reasons, fmt.Sprintf("results cover %d of %d seats", seatCount, expectedSeatCount))
	}
	if float64(sent) < minSentShare*float64(scheduled) {
		reasons = append(reasons, fmt.Sprintf("the simulator sent %d of %d scheduled reports", sent, scheduled))
	}
	if referenceError > maxReferenceError {
		reasons = append(reasons, fmt.Sprintf("the reference clock's error reached %v", time.Duration(referenceError)))
	}
	s.IsValid, s.InvalidReasons = len(reasons) == 0, reasons
	return seatCount == expectedSeatCount
}

func toMilliseconds(duration int64) float64 { return float64(duration) / float64(time.Millisecond) }

// getShare returns part/whole, or 1 if nothing was expected.
func getShare(part, whole int64) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

// joinTables concatenates CSV files that have the same one-line header. It writes nothing if one is absent.
func joinTables(directory, name string, paths ...string) error {
	var joined []byte
	for index, path := range paths {
		table, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if index > 0 {
			_, table, _ = bytes.Cut(table, []byte("\n"))
		}
		joined = append(joined, table...)
	}
	return writeFile(directory, name, joined)
}

func writeSeconds(directory string, s *Summary) error {
	var table strings.Builder
	table.WriteString("second,on_time_share,worst_section_share,spread_ms,lag_max_ms,copies\n")
	for index, row := range s.Seconds {
		fmt.Fprintf(&table, "%d,%.6f,%.6f,%.2f,%.0f,%d\n", index, row.OnTimeShare, row.WorstSectionShare, row.SpreadMS, row.LagMaxMS, row.Copies)
	}
	return writeFile(directory, SecondsFile, []byte(table.String()))
}

func compareBy[T any, K cmp.Ordered](getKey func(T) K) func(a, b T) int {
	return func(a, b T) int { return cmp.Compare(getKey(a), getKey(b)) }
}
