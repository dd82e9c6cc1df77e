package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// lagPollInterval is the pause between reads. It adds up to its own length to each lag.
const lagPollInterval = 25 * time.Millisecond

// lagSample is one report: the one that brings its band to reportCount.
type lagSample struct {
	bandID      uint32
	reportCount uint64
	heardAt     time.Time
}

// lagTracker times sampled reports from their arrival at the gateways to the end of the first read that shows them.
type lagTracker struct {
	mutex   sync.Mutex
	pending []lagSample
	lags    []time.Duration
}

func (t *lagTracker) addSample(sample lagSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = append(t.pending, sample)
}

func (t *lagTracker) listPendingBands() (bandIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sample := range t.pending {
		bandIDs = append(bandIDs, sample.bandID)
	}
	return bandIDs
}

// addRead completes the samples that bands, whose read ended at readAt, show.
func (t *lagTracker) addRead(bands []totals.Band, readAt time.Time) {
	reportCounts := make(map[uint32]uint64, len(bands))
	for _, band := range bands {
		reportCounts[band.BandID] = band.Reports
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(sample lagSample) bool {
		isShown := reportCounts[sample.bandID] >= sample.reportCount
		if isShown {
			t.lags = append(t.lags, readAt.Sub(sample.heardAt))
		}
		return isShown
	})
}

// pollBands reads the pending samples' bands until ctx ends. A failed read leaves them pending, and so counts as lag.
func (t *lagTracker) pollBands(ctx context.Context, client *totals.Client) {
	for async.Sleep(ctx, lagPollInterval) == nil {
		if bands, err := client.ReadBands(ctx, 0, t.listPendingBands()); err == nil {
			t.addRead(bands, time.Now())
		}
	}
}

// getQuantile returns zero without samples. A pending sample counts with the lag that it has reached at now.
func (t *lagTracker) getQuantile(quantile float64, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lags := append([]time.Duration{0}, t.lags...)
	for _, sample := range t.pending {
		lags = append(lags, now.Sub(sample.heardAt))
	}
	slices.Sort(lags)
	return lags[int(quantile*float64(len(lags)-1))]
}
