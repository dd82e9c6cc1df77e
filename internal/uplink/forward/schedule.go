package forward

import (
	"cmp"
	"context"
	"time"

	"github.com/serinth-live/serinth/radio"
)

// maxScaledAggregatorCount is the cluster size beyond which the schedule stays the same.
// Its flush interval of 200 ms keeps the lag under a second through a failover.
const maxScaledAggregatorCount = 12

// schedule is the venue times at which a gateway flushes: offset after each multiple of interval.
type schedule struct{ interval, offset time.Duration }

// getSchedule keeps a gateway at 60 packets a second, since packets and not copies set the aggregators' CPU time.
// With over three aggregators, the gateways form groups that flush in turn, so that Raft's messages wait
// behind only one group's batches. Neighbours are in different groups, so a report leaves with the next of them.
// See journal/flush-interval.md and journal/election-storms.md.
func getSchedule(options Options, gatewayIndex, aggregatorCount int) schedule {
	size := min(max(aggregatorCount, 3), maxScaledAggregatorCount)
	interval, groupCount := cmp.Or(options.FlushInterval, time.Duration(size)*time.Second/60), size-2
	if options.IsFlushSimultaneous {
		groupCount = 1
	}
	return schedule{interval, interval * time.Duration(gatewayIndex%groupCount) / time.Duration(groupCount)}
}

// getDelay returns the time until the next flush. It skips one that is very near,
// which is the one just served if the timer fired early by the venue clock.
func (s schedule) getDelay(now radio.VenueTime) time.Duration {
	delay := s.interval - ((time.Duration(now)-s.offset)%s.interval+s.interval)%s.interval
	if delay < s.interval/8 {
		delay += s.interval
	}
	return delay
}

func (f *Forwarder) runFlushes(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			f.flush(false)
			timer.Reset(getSchedule(f.options, f.env.Config.Name.Index(), len(f.views.GetView().Aggregators)).getDelay(f.options.GetVenueTime()))
		}
	}
}
