package client

import (
	"context"
	"net/http"
)

// Event is a period with totals of its own, such as a rehearsal or one night.
type Event struct {
	Number uint32 `json:"number"`
	Name   string `json:"name"`
}

// EventList holds every event so far, oldest first.
type EventList struct {
	Current Event   `json:"current" doc:"The event that is counting"`
	Events  []Event `json:"events"`
}

// EventRequest starts the next event.
type EventRequest struct {
	Name            string `json:"name,omitempty" maxLength:"80"`
	ExpectedCurrent uint32 `json:"expected_current,omitempty" doc:"Refuse with status 409 unless this event is the current one"`
}

// ListEvents reads the events, linearizably.
func (c *Client) ListEvents(ctx context.Context) (EventList, error) {
	return doJSON[EventList](ctx, c, Request{Path: "/v1/events"})
}

// StartEvent starts the next event, whose totals begin at zero. An empty idempotencyKey is replaced with a random one.
func (c *Client) StartEvent(ctx context.Context, idempotencyKey string, request EventRequest) (Event, error) {
	return doJSON[Event](ctx, c, Request{Method: http.MethodPost, Path: "/v1/events", Body: request, IdempotencyKey: idempotencyKey})
}

// ExportSections returns the section totals of event as CSV.
func (c *Client) ExportSections(ctx context.Context, event uint32) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/sections.csv", Query: newEventQuery(event)})
}
