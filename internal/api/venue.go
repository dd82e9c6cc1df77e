package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

const (
	binaryType       = "application/octet-stream"
	maxVenueBodySize = 192 << 20
)

func (s *Server) addVenueOperations() {
	Register(s, Operation{
		Route: "PUT /v1/venue", ID: "putVenue", Summary: "Replace the seats and gateways", Class: ClassBulk, MaxBodySize: maxVenueBodySize, HasFileBody: true,
	}, s.putVenue)

	Register(s, Operation{Route: "GET /v1/venue", ID: "getVenue", Summary: "Read the venue's summary"},
		func(ctx context.Context, _ *struct{}) (*Response[client.Venue], error) {
			loaded, err := s.machine.WaitForVenue(ctx)
			if err != nil {
				return nil, err
			}
			return NewResponse(describeVenue(loaded.VenueState, loaded.Venue)), nil
		})

	Register(s, Operation{
		Route: "GET /v1/venue/encoded", ID: "getEncodedVenue", Summary: "Read the venue in its binary form", ContentType: binaryType, Class: ClassBulk,
	}, func(ctx context.Context, _ *struct{}) (*RawResponse, error) {
		state := s.machine.Venue.Get()
		if state.Version == 0 {
			return nil, control.ErrNoVenue
		}
		data, err := s.machine.Blobs.Get(ctx, state.Hash)
		return &RawResponse{binaryType, data}, err
	})
}

type putVenueInput struct {
	Idempotent
	Body client.VenueRequest
}

func (s *Server) putVenue(ctx context.Context, input *putVenueInput) (*Response[client.Venue], error) {
	v, err := parseVenue(input.Body)
	if err != nil {
		return nil, huma.Error422UnprocessableEntity(err.Error())
	}
	state, err := s.machine.SetVenue(ctx, input.IdempotencyKey, v, cmp.Or(venue.RadioModel(input.Body.Radio), venue.DefaultRadioModel))
	if err == nil && state.Version > 1 && s.machine.ShardBindings.Get().SyncedIndex != 0 { // Bands may be reporting.
		err = s.waitForShards(ctx)
	}
	if err != nil {
		return nil, err
	}
	return NewResponse(describeVenue(state, v)), nil
}

func parseVenue(request client.VenueRequest) (*venue.Venue, error) {
	seats, seatsName := selectFile("seats", request.SeatsCSV, request.SeatsFile)
	gateways, gatewaysName := selectFile("gateways", request.GatewaysCSV, request.GatewaysFile)
	switch {
	case request.Encoded != nil && seats == nil && gateways == nil:
		v, err := venue.Decode(request.Encoded)
		if err != nil {
			return nil, fmt.Errorf("encoded: %w", err)
		}
		return v, nil
	case request.SeatsCSV != "" && request.SeatsFile != nil, request.GatewaysCSV != "" && request.GatewaysFile != nil:
		return nil, errors.New("a file is given both as text and as bytes")
	case request.Encoded == nil && seats != nil && gateways != nil:
		v, err := venue.ParseSeats(seatsName, seats, venue.ImportOptions(request.Import))
		if err != nil {
			return nil, err
		}
		v.Gateways, err = venue.ParseGateways(gatewaysName, gateways, venue.ImportOptions(request.Import))
		return v, err
	default:
		return nil, errors.New("expected either the seats and the gateways (seats_csv and gateways_csv, or seats_file and gateways_file), or encoded")
	}
}

// selectFile returns the form in which the request has a file, or nil, and the name of that field.
func selectFile(prefix, text string, data []byte) (io.Reader, string) {
	if text != "" {
		return strings.NewReader(text), prefix + "_csv"
	} else if data != nil {
		return bytes.NewReader(data), prefix + "_file"
	}
	return nil, ""
}

func describeVenue(state control.VenueState, v *venue.Venue) client.Venue {
	gateways := make([]client.Gateway, len(v.Gateways))
	for index, gateway := range v.Gateways {
		gateways[index] = client.Gateway{ID: gateway.ID, X: venue.ToMeters(gateway.X), Y: venue.ToMeters(gateway.Y)}
	}
	return client.Venue{
		Version:      state.Version,
		Hash:         state.Hash.String(),
		SeatCount:    len(v.Seats),
		GatewayCount: len(v.Gateways),
		Gateways:     gateways,
		Sections:     v.Sections,
		BoundsM:      v.GetBounds().GetMeters(),
		Radio:        client.RadioModel(state.Radio),
	}
}
