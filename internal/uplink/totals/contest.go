package totals

import (
	"context"
	"fmt"
	"math"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// Contest is a window of venue time in which shakes are scored.
type Contest = dedup.Contest

// AllLeaders is the limit with which [Client.ReadContest] returns every band that has scored.
const AllLeaders = math.MaxInt32

// ContestResult is the standing of one contest over all shards.
type ContestResult struct {
	dedup.ContestCounts
	// Leaders has the best band first. Their shakes are their scores in the contest.
	Leaders []Band
	// Sections is in the order of [Totals.Sections].
	Sections []ContestSection
}

// ContestSection is the standing of one section.
type ContestSection struct {
	Section string
	dedup.ContestCounts
}

type contestKey struct {
	event, contestID uint32
	limit            int
}

// SetContest returns nil once every shard has the contest and its end. It may be repeated after any error.
func (c *Client) SetContest(ctx context.Context, contest Contest) error {
	_, err := c.callShards(ctx, readSchedule, c.addressAllShards(shardRequest{Operation: operationCommand, Command: &dedup.Command{Contest: &contest}}))
	return err
}

// ReadContest returns a contest's sums and its best limit bands. A contest that the shards do not know has no shakes.
// Concurrent callers share the result and must not modify it.
func (c *Client) ReadContest(ctx context.Context, event, contestID uint32, limit int) (ContestResult, error) {
	if limit < 0 {
		return ContestResult{}, fmt.Errorf("contest limit is %d, expected 0 or more", limit)
	}
	return c.contestReads.Read(ctx, contestKey{c.resolveEvent(event), contestID, limit})
}

// ReadContestBands is [Client.ReadBands] with each band's score in a contest as its shakes.
func (c *Client) ReadContestBands(ctx context.Context, event, contestID uint32, bandIDs []uint32) ([]Band, error) {
	return c.fetchListedBands(ctx, shardRequest{Operation: operationBands, Event: c.resolveEvent(event), ContestID: contestID}, bandIDs)
}

func (c *Client) fetchContest(ctx context.Context, key contestKey) (result ContestResult, err error) {
	timing := readSchedule
	if key.limit > MaxLeaderboardSize {
		timing = bulkSchedule
	}
	replies, err := c.callShards(ctx, timing, c.addressAllShards(shardRequest{Operation: operationContest, Event: key.event, ContestID: key.contestID, Limit: key.limit}))
	if err != nil {
		return result, err
	}
	sections, err := sumSections(replies, func(reply shardReply) []dedup.ContestCounts { return reply.ContestSections }, (*dedup.ContestCounts).Add)
	if err != nil {
		return result, err
	}
	for _, section := range sections {
		result.Add(section.counts)
		result.Sections = append(result.Sections, ContestSection{section.name, section.counts})
	}
	bands, err := decodeBands(replies)
	result.Leaders = selectLeaders(bands, key.limit)
	return result, err
}
