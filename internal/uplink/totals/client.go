package totals

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// Types that hubs exchange with the shards.
type (
	// Band is the result of one band in one event.
	Band = dedup.Band
	// Bindings assigns bands to sections.
	Bindings = dedup.Bindings
	// Binding is the section of one band.
	Binding = dedup.Binding
)

const (
	// UnboundSection is the section under which a band without a seat counts.
	UnboundSection = dedup.UnboundSection
	// MaxLeaderboardSize is the largest leaderboard that the API offers.
	MaxLeaderboardSize = 10_000
	// Queries of more than maxSmallQuerySize bands run maxLargeQueryCount at a time, so that clients that repeat them through an
	// outage cannot overload the shards as they return. Small ones must not wait for a query that needs an unavailable shard.
	maxSmallQuerySize  = 64
	maxLargeQueryCount = 4
)

var (
	// ErrUnavailable means that a shard gave no answer in time, for example because it has no quorum.
	ErrUnavailable = errors.New("totals are unavailable")
	// ErrStaleBase means that [Client.SetBindings] needs all bindings, not only the changes.
	ErrStaleBase = dedup.ErrStaleBase
)

// Totals are the sums of one event over all shards.
type Totals struct {
	Event uint32 `json:"event"`
	dedup.Counts
	// Sections lists the venue's sections, and any other in which something was counted.
	Sections []SectionTotals `json:"sections"`
}

// SectionTotals are the sums of one section.
type SectionTotals struct {
	Section string `json:"section"`
	Shakes  uint64 `json:"shakes"`
	Reports uint64 `json:"reports"`
}

type leaderboardKey struct {
	event uint32
	limit int
}

// Client is a hub's access to the shards. It is safe for concurrent use.
// In every method, event 0 means the view's event.
type Client struct {
	getView func() *control.View
	call    func(ctx context.Context, aggregator config.Name, isBulk bool, requests []shardRequest) ([]shardReply, error)

	totalsReads      *ReadSharer[uint32, Totals]
	leaderboardReads *ReadSharer[leaderboardKey, []Band]
	contestReads     *ReadSharer[contestKey, ContestResult]
	largeQueries     *semaphore.Weighted

	mutex  sync.Mutex
	routes map[int]shardRoute
	// shardEvents has the newest event that each shard has named.
	shardEvents map[int]uint32
}

// NewClient returns a client of the shards that getView lists.
func NewClient(endpoint *transport.Endpoint, getView func() *control.View) *Client {
	c := &Client{getView: getView, routes: map[int]shardRoute{}, shardEvents: map[int]uint32{}, largeQueries: semaphore.NewWeighted(maxLargeQueryCount)}
	streams := &streamSet{endpoint: endpoint, streams: map[streamKey]*stream{}}
	c.call = func(ctx context.Context, aggregator config.Name, isBulk bool, requests []shardRequest) ([]shardReply, error) {
		member, exists := getView().GetMember(aggregator)
		if !exists {
			return nil, fmt.Errorf("%s is not a member of the cluster", aggregator)
		}
		return streams.call(ctx, streamKey{member, isBulk}, requests)
	}
	c.totalsReads, c.leaderboardReads, c.contestReads = NewReadSharer(c.fetchTotals), NewReadSharer(c.fetchLeaderboard), NewReadSharer(c.fetchContest)
	return c
}

func (c *Client) resolveEvent(event uint32) uint32 {
	if event != 0 {
		return event
	}
	return cmp.Or(c.getView().Event, dedup.FirstEvent)
}

// addressAllShards returns a copy of request for each shard.
func (c *Client) addressAllShards(request shardRequest) []shardRequest {
	requests := slices.Repeat([]shardRequest{request}, len(c.getView().Shards))
	for shard := range requests {
		requests[shard].Shard = shard
	}
	return requests
}

// ReadTotals returns an event's totals. Concurrent callers share the result and must not modify it.
func (c *Client) ReadTotals(ctx context.Context, event uint32) (Totals, error) {
	return c.totalsReads.Read(ctx, c.resolveEvent(event))
}

func (c *Client) fetchTotals(ctx context.Context, event uint32) (Totals, error) {
	replies, err := c.callShards(ctx, readSchedule, c.addressAllShards(shardRequest{Operation: operationSummary, Event: event}))
	if err != nil {
		return Totals{}, err
	}
	totals := Totals{Event: event, Sections: []SectionTotals{}}
	for _, reply := range replies {
		totals.Add(reply.Summary.Counts)
	}
	sections, err := sumSections(replies, func(reply shardReply) []dedup.SectionCounts { return reply.Summary.Sections }, (*dedup.SectionCounts).Add)
	for _, section := range sections {
		totals.Sections = append(totals.Sections, SectionTotals{section.name, section.counts.Shakes, section.counts.Reports})
	}
	return totals, err
}

// ReadLeaderboard returns up to limit bands that have shaken, by descending shakes and then ascending ID.
// Concurrent callers share the result and must not modify it.
func (c *Client) ReadLeaderboard(ctx context.Context, event uint32, limit int) ([]Band, error) {
	if limit < 1 {
		return nil, fmt.Errorf("leaderboard limit is %d, expected 1 or more", limit)
	}
	return c.leaderboardReads.Read(ctx, leaderboardKey{c.resolveEvent(event), limit})
}

func (c *Client) fetchLeaderboard(ctx context.Context, key leaderboardKey) ([]Band, error) {
	bands, err := c.fetchBands(ctx, readSchedule, c.addressAllShards(shardRequest{Operation: operationLeaderboard, Event: key.event, Limit: key.limit}))
	return selectLeaders(bands, key.limit), err
}

// ReadBands returns those of bandIDs that have reported, once each and in no particular order. It needs only their shards.
func (c *Client) ReadBands(ctx context.Context, event uint32, bandIDs []uint32) ([]Band, error) {
	return c.fetchListedBands(ctx, shardRequest{Operation: operationBands, Event: c.resolveEvent(event)}, bandIDs)
}

func (c *Client) fetchListedBands(ctx context.Context, request shardRequest, bandIDs []uint32) ([]Band, error) {
	if len(bandIDs) > maxSmallQuerySize {
		if err := c.largeQueries.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("%w: %d other queries of over %d bands are running: %w", ErrUnavailable, maxLargeQueryCount, maxSmallQuerySize, err)
		}
		defer c.largeQueries.Release(1)
	}
	requests := c.addressAllShards(request)
	for _, bandID := range slices.Compact(slices.Sorted(slices.Values(bandIDs))) {
		request := &requests[dedup.GetShard(bandID, len(requests))]
		request.BandIDs = append(request.BandIDs, bandID)
	}
	return c.fetchBands(ctx, readSchedule, slices.DeleteFunc(requests, func(request shardRequest) bool { return request.BandIDs == nil }))
}

// ExportBands calls handle with the bands of each shard in turn, each as of one instant. It returns only bands
// that have reported and, unless sectionNames is empty, only those that are now in one of the named sections.
func (c *Client) ExportBands(ctx context.Context, event uint32, sectionNames []string, handle func([]Band) error) error {
	for _, request := range c.addressAllShards(shardRequest{Operation: operationExport, Event: c.resolveEvent(event), SectionNames: sectionNames}) {
		bands, err := c.fetchBands(ctx, bulkSchedule, []shardRequest{request})
		if err == nil {
			err = handle(bands)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) fetchBands(ctx context.Context, timing schedule, requests []shardRequest) ([]Band, error) {
	replies, err := c.callShards(ctx, timing, requests)
	if err != nil {
		return nil, err
	}
	return decodeBands(replies)
}

// SetBindings returns nil once every shard has applied bindings or a later version. It may be repeated after any error.
func (c *Client) SetBindings(ctx context.Context, bindings Bindings) error {
	if err := bindings.Validate(); err != nil {
		return err
	}
	requests := c.addressAllShards(shardRequest{Operation: operationCommand})
	for shard := range requests {
		requests[shard].Command = &dedup.Command{Bindings: &Bindings{Version: bindings.Version, BaseVersion: bindings.BaseVersion, Sections: bindings.Sections}}
	}
	for _, entry := range bindings.Entries {
		part := requests[dedup.GetShard(entry.BandID, len(requests))].Command.Bindings
		part.Entries = append(part.Entries, entry)
	}
	replies, err := c.callShards(ctx, bulkSchedule, requests)
	for _, reply := range replies {
		if reply.IsStaleBase {
			return ErrStaleBase
		}
	}
	return err
}
