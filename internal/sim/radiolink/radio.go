package radiolink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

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

// crowdLink is the gateway's state for one crowd.
type crowdLink struct {
	// writer is nil until the crowd's first message has arrived.
	writer *messageWriter
	bound  offsetBound
	tiles  TileSet
	// payload and itemCount describe the message being built.
	payload   []byte
	itemCount int64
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
				select {
				case <-ctx.Done():
				case <-time.After(redialInterval):
				}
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

// serveCrowd connects to one crowd and handles its messages until the connection fails.
func (r *Radio) serveCrowd(ctx context.Context, index int) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.options.CrowdAddresses[index])
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	writer, err := newMessageWriter(conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	writer.write(message{kindHello, getMachineTime(), newHello(r.options.Key, r.options.GatewayIndex)})
	writer.flush()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.crowds[index] = crowdLink{}
	}()
	reader := newMessageReader(conn)
	for {
		m, err := reader.read()
		if err != nil {
			return err
		}
		if err := r.handleMessage(index, writer, m); err != nil {
			return err
		}
		if m.kind == kindUplink {
			r.receiver.deliver(ctx, index, getTime(m.payload), m.payload[timeSize:])
		}
	}
}

// handleMessage validates m and updates the link's state from it.
func (r *Radio) handleMessage(index int, writer *messageWriter, m message) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	crowd := &r.crowds[index]
	crowd.bound.observe(m.sentAt, getMachineTime())
	switch {
	case m.kind == kindSubscription:
		crowd.writer, crowd.tiles = writer, append(crowd.tiles[:0], m.payload...)
	case m.kind == kindUplink && len(m.payload)%uplinkItemSize == timeSize:
		for items := m.payload[timeSize:]; len(items) > 0; items = items[uplinkItemSize:] {
			r.crowdByBand[(*radio.RawReport)(items[timeSize:]).BandID()] = uint16(index)
		}
	default:
		return fmt.Errorf("%w: kind %d with %d bytes from a crowd", errMalformed, m.kind, len(m.payload))
	}
	return nil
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
	for index := range r.crowds {
		crowd := &r.crowds[index]
		crowd.payload = appendTime(crowd.payload[:0], crowd.bound.get(machineTime))
	}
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
				crowd.payload = appendTransmission(crowd.payload, medium.Interval{Start: start, End: start + duration}, t.Packet)
				crowd.itemCount++
			}
		}
	}
	r.status.LostPackets += r.sendPayloads(kindDownlink)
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

// sendPayloads sends each crowd the message built for it, if that has items, and returns the number of items lost.
func (r *Radio) sendPayloads(kind byte) (lostCount int64) {
	for index := range r.crowds {
		crowd := &r.crowds[index]
		if crowd.itemCount > 0 && !crowd.send(kind, crowd.payload) {
			lostCount += crowd.itemCount
		}
		crowd.itemCount = 0
	}
	return lostCount
}

func (c *crowdLink) send(kind byte, payload []byte) bool {
	if c.writer == nil {
		return false
	}
	defer c.writer.flush()
	return c.writer.write(message{kind, getMachineTime(), payload})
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
