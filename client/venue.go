package client

import (
	"context"
	"net/http"
)

// RadioModel describes the gateways' radios, for the transmit plan.
type RadioModel struct {
	RangeM       float64 `json:"range_m"`
	Loss         float64 `json:"loss"`
	DownlinkKbps int     `json:"downlink_kbps"`
	// GroupSize is the number of tiles that share parity packets, 1 to 4. 0 selects the default.
	GroupSize int `json:"group_size,omitempty"`
}

// ImportOptions says how to read the CSV files. The zero value reads metres.
type ImportOptions struct {
	Encoding        string      `json:"encoding,omitempty" doc:"Character encoding of a file without a byte-order mark. Default: utf-8"`
	DecimalMark     string      `json:"decimal_mark,omitempty" doc:"A point or a comma. Default: inferred from the values"`
	Unit            string      `json:"unit,omitempty" doc:"m, cm, mm, ft or in. Default: the unit in the header, else m"`
	FlipX           bool        `json:"flip_x,omitempty" doc:"Negate x, before the rotation"`
	FlipY           bool        `json:"flip_y,omitempty" doc:"Negate y, before the rotation"`
	RotationDegrees float64     `json:"rotation_degrees,omitempty" doc:"Counterclockwise rotation about the origin"`
	Stage           *[2]float64 `json:"stage,omitempty" doc:"x and y of the stage, in the seat file's coordinates. Default: the centre"`
}

// VenueRequest replaces the venue. It has either both CSV files, as text or as bytes, or Encoded.
type VenueRequest struct {
	SeatsCSV     string        `json:"seats_csv,omitempty" doc:"Columns section,row,seat,x,y and optionally z and band_id"`
	GatewaysCSV  string        `json:"gateways_csv,omitempty" doc:"Columns gateway_id,x,y and optionally z"`
	SeatsFile    []byte        `json:"seats_file,omitempty" doc:"The seat file in any encoding, instead of seats_csv"`
	GatewaysFile []byte        `json:"gateways_file,omitempty" doc:"The gateway file in any encoding, instead of gateways_csv"`
	Import       ImportOptions `json:"import,omitzero" required:"false"`
	Encoded      []byte        `json:"encoded,omitempty" doc:"The binary form that GET /v1/venue/encoded returns"`
	Radio        RadioModel    `json:"radio,omitzero" required:"false" doc:"Default: 100 m, 5% loss, 4,000 kbit/s"`
}

// Gateway is the position of a gateway, in metres.
type Gateway struct {
	ID string  `json:"id"`
	X  float64 `json:"x"`
	Y  float64 `json:"y"`
}

// Venue summarises the cluster's venue.
type Venue struct {
	Version      uint32     `json:"version" doc:"Rises with each change"`
	Hash         string     `json:"hash" doc:"SHA-256 of the binary form"`
	SeatCount    int        `json:"seat_count"`
	GatewayCount int        `json:"gateway_count"`
	Gateways     []Gateway  `json:"gateways" doc:"Entry N is the node gateway/N"`
	Sections     []string   `json:"sections"`
	BoundsM      [4]float64 `json:"bounds_m" doc:"min_x, min_y, max_x, max_y"`
	Radio        RadioModel `json:"radio"`
}

// PutVenue replaces the venue. It returns once the venue is durable on a majority of the hubs.
func (c *Client) PutVenue(ctx context.Context, request VenueRequest) (Venue, error) {
	return doJSON[Venue](ctx, c, Request{Method: http.MethodPut, Path: "/v1/venue", Body: request, IsBulk: true})
}

// GetVenue reads the venue's summary.
func (c *Client) GetVenue(ctx context.Context) (Venue, error) {
	return doJSON[Venue](ctx, c, Request{Path: "/v1/venue"})
}

// GetEncodedVenue reads the venue in the form of [VenueRequest.Encoded].
func (c *Client) GetEncodedVenue(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/venue/encoded", IsBulk: true})
}
