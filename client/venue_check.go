package client

import (
	"context"
	"net/http"
)

// VenueReport summarises a valid venue, with what may be wrong in the room.
type VenueReport struct {
	SeatCount          int            `json:"seat_count"`
	SectionCount       int            `json:"section_count"`
	BoundsM            [4]float64     `json:"bounds_m"`
	UnboundCount       int            `json:"unbound_seat_count"` // Seats to which the file gives no band.
	DuplicatePositions VenueFinding   `json:"duplicate_positions"`
	Coverage           *VenueCoverage `json:"coverage,omitempty"`
}

// VenueFinding is a number of seats with the first few of them.
type VenueFinding struct {
	SeatCount int `json:"seat_count"`
	Examples  []struct {
		Section string `json:"section"`
		Row     string `json:"row"`
		Seat    string `json:"seat"`
	} `json:"examples"`
}

// VenueCoverage predicts how well the gateways reach the seats.
type VenueCoverage struct {
	GatewayCount        int          `json:"gateway_count"`
	CoveredShare        float64      `json:"covered_share"` // Of the seats, those that at least two gateways cover.
	MinGatewaysPerSeat  int          `json:"min_gateways_per_seat"`
	MeanGatewaysPerSeat float64      `json:"mean_gateways_per_seat"`
	Uncovered           VenueFinding `json:"uncovered"`
	SingleGateway       VenueFinding `json:"single_gateway"`
	NearestSeatCounts   []int        `json:"nearest_seat_counts"`
}

// CheckVenue validates a venue and predicts its coverage, without importing it.
func (c *Client) CheckVenue(ctx context.Context, request VenueRequest) (VenueReport, error) {
	return doJSON[VenueReport](ctx, c, Request{Method: http.MethodPost, Path: "/v1/venue/check", Body: request, IsBulk: true})
}

// GetVenueReport predicts the coverage of the cluster's venue.
func (c *Client) GetVenueReport(ctx context.Context) (VenueReport, error) {
	return doJSON[VenueReport](ctx, c, Request{Path: "/v1/venue/check", IsBulk: true})
}
