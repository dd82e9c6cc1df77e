package medium

import (
	"errors"
	"math"
	"testing"
	"time"
)

func TestSchedulerRefusesWhatCannotGoOnAir(t *testing.T) {
	s := NewScheduler(2)
	s.Advance(100)
	for _, step := range []struct {
		name        string
		transmitter int
		airtime     Interval
		expected    error
	}{
		{"first", 0, Interval{300, 400}, nil},
		{"other transmitter", 1, Interval{300, 400}, nil},
		{"adjacent before", 0, Interval{200, 300}, nil},
		{"adjacent after", 0, Interval{400, 500}, nil},
		{"overlaps an end", 0, Interval{499, 600}, ErrTransmitterBusy},
		{"overlaps a start", 0, Interval{150, 201}, ErrTransmitterBusy},
		{"covers others", 0, Interval{100, 900}, ErrTransmitterBusy},
		{"starts now", 0, Interval{100, 150}, nil},
		{"in the past", 1, Interval{99, 150}, ErrTooLate},
		{"beyond the lead time", 1, Interval{101 + int64(MaxLeadTime), math.MaxInt64}, ErrTooEarly},
	} {
		if err := s.Reserve(step.transmitter, step.airtime); !errors.Is(err, step.expected) {
			t.Errorf("%s: error is %v, expected %v", step.name, err, step.expected)
		}
	}
}

func TestSchedulerAcceptsAgainAfterClockStepsBack(t *testing.T) {
	s := NewScheduler(1)
	for _, now := range []int64{100, 50} {
		s.Advance(now)
		if err := s.Reserve(0, Interval{200, 300}); err != nil {
			t.Errorf("at %d: %v", now, err)
		}
	}
}

func TestAirtimeShareIncludesDroppedPackets(t *testing.T) {
	const millisecond = int64(time.Millisecond)
	s := NewScheduler(2)
	acceptedCount := 0
	for start := -1000 * millisecond; start < 1000*millisecond; start += millisecond {
		s.Advance(start)
		for transmitter := range 3 {
			if s.Reserve(transmitter%2, Interval{start, start + millisecond}) == nil {
				acceptedCount++
			}
		}
	}
	if share := s.GetMaxAirtimeShare(); share != 1.5 || acceptedCount != 4000 {
		t.Errorf("share is %v with %d packets accepted, expected 1.5 and 4000", share, acceptedCount)
	}
}
