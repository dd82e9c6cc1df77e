package crowd

import (
	"sort"
	"time"

	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/radio"
)

// maxReplaysPerStep paces a replay to one gateway at 240,000 copies a second, so that it leaves room
// on the link for live reports.
const maxReplaysPerStep = 8000

type heardCopy struct {
	at     int64
	band   int32
	packet radio.RawReport
}

// replayHistory is what one gateway has heard in the last maxAge, oldest first.
type replayHistory struct {
	maxAge time.Duration
	heard  []heardCopy
	// backlog holds the copies that a started replay has yet to send.
	backlog []heardCopy
}

// replayer has an element for each gateway, which is nil unless a replay_reports event targets it.
type replayer []*replayHistory

func newReplayer(s *scenario.Scenario, gatewayCount int) replayer {
	r := make(replayer, gatewayCount)
	for _, event := range s.Events {
		if event.Action != scenario.ActionReplayReports {
			continue
		}
		for _, name := range s.ResolveTargets(event.Targets, "") {
			if r[name.Index()] == nil {
				r[name.Index()] = &replayHistory{}
			}
			r[name.Index()].maxAge = max(r[name.Index()].maxAge, event.Age)
		}
	}
	return r
}

// record notes that gateway heard packet at reference time at.
func (r replayer) record(gateway int, at int64, band int32, packet *radio.RawReport) {
	if history := r[gateway]; history != nil {
		for len(history.heard) > 0 && history.heard[0].at < at-int64(history.maxAge) {
			history.heard = history.heard[1:]
		}
		history.heard = append(history.heard, heardCopy{at, band, *packet})
	}
}

// start queues everything that gateway has heard since the given reference time.
func (r replayer) start(gateway int, since int64) {
	if history := r[gateway]; history != nil {
		first := sort.Search(len(history.heard), func(index int) bool { return history.heard[index].at >= since })
		history.backlog = append(history.backlog, history.heard[first:]...)
	}
}

// take removes and returns the next copies to replay to gateway.
func (r replayer) take(gateway int) []heardCopy {
	history := r[gateway]
	if history == nil {
		return nil
	}
	count := min(len(history.backlog), maxReplaysPerStep)
	copies := history.backlog[:count]
	history.backlog = history.backlog[count:]
	return copies
}
