package protocol

import (
	"fmt"
	"time"
)

// TimecodeRate is the frame rate of a timecode, as Art-Net numbers them.
type TimecodeRate uint8

// The rates.
const (
	Rate24 TimecodeRate = iota
	Rate25
	RateDropFrame // 29.97 frames a second. Labels 00 and 01 are skipped in nine minutes of ten.
	Rate30
)

var framesPerSecond = [...]uint8{Rate24: 24, Rate25: 25, RateDropFrame: 30, Rate30: 30}

// Timecode is an SMPTE time label.
type Timecode struct {
	Hours, Minutes, Seconds, Frames uint8
	Rate                            TimecodeRate
}

// ParseTimecode parses HH:MM:SS:FF. It does not check the frames against rate, so a label written for
// 30 frames a second is still usable, at most 0.25 s late, with a source of 24.
func ParseTimecode(text string, rate TimecodeRate) (Timecode, error) {
	t := Timecode{Rate: rate}
	if _, err := fmt.Sscanf(text, "%2d:%2d:%2d:%2d", &t.Hours, &t.Minutes, &t.Seconds, &t.Frames); err != nil {
		return Timecode{}, newMalformedError("timecode %q is not HH:MM:SS:FF", text)
	}
	return t, nil
}

func (t Timecode) validate() error {
	if t.Rate > Rate30 || t.Hours > 23 || t.Minutes > 59 || t.Seconds > 59 || t.Frames >= framesPerSecond[t.Rate] {
		return newMalformedError("timecode %v is out of range for rate type %d", t, t.Rate)
	}
	return nil
}

// String returns HH:MM:SS:FF.
func (t Timecode) String() string {
	return fmt.Sprintf("%02d:%02d:%02d:%02d", t.Hours, t.Minutes, t.Seconds, t.Frames)
}

// GetPosition returns the real time from 00:00:00:00 to t.
func (t Timecode) GetPosition() time.Duration {
	minutes, rate := 60*int64(t.Hours)+int64(t.Minutes), int64(framesPerSecond[t.Rate])
	frame := (60*minutes+int64(t.Seconds))*rate + int64(t.Frames)
	if t.Rate == RateDropFrame {
		return time.Duration(frame-2*(minutes-minutes/10)) * 1001 * time.Millisecond / 30
	}
	return time.Duration(frame) * time.Second / time.Duration(rate)
}
