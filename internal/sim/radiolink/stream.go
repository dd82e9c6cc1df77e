package radiolink

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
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
	readBufferSize = 32 << 10
)

type message struct {
	kind    byte
	sentAt  int64
	payload []byte
}

// messageReader splits a byte stream into messages.
type messageReader struct {
	source  *bufio.Reader
	header  [headerSize]byte
	payload []byte
}

func newMessageReader(source io.Reader) *messageReader {
	return &messageReader{source: bufio.NewReaderSize(source, readBufferSize)}
}

// read returns the next message, whose payload is valid until the next call.
func (r *messageReader) read() (message, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return message{}, err
	}
	size := int64(binary.LittleEndian.Uint32(r.header[:]))
	if size > maxPayloadSize {
		return message{}, fmt.Errorf("%w: payload has %d bytes, limit %d", errMalformed, size, maxPayloadSize)
	}
	if int(size) > cap(r.payload) {
		r.payload = make([]byte, size, size+size/4)
	}
	r.payload = r.payload[:size]
	if _, err := io.ReadFull(r.source, r.payload); err != nil {
		return message{}, err
	}
	return message{kind: r.header[4], sentAt: int64(binary.LittleEndian.Uint64(r.header[5:])), payload: r.payload}, nil
}

// messageWriter writes messages to a socket without blocking. Its owner serialises calls.
type messageWriter struct {
	socket syscall.RawConn
	// backlog holds the bytes that the kernel has not accepted yet.
	backlog []byte
	// writeBacklog is bound once, because a method value would be allocated at each flush.
	writeBacklog func(descriptor uintptr) bool
	hasFailed    bool
}

func newMessageWriter(conn *net.TCPConn) (*messageWriter, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	w := &messageWriter{socket: socket}
	w.writeBacklog = func(descriptor uintptr) bool {
		size, err := syscall.Write(int(descriptor), w.backlog)
		if err == nil {
			w.backlog = w.backlog[:copy(w.backlog, w.backlog[size:])]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			w.hasFailed = true
		}
		return true // Do not wait until the socket is writable.
	}
	return w, nil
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

// flush gives the kernel as much of the backlog as it accepts at once. A failure leaves the socket
// open, because the reader must still receive what the peer sent before it died.
func (w *messageWriter) flush() {
	if len(w.backlog) > 0 && !w.hasFailed && w.socket.Write(w.writeBacklog) != nil {
		w.hasFailed = true
	}
}

func appendMessage(destination []byte, m message) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(m.payload)))
	destination = append(destination, m.kind)
	destination = appendTime(destination, m.sentAt)
	return append(destination, m.payload...)
}
