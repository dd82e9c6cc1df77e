package check

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	totalsPollInterval = 100 * time.Millisecond
	// finalReadDelay lets regions close their ledgers before the totals that they are compared with are read.
	finalReadDelay = second
)

type observer struct {
	hubs  hubs
	world *world.World

	mutex                          sync.Mutex
	result                         observerResult
	floor                          counters // The maximum over all completed reads.
	monotonic, durable, consistent Tally
}

// RunObserver fires the scenario's cues and reads cues, totals and gateway status until the run's
// finish phase. It then makes its final reads and writes its [ResultFile] and [BandsFile] to directory.
func RunObserver(ctx context.Context, w *world.World, directory string) error {
	api, err := connectHubs(w)
	if err != nil {
		return err
	}
	defer api.Close()
	if err := w.WaitForPhase(ctx, world.PhaseShow); err != nil {
		return err
	}
	o := &observer{hubs: api, world: w}
	if err := o.pollUntilFinish(ctx); err != nil {
		return err
	}
	if err := errors.Join(o.readFinalCues(ctx), o.readFinalTotals(ctx, directory)); err != nil {
		o.result.Failures = append(o.result.Failures, "final read failed: "+err.Error())
	}
	state := w.GetState()
	o.result.RunID, o.result.Scenario, o.result.ShowStart, o.result.Faults = w.RunID, w.Scenario, state.ShowStart, state.Faults
	o.result.Promises = map[string]Tally{TotalsMonotonic: o.monotonic, CueDurability: o.durable, ExactlyOnce: o.consistent}
	return writeResult(directory, result{Observer: &o.result})
}

func (o *observer) pollUntilFinish(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		fireCues(ctx, o.hubs, func(cue *firedCue) {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.result.Cues = append(o.result.Cues, cue)
		})
	})
	for index := range o.hubs.GetHubCount() {
		// Hubs under a fault are read too: they may fail or stall, but must never answer with less.
		hub, name := o.hubs.ForHub(index), string(o.world.Cluster.Hubs[index].Name)
		group.Go(func() {
			repeatWithTimeout(ctx, totalsPollInterval, func(ctx context.Context) { _, _ = o.readTotals(ctx, hub, name) })
		})
		group.Go(func() {
			repeatWithTimeout(ctx, time.Second, func(ctx context.Context) { _, _ = o.readCues(ctx, hub) })
		})
	}
	group.Go(func() { o.followStream(ctx) })
	group.Go(func() { o.countMissingPackets(ctx) })
	if err := o.world.WaitForPhase(ctx, world.PhaseFinish); err != nil {
		return err
	}
	return o.world.WaitUntil(ctx, o.world.Now()+finalReadDelay)
}

func repeatWithTimeout(ctx context.Context, interval time.Duration, action func(context.Context)) {
	repeatEvery(ctx, interval, func() {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		action(ctx)
	})
}

// readTotals checks that a read shows no less than any read that ended before it began.
func (o *observer) readTotals(ctx context.Context, hub *client.Client, source string) (client.Totals, error) {
	o.mutex.Lock()
	floor := o.floor
	o.mutex.Unlock()
	totals, err := hub.GetTotals(ctx, client.CurrentEvent)
	if err == nil {
		current := o.checkCounters(floor, totals, source)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.floor = o.floor.getMaximum(current)
	}
	return totals, err
}

func (o *observer) checkCounters(floor counters, totals client.Totals, source string) counters {
	current := listCounters(totals)
	decrease := findDecrease(floor, current)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.monotonic.expect(decrease == "", "%s at %v: %s", source, time.Duration(o.world.Now()-o.world.GetState().ShowStart), decrease)
	return current
}

func (o *observer) followStream(ctx context.Context) {
	var previous counters
	for totals, err := range o.hubs.StreamTotals(ctx) {
		if err == nil {
			previous = o.checkCounters(previous, totals, "stream")
		}
	}
}

func (o *observer) readCues(ctx context.Context, hub *client.Client) ([]client.Cue, error) {
	o.mutex.Lock()
	acknowledged := slices.Clone(o.result.Cues)
	o.mutex.Unlock()
	listed, err := hub.ListCues(ctx)
	if err == nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		checkCueList(&o.durable, acknowledged, listed)
	}
	return listed, err
}

func (o *observer) readFinalCues(ctx context.Context) error {
	_, err := o.readCues(ctx, o.hubs.Client)
	return err
}

// readFinalTotals saves the export of all bands and checks that it, and the sections, add up to the totals.
func (o *observer) readFinalTotals(ctx context.Context, directory string) error {
	before, err := o.readTotals(ctx, o.hubs.Client, "final read")
	if err != nil {
		return err
	}
	export, err := o.hubs.ExportBands(ctx, before.Event, nil)
	if err != nil {
		return err
	}
	after, err := o.readTotals(ctx, o.hubs.Client, "final read")
	if err != nil {
		return err
	}
	sums, err := sumColumns(export, "reports", "shakes")
	if err != nil {
		return fmt.Errorf("%s: %w", BandsFile, err)
	}
	o.consistent.expect(before.Reports <= sums[0] && sums[0] <= after.Reports && before.Shakes <= sums[1] && sums[1] <= after.Shakes,
		"bands add up to %d reports and %d shakes, but the totals are %d and %d", sums[0], sums[1], after.Reports, after.Shakes)
	final := &finalTotals{Dropped: int64(after.Dropped), Refused: int64(after.Refused), Sections: map[string][2]int64{}}
	var reports, shakes uint64
	for _, section := range after.Sections {
		final.Sections[section.Section] = [2]int64{int64(section.Reports), int64(section.Shakes)}
		reports, shakes = reports+section.Reports, shakes+section.Shakes
	}
	o.consistent.expect(reports == after.Reports && shakes == after.Shakes,
		"sections add up to %d reports and %d shakes, but the totals are %d and %d", reports, shakes, after.Reports, after.Shakes)
	o.result.FinalTotals = final
	return writeFile(directory, BandsFile, export)
}

func sumColumns(table []byte, names ...string) ([]uint64, error) {
	reader := csv.NewReader(bytes.NewReader(table))
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	sums := make([]uint64, len(names))
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return sums, nil
		} else if err != nil {
			return nil, err
		}
		for column, name := range header {
			if index := slices.Index(names, name); index >= 0 {
				value, err := strconv.ParseUint(row[column], 10, 64)
				if err != nil {
					return nil, fmt.Errorf("column %s: %w", name, err)
				}
				sums[index] += value
			}
		}
	}
}
