package band

import (
	"cmp"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// DefaultDriftPPM allows 150 ppm for the band's crystal and 100 ppm for the
	// clock master's.
	DefaultDriftPPM = 250
	// DefaultReportInterval applies until a beacon sets another.
	DefaultReportInterval = 3100 * time.Millisecond
)

// Config is what a band is given at manufacture.
type Config struct {
	ID uint32
	// DriftPPM bounds the rate difference between the band's oscillator and
	// venue time. 0 selects DefaultDriftPPM.
	DriftPPM uint32
	// ReportInterval applies while beacons set none. 0 selects
	// DefaultReportInterval.
	ReportInterval time.Duration
	// Key authenticates the band's reports; see radio.DeriveBandKey.
	Key radio.Key
}

// Stored is the state that survives a reboot.
type Stored struct {
	// Address is the band's seat. Its Offset is radio.NoSeat if it has none.
	Address           radio.Address
	Epoch             uint32
	EvacuationVersion uint32
	Event             uint16
	BootCount         uint16
	IsEvacuating      bool
}

// Band is the state of one wristband. Fields that every tile reads come first,
// so that a simulator with a million bands touches few cache lines.
type Band struct {
	stored   Stored
	mode     radio.Mode
	player   player
	clock    clock
	reporter reporter

	controlVersion uint32
	reportInterval time.Duration
	config         Config
}

// New boots a band from its stored state. It increments the boot count.
func New(config Config, stored Stored) Band {
	config.DriftPPM = cmp.Or(config.DriftPPM, DefaultDriftPPM)
	config.ReportInterval = cmp.Or(config.ReportInterval, DefaultReportInterval)
	band := Band{config: config, stored: stored, player: player{wakeTime: Never}, clock: clock{driftPPM: config.DriftPPM}}
	band.startBoot()
	return band
}

// Reboot discards everything except the stored state.
func (b *Band) Reboot() { *b = New(b.config, b.stored) }

// GetID returns the band's serial number.
func (b *Band) GetID() uint32 { return b.config.ID }

// GetStored returns the state to keep in non-volatile memory.
func (b *Band) GetStored() Stored { return b.stored }

// GetAddress returns the band's current seat address.
func (b *Band) GetAddress() radio.Address { return b.stored.Address }

// GetMode returns the mode of the newest beacon.
func (b *Band) GetMode() radio.Mode { return b.mode }

// IsEvacuating reports whether the evacuation look is latched.
func (b *Band) IsEvacuating() bool { return b.stored.IsEvacuating }

// IsLocked reports whether the band's clock is accurate enough to play frames.
func (b *Band) IsLocked(now radio.LocalTime) bool {
	_, isLocked := b.clock.getOffset(now)
	return isLocked
}

// ReadClock returns the band's estimate of venue time and its error bound, or
// false if the clock is not locked.
func (b *Band) ReadClock(now radio.LocalTime) (radio.VenueTime, time.Duration, bool) {
	offset, isLocked := b.clock.getOffset(now)
	if !isLocked {
		return 0, 0, false
	}
	return radio.VenueTime(now).Add(offset.getMidpoint()), offset.getRadius(), true
}
