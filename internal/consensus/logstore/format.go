package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A file is a header followed by frames. Integers are little-endian, and checksums are CRC-32C.
//
//	file header | magic (8) | version (4) | checksum of the previous 12 bytes (4) |
//	frame       | offset in the file (8) | length (8) | payload checksum (4) | checksum of the previous 20 bytes (4) | payload |
//
// The offset lets a search find intact frames after a damaged one, and not mistake an entry's data for one.
const (
	formatVersion   = 1
	fileHeaderSize  = 16
	frameHeaderSize = 24
	logMagic        = "SERINLOG"
	snapshotMagic   = "SERINSNP"
)

var (
	// ErrDamaged reports stored bytes that fail their checksum or are malformed.
	ErrDamaged = errors.New("damaged data")
	// ErrUnsupportedVersion reports a file written by a newer version.
	ErrUnsupportedVersion = errors.New("unsupported format version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendFileHeader(buffer []byte, magic string) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, magic...), formatVersion)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// hasValidChecksum reports whether the last four bytes of header are the checksum of the others.
func hasValidChecksum(header []byte) bool {
	size := len(header) - 4
	return crc32.Checksum(header[:size], castagnoli) == binary.LittleEndian.Uint32(header[size:])
}

func checkFileHeader(file []byte, magic string) error {
	if len(file) < fileHeaderSize || string(file[:len(magic)]) != magic || !hasValidChecksum(file[:fileHeaderSize]) {
		return fmt.Errorf("%w: invalid file header", ErrDamaged)
	}
	if version := binary.LittleEndian.Uint32(file[len(magic):]); version != formatVersion {
		return fmt.Errorf("%w %d: this version of serinth reads %d", ErrUnsupportedVersion, version, formatVersion)
	}
	return nil
}

// putFrameHeader fills the first frameHeaderSize bytes of header for a frame at offset.
func putFrameHeader(header []byte, offset int64, payload []byte) {
	binary.LittleEndian.PutUint64(header, uint64(offset))
	binary.LittleEndian.PutUint64(header[8:], uint64(len(payload)))
	binary.LittleEndian.PutUint32(header[16:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(header[20:], crc32.Checksum(header[:20], castagnoli))
}

// hasFrameHeader reports whether an intact frame header starts at offset.
func hasFrameHeader(file []byte, offset int) bool {
	return len(file)-offset >= frameHeaderSize && binary.LittleEndian.Uint64(file[offset:]) == uint64(offset) &&
		hasValidChecksum(file[offset:offset+frameHeaderSize])
}

// readFrame returns the payload of the frame at offset, as a part of file.
func readFrame(file []byte, offset int) (payload []byte, isIntact bool) {
	if !hasFrameHeader(file, offset) {
		return nil, false
	}
	length, rest := binary.LittleEndian.Uint64(file[offset+8:]), file[offset+frameHeaderSize:]
	if length > uint64(len(rest)) {
		return nil, false
	}
	return rest[:length:length], crc32.Checksum(rest[:length], castagnoli) == binary.LittleEndian.Uint32(file[offset+16:])
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// decoder reads unsigned varints. After the first failure it returns zeros.
type decoder struct {
	data        []byte
	isMalformed bool
}

func (d *decoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.isMalformed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return number
}

// readCount reads the number of items that follow, each of at least one byte.
func (d *decoder) readCount() int {
	count := d.readNumber()
	if count > uint64(len(d.data)) {
		d.data, d.isMalformed = nil, true
		return 0
	}
	return int(count)
}

func (d *decoder) readBytes() []byte {
	size := d.readCount()
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readList() (numbers []uint64) {
	for range d.readCount() {
		numbers = append(numbers, d.readNumber())
	}
	return numbers
}
