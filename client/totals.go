package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// CurrentEvent selects the event that is counting, wherever a method takes an event number.
const CurrentEvent = 0

// MaxBandQuerySize is the largest number of IDs for [Client.GetBands].
const MaxBandQuerySize = 10_000

// Totals are the counts of one event. Worn and LowBattery are gauges; the others never decrease.
type Totals struct {
	Event      uint32          `json:"event"`
	Shakes     uint64          `json:"shakes"`
	Reports    uint64          `json:"reports" doc:"Distinct reports"`
	Dropped    uint64          `json:"dropped" doc:"Copies that gateways dropped unacknowledged"`
	Refused    uint64          `json:"refused" doc:"Copies that were finally refused"`
	BandsSeen  uint64          `json:"bands_seen"`
	Worn       uint64          `json:"worn"`
	LowBattery uint64          `json:"low_battery"`
	Sections   []SectionTotals `json:"sections"`
	IsStale    bool            `json:"stale,omitempty" doc:"Only in the stream: a read failed, and these are the last totals that were read"`
}

// SectionTotals are the counts of one section.
type SectionTotals struct {
	Section string `json:"section"`
	Shakes  uint64 `json:"shakes"`
	Reports uint64 `json:"reports"`
}

// Leaderboard lists the bands with the most shakes, highest first.
type Leaderboard struct {
	Event   uint32             `json:"event"`
	Entries []LeaderboardEntry `json:"entries"`
	IsStale bool               `json:"stale,omitempty" doc:"Only in the stream: a read failed, and this is the last leaderboard that was read"`
}

// LeaderboardEntry is one band of a [Leaderboard].
type LeaderboardEntry struct {
	BandID  uint32 `json:"band_id"`
	Section string `json:"section"`
	Row     string `json:"row"`
	Seat    string `json:"seat"`
	Shakes  uint64 `json:"shakes"`
}

// Band is one band's state in one event. Row and Seat are empty for a band without a seat.
type Band struct {
	BandID         uint32 `json:"band_id"`
	Section        string `json:"section"`
	Row            string `json:"row"`
	Seat           string `json:"seat"`
	Shakes         uint64 `json:"shakes"`
	Reports        uint64 `json:"reports"`
	IsWorn         bool   `json:"worn"`
	BatteryPercent uint8  `json:"battery_percent"`
	BootCount      uint32 `json:"boot_count"`
	Sequence       uint32 `json:"sequence"`
}

// BandQuery is the body of a read of many bands.
type BandQuery struct {
	BandIDs []uint32 `json:"band_ids" maxItems:"10000"`
}

// BandList is the response to a [BandQuery].
type BandList struct {
	Bands []Band `json:"bands"`
}

func newEventQuery(event uint32) url.Values {
	if event == CurrentEvent {
		return url.Values{}
	}
	return url.Values{"event": {strconv.FormatUint(uint64(event), 10)}}
}

// GetTotals reads the totals of event, linearizably.
func (c *Client) GetTotals(ctx context.Context, event uint32) (Totals, error) {
	return doJSON[Totals](ctx, c, Request{Path: "/v1/totals", Query: newEventQuery(event)})
}

// GetLeaderboard reads the limit highest bands of event.
func (c *Client) GetLeaderboard(ctx context.Context, event uint32, limit int) (Leaderboard, error) {
	query := newEventQuery(event)
	query.Set("limit", strconv.Itoa(limit))
	return doJSON[Leaderboard](ctx, c, Request{Path: "/v1/leaderboard", Query: query})
}

// GetBand reads one band. A band that has neither a seat nor a report gives a [Problem] with status 404.
func (c *Client) GetBand(ctx context.Context, event, bandID uint32) (Band, error) {
	return doJSON[Band](ctx, c, Request{Path: "/v1/bands/" + strconv.FormatUint(uint64(bandID), 10), Query: newEventQuery(event)})
}

// GetBands reads up to [MaxBandQuerySize] bands. It returns those that have reported in event, in any order.
func (c *Client) GetBands(ctx context.Context, event uint32, bandIDs []uint32) ([]Band, error) {
	list, err := doJSON[BandList](ctx, c, Request{Method: http.MethodPost, Path: "/v1/bands/query", Query: newEventQuery(event), Body: BandQuery{bandIDs}})
	return list.Bands, err
}

// ExportBands returns the bands of event as CSV: those of the named sections, or all if sections is empty.
func (c *Client) ExportBands(ctx context.Context, event uint32, sections []string) ([]byte, error) {
	query := newEventQuery(event)
	if len(sections) > 0 {
		query["section"] = sections
	}
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/bands.csv", Query: query, IsBulk: true})
}
