package client

import "context"

// Clock is one hub's view of the venue clock. Venue time is the master's monotonic clock plus OffsetNS.
type Clock struct {
	Epoch          uint32      `json:"epoch" doc:"0 before the first epoch"`
	Master         string      `json:"master"`
	OffsetNS       int64       `json:"offset_ns"`
	Terms          []ClockTerm `json:"terms" doc:"Recent masters, oldest first, ending with the current one"`
	LeaseFrame     uint32      `json:"lease_frame" doc:"The end of the frame lease"`
	IsSynchronized bool        `json:"is_synchronized" doc:"This and the following fields are the answering hub's own reading"`
	TimeNS         int64       `json:"time_ns"`
	ErrorNS        int64       `json:"error_ns"`
	Frame          uint32      `json:"frame"`
}

// ClockTerm is the period for which one hub was the clock master.
type ClockTerm struct {
	Epoch       uint32 `json:"epoch"`
	Master      string `json:"master"`
	OffsetNS    int64  `json:"offset_ns"`
	StartTimeNS int64  `json:"start_time_ns" doc:"The venue time at which the term began"`
}

// GetClock reads a hub's view of the venue clock. It needs no quorum.
func (c *Client) GetClock(ctx context.Context) (Clock, error) {
	return doJSON[Clock](ctx, c, Request{Path: "/v1/clock"})
}
