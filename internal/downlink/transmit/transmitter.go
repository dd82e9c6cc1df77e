package transmit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/radio"
)

// Status is the state of a [Transmitter].
type Status struct {
	Counters
	// RadioErrors is the number of hand-offs that the radio refused.
	RadioErrors uint64 `json:"radio_errors"`
	// BufferedFrameCount is the number of consecutive frames that are ready for their hand-off.
	BufferedFrameCount int `json:"buffered_frame_count"`
	// IsTransmitting is true if the radio accepted a frame in the last half second.
	IsTransmitting bool `json:"is_transmitting"`
	// IsRadioTooSlow is true if the plan assumes more transmitters or a higher bit rate than the radio has.
	IsRadioTooSlow bool `json:"is_radio_too_slow"`
}

const (
	transmittingTimeout = 500 * time.Millisecond
	// A timer that fires over maxTimerLateness late means that the process was stalled. The feeds then
	// get drainTime to deliver what arrived meanwhile, which may be a new revision of the due frame.
	maxTimerLateness = 3 * time.Millisecond
	drainTime        = time.Millisecond
)

// Transmitter is the [feed.Sink] of a gateway and the only caller of its radio's Transmit.
type Transmitter struct {
	env       *platform.Environment
	radio     radio.Radio
	clock     feed.Clock
	getBeacon func() radio.Beacon
	wake      async.Signal

	// The remaining buffers belong to Run.
	transmissions []radio.Transmission
	packets       []byte

	mutex           sync.Mutex
	buffer          buffer
	radioErrorCount uint64
	isRadioFailing  bool
	transmittedAt   time.Time
}

// New returns a transmitter. getBeacon returns the fields of a beacon that come from the control
// log; the transmitter adds the gateway, the time and the revision boundaries.
func New(env *platform.Environment, device radio.Radio, clock feed.Clock, getBeacon func() radio.Beacon) *Transmitter {
	t := &Transmitter{env: env, radio: device, clock: clock, getBeacon: getBeacon, wake: async.NewSignal()}
	registerMetrics(env.Metrics, t.GetStatus)
	return t
}

// SetSchedule implements [feed.Sink].
func (t *Transmitter) SetSchedule(schedule feed.Schedule) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer.schedule = schedule
}

// AddFrame implements [feed.Sink].
func (t *Transmitter) AddFrame(frame feed.Frame) bool {
	t.mutex.Lock()
	isTimely, isUrgent := t.buffer.addFrame(frame, t.clock.Read())
	t.mutex.Unlock()
	if isUrgent {
		t.wake.Notify()
	}
	return isTimely
}

// GetStatus returns the current status.
func (t *Transmitter) GetStatus() Status {
	capabilities := t.radio.GetCapabilities()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	grid := t.buffer.schedule.Grid
	return Status{
		Counters:           t.buffer.counters,
		RadioErrors:        t.radioErrorCount,
		BufferedFrameCount: t.buffer.getBufferedFrameCount(),
		IsTransmitting:     time.Since(t.transmittedAt) < transmittingTimeout,
		IsRadioTooSlow: grid.Validate() == nil && (capabilities.TransmitterCount < plan.TransmitterCount ||
			radio.GetAirtime(radio.MaxPacketSize, capabilities.TransmitterKbps) > grid.GetSlotOffset(1)),
	}
}

// Run hands frames and beacons to the radio until ctx ends, and then returns nil. A hand-off that the
// radio refuses is counted and not repeated: the next frame is more useful.
func (t *Transmitter) Run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for dueAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-t.wake:
		}
		if time.Since(dueAt) > maxTimerLateness {
			time.Sleep(drainTime)
		}
		delay, hasFrame := t.collectTransmissions()
		dueAt = time.Now().Add(delay)
		timer.Reset(delay)
		var err error
		if len(t.transmissions) > 0 {
			err = t.radio.Transmit(t.transmissions)
		}
		t.recordHandoff(hasFrame, err)
	}
}

// collectTransmissions fills t.transmissions and returns the time until the next hand-off.
// It copies the packets, so that a slow radio holds no lock that the feeds need.
func (t *Transmitter) collectTransmissions() (delay time.Duration, hasFrame bool) {
	beacon := t.getBeacon()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.Read()
	transmissions, isNewFrame := t.buffer.collect(t.transmissions[:0], now)
	t.packets = t.packets[:0]
	for i := range transmissions {
		start := len(t.packets)
		t.packets = append(t.packets, transmissions[i].Packet...)
		transmissions[i].Packet = t.packets[start:]
	}
	if at, hasTurn := t.buffer.findBeaconTime(now); hasTurn && isNewFrame {
		beacon.Gateway = uint16(t.env.Config.Name.Index())
		now.StampBeacon(&beacon, at)
		t.buffer.setBoundaries(&beacon, now)
		start := len(t.packets)
		t.packets = radio.AppendBeacon(t.packets, radio.Key(t.env.Config.Secrets.BroadcastKey), &beacon)
		transmissions = append(transmissions, radio.Transmission{At: at, Packet: t.packets[start:]})
		t.buffer.counters.SentBeacons++
	}
	slices.SortStableFunc(transmissions, func(a, b radio.Transmission) int { return cmp.Compare(a.At, b.At) })
	t.transmissions = transmissions
	current := feed.GetHandoffFrame(now.Time)
	return min(feed.GetHandoffTime(current+1).Sub(now.Time), radio.FrameInterval+time.Millisecond), t.buffer.getFrame(current) != nil
}

func (t *Transmitter) recordHandoff(hasFrame bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.radioErrorCount++
		if !t.isRadioFailing {
			t.env.Logger.Warn("radio refused a hand-off", "error", err)
		}
	} else if hasFrame {
		t.transmittedAt = time.Now()
	}
	if len(t.transmissions) > 0 {
		t.isRadioFailing = err != nil
	}
}
