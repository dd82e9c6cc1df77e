package radiolink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// Every message is
//
//	| payload length (4) | kind (1) | send time on the sender's clock (8) | payload |
//
// with little-endian integers.
const (
	headerSize     = 13
	maxPayloadSize = 1 << 20
	// maxBacklogSize bounds the bytes that a stream holds for a peer that does not read.
	maxBacklogSize = 2 << 20
	minReadSize    = 16 << 10
)

type message struct {
	kind    byte
	sentAt  int64
	payload []byte
}

func appendMessage(destination []byte, m message) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(m.payload)))
	destination = append(destination, m.kind)
	destination = appendTime(destination, m.sentAt)
	return append(destination, m.payload...)
}

// cutMessage splits the first message from source, which it borrows. It returns io.ErrUnexpectedEOF if that is incomplete.
func cutMessage(source []byte) (m message, rest []byte, err error) {
	if len(source) < headerSize {
		return m, source, io.ErrUnexpectedEOF
	}
	size := binary.LittleEndian.Uint32(source)
	if size > maxPayloadSize {
		return m, source, fmt.Errorf("%w: payload has %d bytes, limit %d", errMalformed, size, maxPayloadSize)
	}
	end := headerSize + int(size)
	if len(source) < end {
		return m, source, io.ErrUnexpectedEOF
	}
	return message{kind: source[4], sentAt: getTime(source[5:]), payload: source[headerSize:end]}, source[end:], nil
}

// messageReader reads messages from a stream socket without blocking.
type messageReader struct {
	socket socket
	// now reads the clock on which arrivals are reported.
	now func() int64
	// buffer holds the start of an incomplete message.
	buffer []byte
}

// drain passes handle each message that has arrived, up to about maxBacklogSize bytes, with a time no earlier
// than its arrival. handle borrows the payload. drain reports whether it emptied the socket, and returns
// io.EOF once the peer has closed it.
func (r *messageReader) drain(handle func(m message, arrivedAt int64) error) (isEmpty bool, err error) {
	for total := 0; total < maxBacklogSize; {
		r.buffer = slices.Grow(r.buffer, minReadSize)
		size, age, err := r.socket.read(r.buffer[len(r.buffer):cap(r.buffer)])
		switch {
		case errors.Is(err, unix.EAGAIN):
			return true, nil
		case err != nil:
			return true, err
		case size == 0:
			return true, io.EOF
		}
		total += size
		if err := r.handleMessages(r.buffer[:len(r.buffer)+size], r.now()-int64(age), handle); err != nil {
			return true, err
		}
	}
	return false, nil
}

func (r *messageReader) handleMessages(data []byte, arrivedAt int64, handle func(message, int64) error) error {
	for {
		m, rest, err := cutMessage(data)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			r.buffer = append(r.buffer[:0], data...)
			return nil
		}
		if err == nil {
			err = handle(m, arrivedAt)
		}
		if err != nil {
			return err
		}
		data = rest
	}
}

// messageWriter writes messages to a stream socket without blocking.
type messageWriter struct {
	socket socket
	// backlog holds the bytes that the kernel has not accepted yet.
	backlog   []byte
	hasFailed bool
}

// hasRoom reports whether write would accept a payload of payloadSize bytes.
func (w *messageWriter) hasRoom(payloadSize int) bool {
	return !w.hasFailed && payloadSize <= maxPayloadSize && len(w.backlog)+headerSize+payloadSize <= maxBacklogSize
}

// write queues m and reports whether there was room for it.
func (w *messageWriter) write(m message) bool {
	if !w.hasRoom(len(m.payload)) {
		return false
	}
	w.backlog = appendMessage(w.backlog, m)
	return true
}

// flush gives the kernel as much of the backlog as it accepts at once, with the flags of send(2). A failure leaves the socket
// open, because the reader must still receive what the peer sent before it died.
func (w *messageWriter) flush(flags uintptr) {
	if len(w.backlog) > 0 && !w.hasFailed {
		size, err := w.socket.write(w.backlog, flags)
		w.backlog, w.hasFailed = w.backlog[:copy(w.backlog, w.backlog[size:])], err != nil
	}
}
