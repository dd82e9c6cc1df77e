package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// LatestContest selects the current event's last contest, wherever a method takes a contest's ID.
const LatestContest = 0

// ContestRequest opens a contest.
type ContestRequest struct {
	Name            string  `json:"name,omitempty" maxLength:"80"`
	DurationSeconds float64 `json:"duration_s,omitempty" minimum:"1" maximum:"86400" doc:"Default: until it is closed"`
}

// Contest is a window of time in which shakes are scored.
type Contest struct {
	ID               uint32  `json:"id"`
	Event            uint32  `json:"event"`
	Name             string  `json:"name"`
	State            string  `json:"state" enum:"scheduled,open,settling,final" doc:"While settling, bands still report the window's last shakes"`
	StartFrame       uint32  `json:"start_frame"`
	EndFrame         uint32  `json:"end_frame,omitempty" doc:"The first frame after the window. Absent until it is decided"`
	RemainingSeconds float64 `json:"remaining_s,omitempty" doc:"Time until end_frame"`
}

// ContestList holds the contests of one event, oldest first.
type ContestList struct {
	Event    uint32    `json:"event"`
	Contests []Contest `json:"contests"`
}

// ContestScores are the sums of a contest, or of one section in it.
type ContestScores struct {
	Shakes         uint64  `json:"shakes"`
	ExcludedShakes uint64  `json:"excluded_shakes" doc:"From bands that were not worn, or at an impossible rate"`
	Participants   uint64  `json:"participants" doc:"Bands that were worn during the window"`
	ShakesPerHead  float64 `json:"shakes_per_head" doc:"Shakes for each participant"`
}

// ContestSection is the standing of one section.
type ContestSection struct {
	Section string `json:"section"`
	ContestScores
}

// ContestStanding is a contest with its best seats and all its sections, each by descending shakes.
type ContestStanding struct {
	Contest
	ContestScores
	Entries  []LeaderboardEntry `json:"entries"`
	Sections []ContestSection   `json:"sections"`
}

func getContestPath(id uint32) string {
	if id == LatestContest {
		return "/v1/contests/latest"
	}
	return "/v1/contests/" + strconv.FormatUint(uint64(id), 10)
}

// OpenContest opens a contest in the current event. An empty idempotencyKey is replaced with a random one.
func (c *Client) OpenContest(ctx context.Context, idempotencyKey string, request ContestRequest) (Contest, error) {
	return doJSON[Contest](ctx, c, Request{Method: http.MethodPost, Path: "/v1/contests", Body: request, IdempotencyKey: idempotencyKey})
}

// CloseContest ends a contest's window. It leaves one that has ended unchanged.
func (c *Client) CloseContest(ctx context.Context, id uint32) (Contest, error) {
	return doJSON[Contest](ctx, c, Request{Method: http.MethodPost, Path: getContestPath(id) + "/close"})
}

// ListContests reads the contests of event.
func (c *Client) ListContests(ctx context.Context, event uint32) (ContestList, error) {
	return doJSON[ContestList](ctx, c, Request{Path: "/v1/contests", Query: newEventQuery(event)})
}

// GetContest reads a contest with its best limit seats, linearizably.
func (c *Client) GetContest(ctx context.Context, id uint32, limit int) (ContestStanding, error) {
	return doJSON[ContestStanding](ctx, c, Request{Path: getContestPath(id), Query: url.Values{"limit": {strconv.Itoa(limit)}}})
}

// ExportContestSeats returns every band that has scored as CSV, best first.
func (c *Client) ExportContestSeats(ctx context.Context, id uint32) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: getContestPath(id) + "/seats.csv", IsBulk: true})
}

// ExportContestSections returns a contest's sections as CSV, best first.
func (c *Client) ExportContestSections(ctx context.Context, id uint32) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: getContestPath(id) + "/sections.csv"})
}
