package radio

import (
	"encoding/binary"
	"fmt"
)

// An assignments packet is the kind, 1 to MaxAssignments entries and the MAC.
// One entry:
//
//	0        4          6     8       9        13
//	| band ID | layout ID | tile | offset | version |
const (
	assignmentSize = 13
	// MaxAssignments is the number of assignments that fit in one packet.
	MaxAssignments = (MaxPacketSize - 1 - MACSize) / assignmentSize
	// NoSeat is the Address.Offset of a band that is bound to no seat.
	NoSeat = 0xff
)

// Address tells a band which colour of which tile is its own.
type Address struct {
	LayoutID uint16
	Tile     uint16
	Offset   uint8
	// Version orders the addresses of one band, which keeps the highest.
	Version uint32
}

// Assignment gives one band a new address.
type Assignment struct {
	BandID  uint32
	Address Address
}

// AppendAssignments appends one packet with all of assignments. It panics
// unless there are 1 to MaxAssignments.
func AppendAssignments(dst []byte, key Key, assignments []Assignment) []byte {
	if len(assignments) == 0 || len(assignments) > MaxAssignments {
		panic(fmt.Sprintf("radio: packet has %d assignments, expected 1 to %d", len(assignments), MaxAssignments))
	}
	start := len(dst)
	dst = append(dst, byte(KindAssignments))
	for _, assignment := range assignments {
		dst = binary.LittleEndian.AppendUint32(dst, assignment.BandID)
		dst = binary.LittleEndian.AppendUint16(dst, assignment.Address.LayoutID)
		dst = binary.LittleEndian.AppendUint16(dst, assignment.Address.Tile)
		dst = append(dst, assignment.Address.Offset)
		dst = binary.LittleEndian.AppendUint32(dst, assignment.Address.Version)
	}
	return AppendMAC(dst, start, key)
}

// ParseAssignments verifies packet and appends its assignments to dst.
func ParseAssignments(packet []byte, key Key, dst []Assignment) ([]Assignment, error) {
	body, err := VerifyMAC(packet, key)
	if err != nil {
		return dst, err
	}
	entries := body[1:]
	if GetKind(body) != KindAssignments || len(entries) == 0 || len(entries)%assignmentSize != 0 {
		return dst, ErrMalformed
	}
	for ; len(entries) > 0; entries = entries[assignmentSize:] {
		dst = append(dst, Assignment{
			BandID: binary.LittleEndian.Uint32(entries),
			Address: Address{
				LayoutID: binary.LittleEndian.Uint16(entries[4:]),
				Tile:     binary.LittleEndian.Uint16(entries[6:]),
				Offset:   entries[8],
				Version:  binary.LittleEndian.Uint32(entries[9:]),
			},
		})
	}
	return dst, nil
}
