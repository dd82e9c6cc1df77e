// Package protocol parses the lighting protocols sACN (ANSI E1.31), Art-Net 4, DDP and OSC 1.0, and
// encodes the replies that a hub sends. It keeps no state: rules that span packets belong to the caller.
//
// A parsed packet borrows the datagram. Every error wraps [ErrMalformed] or [ErrUnsupported], and
// names the field at fault.
package protocol

import (
	"errors"
	"fmt"
)

// SlotCount is the number of channels in a DMX universe.
const SlotCount = 512

var (
	// ErrMalformed means that a datagram violates its protocol.
	ErrMalformed = errors.New("malformed packet")
	// ErrUnsupported means that a datagram is valid, but of a kind that a hub has no use for.
	ErrUnsupported = errors.New("unsupported packet")
)

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

func newUnsupportedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrUnsupported, fmt.Sprintf(format, arguments...))
}
