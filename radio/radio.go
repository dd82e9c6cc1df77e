package radio

import (
	"context"
	"time"
)

const (
	// framingSize is the preamble, address and CRC of a packet, in bytes.
	framingSize = 11
	// turnaroundTime is the transmitter's ramp-up before each packet.
	turnaroundTime = 130 * time.Microsecond
)

// GetAirtime returns how long a packet of size bytes occupies one transmitter
// that sends kbps kilobits a second, rounded up to a nanosecond.
func GetAirtime(size, kbps int) time.Duration {
	bitCount, rate := int64(size+framingSize)*8, int64(kbps)
	return turnaroundTime + time.Duration((bitCount*int64(time.Millisecond)+rate-1)/rate)
}

// Transmission is one packet and the instant at which it is to be sent.
type Transmission struct {
	// At is the start of the packet's airtime on the gateway's clock.
	At LocalTime
	// Transmitter is an index below Capabilities.TransmitterCount.
	Transmitter uint8
	Packet      []byte
}

// Capabilities describes the downlink of a Radio.
type Capabilities struct {
	TransmitterCount int
	// TransmitterKbps is the bit rate of each transmitter.
	TransmitterKbps int
}

// Radio is a gateway's radio hardware: a timed transmit queue and a receiver.
// Transmit and Receive may run concurrently, each from one goroutine.
type Radio interface {
	// GetCapabilities returns the same value on every call.
	GetCapabilities() Capabilities

	// Transmit queues packets, normally 5 to 20 ms before their start, and does
	// not wait for them to be sent. A beacon is stamped for its At, so the radio
	// must drop a packet that it cannot start on time and never send it late.
	// Transmit borrows its argument and the packets until it returns.
	Transmit(transmissions []Transmission) error

	// Receive calls handle with batches of uplink packets until ctx ends or the
	// radio fails. handle borrows the packets until it returns.
	Receive(ctx context.Context, handle func(packets [][]byte)) error
}
