package crowd

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/radio"
)

func TestWokenBandsReportWithinTheShowInterval(t *testing.T) {
	h := newHarness(t, newSmallScenario())
	h.startShow(t, time.Minute)
	h.mode, h.controlVersion = radio.ModeSleep, 1
	h.run(2 * band.DefaultReportInterval)
	h.mode, h.controlVersion = radio.ModeShow, 2
	h.clearRecords()
	h.run(2 * band.DefaultReportInterval)
	reporters := map[int32]bool{}
	for _, report := range h.reports {
		reporters[report.Band] = true
	}
	if expected := len(h.population.devices); len(reporters) != expected {
		t.Errorf("%d bands reported after waking, expected %d", len(reporters), expected)
	}
}
