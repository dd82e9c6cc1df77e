package radiolink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/radio"
)

// maxWatermarkLag is how long a stalled crowd can delay the reports of the others when collisions are enabled.
const maxWatermarkLag = 250 * time.Millisecond

// receiver passes the reports of all crowds to the gateway's handler, one batch at a time.
type receiver struct {
	hasHandler     chan struct{}
	collisionCount atomic.Int64

	mutex   sync.Mutex
	handle  func(packets [][]byte)
	packets [][]byte
	// Reports from different crowds collide too, so the filter holds each until every crowd's
	// watermark has passed it. It is nil when collisions are disabled.
	filter     *medium.CollisionFilter[radio.RawReport]
	watermarks []int64
	survivors  []radio.RawReport
}

func (r *receiver) initialize(options Options, kbps int) {
	r.hasHandler = make(chan struct{})
	if options.UplinkChannels > 0 {
		airtime := radio.GetAirtime(radio.ReportSize, kbps)
		r.filter = medium.NewCollisionFilter[radio.RawReport](options.UplinkChannels, int64(airtime))
		r.watermarks = make([]int64, len(options.CrowdAddresses))
	}
}

// Receive implements [radio.Radio]. It may be called once.
func (r *Radio) Receive(ctx context.Context, handle func(packets [][]byte)) error {
	if err := r.receiver.start(handle); err != nil {
		return err
	}
	<-ctx.Done()
	r.receiver.mutex.Lock()
	defer r.receiver.mutex.Unlock()
	r.receiver.handle = nil
	return ctx.Err()
}

func (r *receiver) start(handle func(packets [][]byte)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case <-r.hasHandler:
		return errors.New("simulated radio already has a receive handler")
	default:
		r.handle = handle
		close(r.hasHandler)
		return nil
	}
}

// deliver handles the items of one uplink message. It waits for Receive, since the crowd has
// already recorded these reports as heard.
func (r *receiver) deliver(ctx context.Context, crowd int, watermark int64, items []byte) {
	select {
	case <-r.hasHandler:
	case <-ctx.Done():
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.packets = r.packets[:0]
	for ; len(items) > 0; items = items[uplinkItemSize:] {
		start, report := getTime(items), items[timeSize:uplinkItemSize]
		if r.filter == nil || start == Replayed {
			r.packets = append(r.packets, report)
		} else { // A band hops to a pseudo-random channel for each report.
			raw := radio.RawReport(report)
			r.filter.Add(start, uint32(raw.MAC()), raw)
		}
	}
	if r.filter != nil {
		r.watermarks[crowd] = watermark
		watermark = max(slices.Min(r.watermarks), slices.Max(r.watermarks)-int64(maxWatermarkLag))
		r.survivors = r.filter.Release(r.survivors[:0], watermark)
		r.collisionCount.Store(r.filter.GetCollisionCount())
		for index := range r.survivors {
			r.packets = append(r.packets, r.survivors[index][:])
		}
	}
	if r.handle != nil && len(r.packets) > 0 {
		r.handle(r.packets)
	}
}
