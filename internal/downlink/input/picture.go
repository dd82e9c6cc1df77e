package input

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

// The schedule of one frame, before its play time:
//
//	-112 ms  the input hubs sample their canvases and relay them
//	 -92 ms  a hub that lacks the primary's picture stops waiting for it
//	 -72 ms  a hub that lacks both pictures, for the first time, stops waiting for either
//	 -63 ms  gateways hand the frame to their radios
//
// A change waits up to one frame for its sample, so input-to-light is 112 to 145 ms.
const (
	sampleLead        = 112 * time.Millisecond
	relayTimeout      = 20 * time.Millisecond
	stallTimeout      = 40 * time.Millisecond
	pictureHeaderSize = 30
)

var errMalformedPicture = errors.New("relayed picture has an invalid header, or repeats pixels that were never sent")

func getSampleTime(frame uint32) radio.VenueTime { return radio.GetPlayTime(frame).Add(-sampleLead) }

// getSampleFrame returns the last frame whose sample time is at or before now.
func getSampleFrame(now radio.VenueTime) uint32 { return radio.GetFrameAt(now.Add(sampleLead)) }

// picture is one input hub's sample for one frame. It is immutable.
type picture struct {
	epoch, frame, portVersion uint32
	// input is an index into the settings' inputs.
	input              uint8
	receivedAt, lostAt radio.VenueTime
	// isPartial says that the hub has not listened for long enough to be sure of every pixel.
	isPartial bool
	// pixels is the input's canvas. Pictures without a change share it.
	pixels []byte
}

// getLevel returns the brightness at frame if no newer picture arrives: held after the source is lost, and then faded out.
func (p *picture) getLevel(frame uint32, hold, fade time.Duration) show.Level {
	switch elapsed := getSampleTime(frame).Sub(p.lostAt) - hold; {
	case elapsed <= 0:
		return show.FullLevel
	case elapsed < fade:
		return show.Level(time.Duration(show.FullLevel) * (fade - elapsed) / fade)
	}
	return 0
}

func hasSamePixels(a, b *picture) bool {
	return a != nil && b != nil && len(a.pixels) == len(b.pixels) && (len(a.pixels) == 0 || &a.pixels[0] == &b.pixels[0])
}

// appendHeader appends everything but the pixels, little-endian:
//
//	0 epoch | 4 frame | 8 port version | 12 input | 13 received at | 21 lost at | 29 partial
func (p *picture) appendHeader(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, p.epoch)
	dst = binary.LittleEndian.AppendUint32(dst, p.frame)
	dst = binary.LittleEndian.AppendUint32(dst, p.portVersion)
	dst = binary.LittleEndian.AppendUint64(append(dst, p.input), uint64(p.receivedAt))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(p.lostAt))
	if p.isPartial {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// parsePicture copies a header and its pixels. A header alone repeats the pixels of previous.
func parsePicture(message []byte, previous *picture) (*picture, error) {
	if len(message) < pictureHeaderSize || message[29] > 1 || len(message) == pictureHeaderSize && previous == nil {
		return nil, errMalformedPicture
	}
	p := &picture{
		epoch:       binary.LittleEndian.Uint32(message),
		frame:       binary.LittleEndian.Uint32(message[4:]),
		portVersion: binary.LittleEndian.Uint32(message[8:]),
		input:       message[12],
		receivedAt:  radio.VenueTime(binary.LittleEndian.Uint64(message[13:])),
		lostAt:      radio.VenueTime(binary.LittleEndian.Uint64(message[21:])),
		isPartial:   message[29] == 1,
		pixels:      append([]byte(nil), message[pictureHeaderSize:]...),
	}
	if len(message) == pictureHeaderSize {
		p.pixels = previous.pixels
	}
	return p, nil
}
