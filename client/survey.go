package client

import (
	"context"
	"net/url"
	"strconv"
)

// SurveyCounts counts the seats of a section or of the venue by the state of their bands.
type SurveyCounts struct {
	Seats         int `json:"seats"`
	Bound         int `json:"bound" doc:"Seats with a band"`
	Seen          int `json:"seen" doc:"Bands that have reported in this event"`
	Silent        int `json:"silent" doc:"Seen, but not for five report intervals"`
	Worn          int `json:"worn" doc:"This and the following counts leave out silent bands"`
	LowBattery    int `json:"low_battery"`
	Pending       int `json:"pending" doc:"Bands that report an old address"`
	Ready         int `json:"ready" doc:"Bands with their newest address, a locked clock and a battery that is not low"`
	PlayedPercent int `json:"played_percent" doc:"Mean share of frames that bands report having played"`
}

// SectionSurvey is the [SurveyCounts] of one section.
type SectionSurvey struct {
	Section string `json:"section"`
	SurveyCounts
}

// Survey is the readiness of the seated bands.
type Survey struct {
	AgeMS    int64           `json:"age_ms"`
	Total    SurveyCounts    `json:"total"`
	Sections []SectionSurvey `json:"sections" doc:"In the order of the venue's sections"`
}

// SeatSurveySize is the number of bytes for one seat in [Client.GetSeatSurvey]:
// flags, battery percent, played percent, and shakes in 16 s up to 255.
const SeatSurveySize = 4

// The flags of a seat in [Client.GetSeatSurvey].
const (
	SeatBound = 1 << iota
	SeatSeen
	SeatSilent
	SeatWorn
	SeatClockLocked
	SeatPending
)

// GetSurvey reads the readiness count.
func (c *Client) GetSurvey(ctx context.Context) (Survey, error) {
	return doJSON[Survey](ctx, c, Request{Path: "/v1/survey", IsBulk: true})
}

// GetSeatSurvey reads [SeatSurveySize] bytes for every stride-th seat.
func (c *Client) GetSeatSurvey(ctx context.Context, stride int) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/survey/seats", Query: url.Values{"stride": {strconv.Itoa(stride)}}, IsBulk: true})
}
