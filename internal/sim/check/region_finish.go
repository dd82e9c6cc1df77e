package check

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/venue"
)

var ledgerHeader = []string{"band_id", "section", "acked_reports", "heard_reports", "acked_shakes", "heard_shakes"}

// mapSize is the number of cells along the longer side of the seat map.
const mapSize = 96

// Finish scores the remaining frames, compares every band with the hub's record of it,
// and writes the region's [ResultFile] and [LedgerFile] to directory.
func (r *Region) Finish(ctx context.Context, stats CrowdStats, directory string) error {
	site, _, err := r.world.LoadVenue()
	if err = errors.Join(err, r.err); err != nil {
		return err
	}
	r.scoreFrames(ctx, r.index, 0)
	r.scoreMutex.Lock()
	defer r.scoreMutex.Unlock()
	state := r.world.GetState()
	summary := &regionResult{
		RunID: r.world.RunID, FirstSeat: r.seats[0], SeatCount: len(r.seats), Stats: stats,
		ReferenceError: int64(max(state.MaxClockError, state.HubClockError)),
		Promises:       map[string]Tally{PlayWindow: r.frames.window, FrameOrder: r.frames.order},
		Frames:         r.frames.result,
		Cells:          r.buildMapCells(site),
		Gateways:       map[int]*copyCounts{},
		SectionLedgers: make([]sectionLedger, len(r.frames.result.Sections)),
	}
	if r.frames.lastInstant < state.ShowEnd-second/2 {
		summary.Failures = append(summary.Failures, fmt.Sprintf("region %d could not score the frames after %d s", r.index, (r.frames.lastInstant-state.ShowStart)/second))
	}
	totals, err := r.hubs.GetTotals(ctx, client.CurrentEvent)
	counts := r.collectUplink(summary, max(totals.Event, 1))
	if err == nil {
		err = r.compareBands(ctx, summary, totals.Event, counts)
	}
	if err != nil {
		summary.Failures = append(summary.Failures, fmt.Sprintf("region %d could not read its bands: %v", r.index, err))
	}
	return errors.Join(writeResult(directory, result{Region: summary}), r.writeLedger(directory, counts))
}

// collectUplink fills summary's uplink records and returns each band's counts in event.
func (r *Region) collectUplink(summary *regionResult, event uint32) []bandCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lag.finish(r.world.Now() - r.world.GetState().ShowStart)
	summary.Lag, summary.AnsweredCopies, summary.HeardReports = r.lag.result, r.answeredCopies, r.heardReports
	for gateway, copies := range r.copies {
		if copies != (copyCounts{}) {
			summary.Gateways[gateway] = &copies
		}
	}
	counts := make([]bandCounts, len(r.ledgers))
	for band := range r.ledgers {
		sum := r.ledgers[band].sumEvent(event)
		counts[band] = sum
		summary.SectionLedgers[r.frames.sections[band]].add(sectionLedger{sum.ackedReports, sum.heardReports, sum.ackedShakes, sum.heardShakes})
	}
	return counts
}

func (r *Region) compareBands(ctx context.Context, summary *regionResult, event uint32, counts []bandCounts) error {
	hubBands := map[uint32]client.Band{}
	for bandIDs := range slices.Chunk(r.bandIDs, client.MaxBandQuerySize) {
		bands, err := r.hubs.GetBands(ctx, event, bandIDs)
		if err != nil {
			return err
		}
		for _, band := range bands {
			hubBands[band.BandID] = band
		}
	}
	var tally Tally
	for band, bandID := range r.bandIDs {
		counted, dueReports := hubBands[bandID], counts[band].heardReports-counts[band].exemptReports
		checkBand(&tally, bandID, counts[band], int64(counted.Reports), int64(counted.Shakes))
		summary.DueReports += dueReports
		summary.UncountedReports += max(0, dueReports-int64(counted.Reports))
	}
	summary.Promises[ExactlyOnce] = tally
	return nil
}

func (r *Region) writeLedger(directory string, counts []bandCounts) error {
	rows := [][]string{ledgerHeader}
	for band, sum := range counts {
		row := []string{strconv.FormatUint(uint64(r.bandIDs[band]), 10), r.frames.result.Sections[r.frames.sections[band]].Name}
		for _, value := range []int64{sum.ackedReports, sum.heardReports, sum.ackedShakes, sum.heardShakes} {
			row = append(row, strconv.FormatInt(value, 10))
		}
		rows = append(rows, row)
	}
	var buffer bytes.Buffer
	if err := csv.NewWriter(&buffer).WriteAll(rows); err != nil {
		return err
	}
	return writeFile(directory, LedgerFile, buffer.Bytes())
}

func (r *Region) buildMapCells(site *venue.Venue) []mapCell {
	minX, minY, maxX, maxY := site.Seats[0].X, site.Seats[0].Y, site.Seats[0].X, site.Seats[0].Y
	for index := range site.Seats {
		seat := &site.Seats[index]
		minX, minY, maxX, maxY = min(minX, seat.X), min(minY, seat.Y), max(maxX, seat.X), max(maxY, seat.Y)
	}
	cellSize := max(int64(maxX)-int64(minX), int64(maxY)-int64(minY))/mapSize + 1
	cells := map[[2]int64]mapCell{}
	for band, index := range r.seats {
		seat := &site.Seats[index]
		key := [2]int64{(int64(seat.X) - int64(minX)) / cellSize, (int64(maxY) - int64(seat.Y)) / cellSize}
		cells[key] = mapCell{key[0], key[1], cells[key][2] + 1, cells[key][3] + int64(r.frames.missCounts[band])}
	}
	return slices.SortedFunc(maps.Values(cells), func(a, b mapCell) int { return slices.Compare(a[:], b[:]) })
}
