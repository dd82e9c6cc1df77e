package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/seating"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// TotalsReader reads the shards linearizably. [totals.Client] implements it.
type TotalsReader interface {
	ReadTotals(ctx context.Context, event uint32) (totals.Totals, error)
	ReadLeaderboard(ctx context.Context, event uint32, limit int) ([]totals.Band, error)
	ReadBands(ctx context.Context, event uint32, bandIDs []uint32) ([]totals.Band, error)
	ExportBands(ctx context.Context, event uint32, sections []string, visit func([]totals.Band) error) error
	GetShardEvent() uint32
	AdvanceEvent(ctx context.Context, event uint32) error
}

// EventQuery is embedded in the input of an operation that reads one event.
type EventQuery struct {
	Event uint32 `query:"event" doc:"Default: the current event"`
}

type leaderboardInput struct {
	EventQuery
	Limit int `query:"limit" default:"10" minimum:"1"`
}

type bandInput struct {
	EventQuery
	BandID uint32 `path:"id"`
}

type bandQueryInput struct {
	EventQuery
	Body client.BandQuery
}

type totalsOperations struct {
	*Server
	reader TotalsReader
}

// AddTotalsOperations adds the totals, the leaderboard and the bands.
func (s *Server) AddTotalsOperations(reader TotalsReader) {
	o := totalsOperations{s, reader}
	Register(s, Operation{Route: "GET /v1/totals", ID: "getTotals", Summary: "Read an event's totals, linearizably"},
		func(ctx context.Context, input *EventQuery) (*Response[client.Totals], error) {
			result, err := o.readTotals(ctx, input.Event)
			return NewResponse(result), err
		})
	Register(s, Operation{Route: "GET /v1/leaderboard", ID: "getLeaderboard", Summary: "Read the bands with the most shakes"}, o.getLeaderboard)
	Register(s, Operation{Route: "GET /v1/bands/{id}", ID: "getBand", Summary: "Read one band"}, o.getBand)
	Register(s, Operation{Route: "POST /v1/bands/query", ID: "queryBands", Summary: "Read many bands", IsReadOnly: true}, o.queryBands)
	o.addExportOperation()
	o.addStreamOperations()
}

func (o totalsOperations) readTotals(ctx context.Context, requestedEvent uint32) (client.Totals, error) {
	var sums totals.Totals
	event, err := o.readEventOfAllShards(ctx, requestedEvent, func(event uint32) (err error) {
		sums, err = o.reader.ReadTotals(ctx, event)
		return err
	})
	result := client.Totals{
		Event: event, Shakes: sums.Shakes, Reports: sums.Reports, Dropped: sums.Dropped, Refused: sums.Refused,
		BandsSeen: sums.BandsSeen, Worn: sums.Worn, LowBattery: sums.LowBattery,
		Sections: make([]client.SectionTotals, len(sums.Sections)),
	}
	for index, section := range sums.Sections {
		result.Sections[index] = client.SectionTotals{Section: section.Section, Shakes: section.Shakes, Reports: section.Reports}
	}
	return result, err
}

// waitForSeats returns once the bindings have the bands' seats.
func (s *Server) waitForSeats(ctx context.Context) error {
	if s.machine.Venue.Get().Version == 0 {
		return nil
	}
	return s.seating.WaitForTable(ctx)
}

// readBands returns the number of the requested event, and those of bandIDs that have reported in it.
func (o totalsOperations) readBands(ctx context.Context, requestedEvent uint32, bandIDs []uint32) (event uint32, bands []totals.Band, err error) {
	if err := o.waitForSeats(ctx); err != nil {
		return 0, nil, err
	}
	event, err = o.readEvent(ctx, requestedEvent, func(event uint32) (err error) {
		bands, err = o.reader.ReadBands(ctx, event, bandIDs)
		return err
	})
	return event, bands, err
}

func (o totalsOperations) getLeaderboard(ctx context.Context, input *leaderboardInput) (*Response[client.Leaderboard], error) {
	if input.Limit > totals.MaxLeaderboardSize {
		return nil, huma.Error422UnprocessableEntity(fmt.Sprintf("limit is %d, expected at most %d", input.Limit, totals.MaxLeaderboardSize))
	}
	if err := o.waitForSeats(ctx); err != nil {
		return nil, err
	}
	var bands []totals.Band
	event, err := o.readEventOfAllShards(ctx, input.Event, func(event uint32) (err error) {
		bands, err = o.reader.ReadLeaderboard(ctx, event, input.Limit)
		return err
	})
	return NewResponse(client.Leaderboard{Event: event, Entries: describeLeaders(bands, o.seating)}), err
}

func describeLeaders(bands []totals.Band, bindings *seating.Service) []client.LeaderboardEntry {
	entries := make([]client.LeaderboardEntry, len(bands))
	for index, band := range bands {
		described := describeBand(band, bindings)
		entries[index] = client.LeaderboardEntry{BandID: band.BandID, Section: band.Section, Row: described.Row, Seat: described.Seat, Shakes: band.Shakes}
	}
	return entries
}

func (o totalsOperations) getBand(ctx context.Context, input *bandInput) (*Response[client.Band], error) {
	event, bands, err := o.readBands(ctx, input.Event, []uint32{input.BandID})
	if err != nil {
		return nil, err
	} else if len(bands) > 0 {
		return NewResponse(describeBand(bands[0], o.seating)), nil
	}
	if seat, isSeated := o.seating.FindLocation(input.BandID); isSeated {
		return NewResponse(client.Band{BandID: input.BandID, Section: seat.Section, Row: seat.Row, Seat: seat.Seat}), nil
	}
	return nil, huma.Error404NotFound(fmt.Sprintf("band %d has no seat and has not reported in event %d", input.BandID, event))
}

func (o totalsOperations) queryBands(ctx context.Context, input *bandQueryInput) (*Response[client.BandList], error) {
	_, bands, err := o.readBands(ctx, input.Event, slices.Compact(slices.Sorted(slices.Values(input.Body.BandIDs))))
	list := client.BandList{Bands: make([]client.Band, len(bands))}
	for index, band := range bands {
		list.Bands[index] = describeBand(band, o.seating)
	}
	return NewResponse(list), err
}

// describeBand adds the band's row and seat, unless its seat is now in another section than the one that the shard names.
func describeBand(band totals.Band, bindings *seating.Service) client.Band {
	described := client.Band{
		BandID: band.BandID, Section: band.Section, Shakes: band.Shakes, Reports: band.Reports,
		IsWorn: band.IsWorn, BatteryPercent: band.BatteryPercent, BootCount: band.BootCount, Sequence: band.Sequence,
	}
	if seat, isSeated := bindings.FindLocation(band.BandID); isSeated && seat.Section == band.Section {
		described.Row, described.Seat = seat.Row, seat.Seat
	}
	return described
}
