package bench

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/totals"
)

func TestLagEndsAtTheFirstReadThatShowsTheReport(t *testing.T) {
	var tracker lagTracker
	start := time.Unix(0, 0)
	tracker.addSample(lagSample{bandID: 1, reportCount: 2, heardAt: start})
	tracker.addSample(lagSample{bandID: 2, reportCount: 1, heardAt: start})
	for second := range uint64(3) {
		tracker.addRead([]totals.Band{{BandID: 1, Reports: second + 1}}, start.Add(time.Duration(second)*time.Second))
	}
	now := start.Add(time.Minute)
	if shown, unshown := tracker.getQuantile(0.5, now), tracker.getQuantile(1, now); shown != time.Second || unshown != time.Minute {
		t.Errorf("lags are %v and %v, expected 1s for the report that a read showed and 1m for the other", shown, unshown)
	}
}
