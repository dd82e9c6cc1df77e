package radiolink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/radio"
)

const (
	// TransmitterCount is the number of transmitters that share a simulated gateway's bit rate.
	TransmitterCount = 2

	redialInterval = 50 * time.Millisecond
	statusInterval = 500 * time.Millisecond
	// maxClockReadTime is the longest that reading both clocks may take for the pair to count as simultaneous.
	maxClockReadTime = 20 * time.Microsecond
)

// Options configures a [Radio].
type Options struct {
	GatewayIndex int
	// CrowdAddresses lists the host:port of each crowd in range.
	CrowdAddresses []string
	// Key is any key that the gateways and crowds of one run share.
	Key radio.Key
	// Clock is the gateway's clock, on which transmissions are scheduled.
	Clock platform.Clock
	// DownlinkKbps is the sum of the transmitters' bit rates.
	DownlinkKbps int
	// UplinkChannels is the number of receive channels on which reports collide; 0 disables collisions.
	UplinkChannels int
	Logger         *slog.Logger
}

// Radio is a gateway's simulated radio. It is safe for concurrent use.
type Radio struct {
	options  Options
	receiver receiver

	mutex     sync.Mutex
	scheduler *medium.Scheduler
	crowds    []crowdLink
	// crowdByBand is learned from the reports that arrive, so that a gateway needs no seat map.
	crowdByBand map[uint32]uint16
	status      Status
}

var _ radio.Radio = (*Radio)(nil)

// NewRadio returns a radio that reaches no crowd until Run is called.
func NewRadio(options Options) (*Radio, error) {
	if options.DownlinkKbps < TransmitterCount || options.UplinkChannels < 0 {
		return nil, fmt.Errorf("DownlinkKbps is %d and UplinkChannels is %d, expected at least %d and 0",
			options.DownlinkKbps, options.UplinkChannels, TransmitterCount)
	}
	r := &Radio{
		options:     options,
		scheduler:   medium.NewScheduler(TransmitterCount),
		crowds:      make([]crowdLink, len(options.CrowdAddresses)),
		crowdByBand: map[uint32]uint16{},
	}
	r.receiver.initialize(options, r.GetCapabilities().TransmitterKbps)
	return r, nil
}

// GetCapabilities implements [radio.Radio].
func (r *Radio) GetCapabilities() radio.Capabilities {
	return radio.Capabilities{TransmitterCount: TransmitterCount, TransmitterKbps: r.options.DownlinkKbps / TransmitterCount}
}

// getMachineTime returns the machine's real monotonic clock, which no simulated fault affects.
func getMachineTime() int64 { return int64(platform.SystemClock{}.Now()) }

// Run keeps a connection to each crowd until ctx ends, and then returns nil.
func (r *Radio) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	for index, address := range r.options.CrowdAddresses {
		group.Go(func() {
			for ctx.Err() == nil {
				err := r.serveCrowd(ctx, index)
				r.options.Logger.Debug("radio link is down", "crowd_address", address, "error", err)
				_ = async.Sleep(ctx, redialInterval)
			}
		})
	}
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			r.sendStatus()
		}
	}
}

// readClocks returns simultaneous readings of the gateway's clock and the machine's.
func (r *Radio) readClocks() (gatewayTime, machineTime int64) {
	for range 10 { // Only preemption between the readings makes an attempt fail.
		before := getMachineTime()
		gatewayTime, machineTime = int64(r.options.Clock.Now()), getMachineTime()
		if machineTime-before <= int64(maxClockReadTime) {
			break
		}
	}
	return gatewayTime, machineTime
}

// Transmit implements [radio.Radio]. A packet that cannot go on air at its time is dropped and counted.
func (r *Radio) Transmit(transmissions []radio.Transmission) error {
	for index := range transmissions {
		t := &transmissions[index]
		if t.Transmitter >= TransmitterCount || len(t.Packet) == 0 || len(t.Packet) > radio.MaxPacketSize {
			return fmt.Errorf("transmission %d has transmitter %d and %d bytes, expected below %d and 1 to %d",
				index, t.Transmitter, len(t.Packet), TransmitterCount, radio.MaxPacketSize)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	gatewayTime, machineTime := r.readClocks()
	r.scheduler.Advance(gatewayTime)
	for _, t := range transmissions {
		start, duration := int64(t.At), int64(radio.GetAirtime(len(t.Packet), r.GetCapabilities().TransmitterKbps))
		if !r.reserveAirtime(int(t.Transmitter), medium.Interval{Start: start, End: start + duration}) {
			continue
		}
		start += machineTime - gatewayTime
		header, err := radio.PeekTileHeader(t.Packet)
		isTile := err == nil
		for index := range r.crowds {
			if crowd := &r.crowds[index]; !isTile || crowd.tiles.ContainsGroup(&header) {
				r.status.LostPackets += crowd.addPacket(medium.Interval{Start: start, End: start + duration}, t.Packet)
			}
		}
	}
	for index := range r.crowds {
		r.status.LostPackets += r.crowds[index].sendDatagram()
	}
	return nil
}

func (r *Radio) reserveAirtime(transmitter int, airtime medium.Interval) bool {
	err := r.scheduler.Reserve(transmitter, airtime)
	switch {
	case err == nil:
		r.status.Transmitted++
	case errors.Is(err, medium.ErrTooLate):
		r.status.TooLate++
	case errors.Is(err, medium.ErrTooEarly):
		r.status.TooEarly++
	default:
		r.status.TransmitterBusy++
	}
	return err == nil
}

// GetStatus returns the radio's counters.
func (r *Radio) GetStatus() Status {
	collisionCount := r.receiver.collisionCount.Load()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status
	status.MaxAirtimeShare, status.UplinkCollisions = r.scheduler.GetMaxAirtimeShare(), collisionCount
	return status
}

func (r *Radio) sendStatus() {
	payload, _ := binary.Append(nil, binary.LittleEndian, r.GetStatus()) // A fixed-size struct always encodes.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.crowds {
		r.crowds[index].send(kindStatus, payload) // The next status supersedes a lost one.
	}
}
