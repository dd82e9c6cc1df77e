package medium

import (
	"errors"
	"slices"
	"time"
)

// MaxLeadTime is how far ahead a [Scheduler] accepts a transmission.
const MaxLeadTime = time.Second

// Reasons for which a [Scheduler] refuses a transmission.
var (
	ErrTooLate         = errors.New("transmission starts in the past")
	ErrTooEarly        = errors.New("transmission starts more than MaxLeadTime ahead")
	ErrTransmitterBusy = errors.New("transmission overlaps another on its transmitter")
)

// Scheduler enforces the airtime of one gateway: each transmitter sends one packet at a time,
// and only packets that were queued before they start.
type Scheduler struct {
	// reserved holds each transmitter's unfinished transmissions in ascending order.
	reserved [][]Interval
	now      int64
	// demand holds the requested airtime of the current second and of the next, by second modulo 2.
	demand    [2]secondDemand
	maxDemand int64
}

type secondDemand struct{ second, airtime int64 }

// NewScheduler returns an idle scheduler for transmitterCount transmitters.
func NewScheduler(transmitterCount int) *Scheduler {
	return &Scheduler{reserved: make([][]Interval, transmitterCount)}
}

// Advance sets the current time. A step backwards discards the reservations, which were made on the old timescale.
func (s *Scheduler) Advance(now int64) {
	hasSteppedBack := now < s.now
	s.now = now
	if hasSteppedBack {
		s.demand = [2]secondDemand{}
	}
	for transmitter, reserved := range s.reserved {
		s.reserved[transmitter] = slices.DeleteFunc(reserved, func(i Interval) bool { return i.End <= now || hasSteppedBack })
	}
}

// Reserve books transmitter for airtime, or returns the reason for which the packet is dropped.
func (s *Scheduler) Reserve(transmitter int, airtime Interval) error {
	if airtime.Start < s.now {
		return ErrTooLate
	}
	if airtime.Start-s.now > int64(MaxLeadTime) {
		return ErrTooEarly
	}
	s.recordDemand(airtime)
	reserved := s.reserved[transmitter]
	index := len(reserved)
	for index > 0 && reserved[index-1].Start >= airtime.End {
		index--
	}
	if index > 0 && reserved[index-1].Overlaps(airtime) {
		return ErrTransmitterBusy
	}
	s.reserved[transmitter] = slices.Insert(reserved, index, airtime)
	return nil
}

func (s *Scheduler) recordDemand(airtime Interval) {
	second := airtime.Start / int64(time.Second)
	if airtime.Start%int64(time.Second) < 0 {
		second-- // Division truncates, which would merge the seconds on both sides of zero.
	}
	demand := &s.demand[second&1]
	if demand.second != second {
		*demand = secondDemand{second: second}
	}
	demand.airtime += airtime.End - airtime.Start
	s.maxDemand = max(s.maxDemand, demand.airtime)
}

// GetMaxAirtimeShare returns the airtime requested for the busiest second, as a share of what the
// transmitters have. It includes packets dropped with [ErrTransmitterBusy], so it can exceed 1.
func (s *Scheduler) GetMaxAirtimeShare() float64 {
	return float64(s.maxDemand) / float64(int64(len(s.reserved))*int64(time.Second))
}
