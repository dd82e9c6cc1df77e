package venue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// The binary encoding. Integers are zigzag varints, and a label is its length and its bytes.
//
//	"SVEN", format version (1 byte)
//	stage count (0 or 1), then x, y
//	section count, then each name
//	gateway count, then each ID, x, y, z
//	seat count, then each row, seat, band ID, and section, x, y, z minus those of the seat before
//	CRC-32 of everything above (4 bytes, little-endian)
const (
	encodingMagic   = "SVEN"
	encodingVersion = 1
	headerSize      = len(encodingMagic) + 1
)

// Encode returns the venue's binary encoding, about 16 bytes for each seat. Equal venues give equal bytes.
func (v *Venue) Encode() []byte {
	data := append(make([]byte, 0, 20*len(v.Seats)), encodingMagic...)
	data = append(data, encodingVersion)
	if v.Stage == nil {
		data = appendIntegers(data, 0)
	} else {
		data = appendIntegers(data, 1, v.Stage.X, v.Stage.Y)
	}
	data = appendIntegers(data, int32(len(v.Sections)))
	for _, name := range v.Sections {
		data = appendLabel(data, name)
	}
	data = appendIntegers(data, int32(len(v.Gateways)))
	for _, gateway := range v.Gateways {
		data = appendIntegers(appendLabel(data, gateway.ID), gateway.X, gateway.Y, gateway.Z)
	}
	data = appendIntegers(data, int32(len(v.Seats)))
	var previous Seat
	for _, seat := range v.Seats {
		data = appendLabel(appendLabel(data, seat.Row), seat.Seat)
		data = appendIntegers(data, int32(seat.BandID), seat.Section-previous.Section,
			seat.X-previous.X, seat.Y-previous.Y, seat.Z-previous.Z)
		previous = seat
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func appendIntegers(data []byte, values ...int32) []byte {
	for _, value := range values {
		data = binary.AppendVarint(data, int64(value))
	}
	return data
}

func appendLabel(data []byte, label string) []byte {
	return append(appendIntegers(data, int32(len(label))), label...)
}

// Decode parses and validates the output of Encode. It does not retain data.
func Decode(data []byte) (*Venue, error) {
	if len(data) < headerSize+crc32.Size || string(data[:len(encodingMagic)]) != encodingMagic {
		return nil, errors.New("decode venue: data is not an encoded venue")
	}
	if version := data[headerSize-1]; version != encodingVersion {
		return nil, fmt.Errorf("decode venue: format version is %d, this build reads version %d", version, encodingVersion)
	}
	body := data[:len(data)-crc32.Size]
	if crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(data[len(body):]) {
		return nil, errors.New("decode venue: checksum mismatch")
	}
	d := decoder{data: body[headerSize:], labels: map[string]string{}}
	v := d.readVenue()
	if d.isMalformed || len(d.data) > 0 {
		return nil, errors.New("decode venue: malformed contents")
	}
	if err := v.Validate(); err != nil {
		return nil, fmt.Errorf("decode venue: %w", err)
	}
	return v, nil
}

// decoder returns zero values after the first error.
type decoder struct {
	data        []byte
	labels      map[string]string // Interns labels, most of which repeat.
	isMalformed bool
}

func (d *decoder) readVenue() *Venue {
	v := &Venue{}
	if d.readCount(1) == 1 {
		v.Stage = &Point{d.readInteger(), d.readInteger()}
	}
	for range d.readCount(MaxSectionCount) {
		v.Sections = append(v.Sections, d.readLabel())
	}
	for range d.readCount(MaxGatewayCount) {
		v.Gateways = append(v.Gateways, Gateway{d.readLabel(), d.readInteger(), d.readInteger(), d.readInteger()})
	}
	v.Seats = make([]Seat, d.readCount(MaxSeatCount))
	var seat Seat
	for i := range v.Seats {
		seat.Row, seat.Seat, seat.BandID = d.readLabel(), d.readLabel(), uint32(d.readInteger())
		seat.Section += d.readInteger()
		seat.X += d.readInteger()
		seat.Y += d.readInteger()
		seat.Z += d.readInteger()
		v.Seats[i] = seat
	}
	return v
}

func (d *decoder) readInteger() int32 {
	value, size := binary.Varint(d.data)
	if size <= 0 || value != int64(int32(value)) {
		d.data, d.isMalformed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return int32(value)
}

// readCount reads the number of items that follow, each of which takes at least one byte.
func (d *decoder) readCount(limit int) int {
	count := int(d.readInteger())
	if count < 0 || count > min(limit, len(d.data)) {
		d.data, d.isMalformed = nil, true
		return 0
	}
	return count
}

func (d *decoder) readLabel() string {
	size := d.readCount(MaxLabelSize)
	label, isInterned := d.labels[string(d.data[:size])]
	if !isInterned {
		label = string(d.data[:size])
		d.labels[label] = label
	}
	d.data = d.data[size:]
	return label
}
