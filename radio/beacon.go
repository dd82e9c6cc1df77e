package radio

import (
	"encoding/binary"
	"math"
	"time"
)

// A beacon packet:
//
//	0     1        3      7     15     17           19     21
//	| kind | gateway | epoch | time | error | probe count | event | report interval |
//	23               27                  31     32                        -8
//	| control version | evacuation version | flags | (frame, revision) x 0..4 | MAC |
const (
	beaconHeaderSize = 32
	boundarySize     = 8
	// MaxBoundaries is the number of revision boundaries that a beacon holds.
	MaxBoundaries = 4
	// MaxBeaconSize is the size in bytes of a beacon with MaxBoundaries.
	MaxBeaconSize = beaconHeaderSize + MaxBoundaries*boundarySize + MACSize
	// MaxReportInterval is the longest report interval that a beacon encodes.
	MaxReportInterval = math.MaxUint16 * time.Millisecond

	maxBeaconError = math.MaxUint16 * time.Microsecond

	beaconModeMask       = 0x03
	beaconEvacuatingFlag = 0x04
	beaconProbingFlag    = 0x08
)

// Mode is what operators have told all bands to do.
type Mode uint8

// The modes.
const (
	ModeShow  Mode = iota // Play frames and report.
	ModeSleep             // Stay dark and report rarely.
	ModeEnded             // Stay dark and stop reporting after the final reports.
)

// RevisionBoundary states that Frame and all later frames have a revision of at
// least Revision.
type RevisionBoundary struct {
	Frame    uint32
	Revision uint32
}

// Beacon carries a gateway's reading of the venue clock and the state that all
// bands share.
type Beacon struct {
	Gateway uint16
	Epoch   uint32
	// Time is the venue time at which the transmission starts, to within Error.
	Time  VenueTime
	Error time.Duration
	// ProbeCount rises by one for each two-way probe that confirms the
	// gateway's clock, and jumps when one contradicts it. A band uses a beacon's
	// time only after later probes have confirmed it.
	ProbeCount uint16
	// IsProbing is true if such a probe succeeded recently. Bands ignore Time
	// otherwise, so a gateway without a clock can still send the other fields.
	IsProbing bool

	// Event is the event that reports count towards; 0 if unknown.
	Event uint16
	// ControlVersion orders Mode and ReportInterval within an epoch. Bands keep
	// the values with the highest version, and ignore version 0.
	ControlVersion uint32
	Mode           Mode
	// ReportInterval has a resolution of 1 ms; 0 selects the band's default.
	ReportInterval time.Duration
	// EvacuationVersion orders IsEvacuating across all epochs. Bands keep the
	// value with the highest version, and true wins a tie.
	EvacuationVersion uint32
	IsEvacuating      bool

	BoundaryCount uint8
	Boundaries    [MaxBoundaries]RevisionBoundary
}

// AddDelay moves the beacon's timestamp from the start of transmission to an
// instant that is delay later, where delay is known to within uncertainty.
func (b *Beacon) AddDelay(delay, uncertainty time.Duration) {
	b.Time = b.Time.Add(delay)
	b.Error += uncertainty
}

// AppendBeacon appends the packet for beacon. Error is rounded up to a
// microsecond, and an Error too large to encode clears IsProbing.
// ReportInterval saturates at MaxReportInterval.
func AppendBeacon(dst []byte, key Key, beacon *Beacon) []byte {
	flags := byte(beacon.Mode) & beaconModeMask
	if beacon.IsEvacuating {
		flags |= beaconEvacuatingFlag
	}
	if beacon.IsProbing && beacon.Error <= maxBeaconError {
		flags |= beaconProbingFlag
	}
	encodedError := uint16((min(beacon.Error, maxBeaconError) + time.Microsecond - 1) / time.Microsecond)
	start := len(dst)
	dst = append(dst, byte(KindBeacon))
	dst = binary.LittleEndian.AppendUint16(dst, beacon.Gateway)
	dst = binary.LittleEndian.AppendUint32(dst, beacon.Epoch)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(beacon.Time))
	dst = binary.LittleEndian.AppendUint16(dst, encodedError)
	dst = binary.LittleEndian.AppendUint16(dst, beacon.ProbeCount)
	dst = binary.LittleEndian.AppendUint16(dst, beacon.Event)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(min(beacon.ReportInterval, MaxReportInterval)/time.Millisecond))
	dst = binary.LittleEndian.AppendUint32(dst, beacon.ControlVersion)
	dst = binary.LittleEndian.AppendUint32(dst, beacon.EvacuationVersion)
	dst = append(dst, flags)
	for _, boundary := range beacon.Boundaries[:beacon.BoundaryCount] {
		dst = binary.LittleEndian.AppendUint32(dst, boundary.Frame)
		dst = binary.LittleEndian.AppendUint32(dst, boundary.Revision)
	}
	return AppendMAC(dst, start, key)
}

// ParseBeacon verifies packet and decodes it into beacon.
func ParseBeacon(packet []byte, key Key, beacon *Beacon) error {
	body, err := VerifyMAC(packet, key)
	if err != nil {
		return err
	}
	if GetKind(body) != KindBeacon || len(body) < beaconHeaderSize || len(packet) > MaxBeaconSize {
		return ErrMalformed
	}
	flags, boundaries := body[31], body[beaconHeaderSize:]
	if len(boundaries)%boundarySize != 0 || Mode(flags&beaconModeMask) > ModeEnded {
		return ErrMalformed
	}
	*beacon = Beacon{
		Gateway:           binary.LittleEndian.Uint16(body[1:]),
		Epoch:             binary.LittleEndian.Uint32(body[3:]),
		Time:              VenueTime(binary.LittleEndian.Uint64(body[7:])),
		Error:             time.Duration(binary.LittleEndian.Uint16(body[15:])) * time.Microsecond,
		ProbeCount:        binary.LittleEndian.Uint16(body[17:]),
		Event:             binary.LittleEndian.Uint16(body[19:]),
		ReportInterval:    time.Duration(binary.LittleEndian.Uint16(body[21:])) * time.Millisecond,
		ControlVersion:    binary.LittleEndian.Uint32(body[23:]),
		EvacuationVersion: binary.LittleEndian.Uint32(body[27:]),
		Mode:              Mode(flags & beaconModeMask),
		IsEvacuating:      flags&beaconEvacuatingFlag != 0,
		IsProbing:         flags&beaconProbingFlag != 0,
		BoundaryCount:     uint8(len(boundaries) / boundarySize),
	}
	for index := range int(beacon.BoundaryCount) {
		entry := boundaries[index*boundarySize:]
		beacon.Boundaries[index] = RevisionBoundary{
			Frame:    binary.LittleEndian.Uint32(entry),
			Revision: binary.LittleEndian.Uint32(entry[4:]),
		}
	}
	return nil
}
