package api

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
)

const (
	totalsStreamInterval      = 100 * time.Millisecond
	leaderboardStreamInterval = 250 * time.Millisecond
	maxStreamedEntryCount     = 100
)

type leaderboardStreamInput struct {
	Limit int `query:"limit" default:"10" minimum:"1" maximum:"100"`
}

func (o totalsOperations) addStreamOperations() {
	totals := o.newBroadcast(eventStreamType, totalsStreamInterval, func(ctx context.Context) (*streamRecord, error) {
		fresh, err := o.readTotals(ctx, client.CurrentEvent)
		stale := fresh
		stale.IsStale = true
		return newEventRecord(fresh, stale), err
	})
	Register(o.Server, Operation{
		Route: "GET /v1/totals/stream", ID: "streamTotals", Summary: "Stream the current event's totals", ContentType: eventStreamType, Class: ClassStream,
	}, func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) { return totals.openStream(ctx) })

	var leaderboardsByLimit [maxStreamedEntryCount + 1]*broadcast
	for limit := range leaderboardsByLimit {
		leaderboardsByLimit[limit] = o.newBroadcast(eventStreamType, leaderboardStreamInterval, func(ctx context.Context) (*streamRecord, error) {
			response, err := o.getLeaderboard(ctx, &leaderboardInput{Limit: limit})
			if err != nil {
				return nil, err
			}
			stale := response.Body
			stale.IsStale = true
			return newEventRecord(response.Body, stale), nil
		})
	}
	Register(o.Server, Operation{
		Route: "GET /v1/leaderboard/stream", ID: "streamLeaderboard", Summary: "Stream the current event's leaderboard", ContentType: eventStreamType, Class: ClassStream,
	}, func(ctx context.Context, input *leaderboardStreamInput) (*huma.StreamResponse, error) {
		return leaderboardsByLimit[input.Limit].openStream(ctx)
	})
}
