package api

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/serinth-live/serinth/internal/venue"
)

// AddPositionOperations adds the seat coordinates, with which a client can draw a frame.
func (s *Server) AddPositionOperations() {
	Register(s, Operation{
		Route: "GET /v1/venue/positions", ID: "getSeatPositions", ContentType: binaryType,
		Summary: "Read x and y of each seat in metres, as little-endian 32-bit floats",
	}, func(ctx context.Context, _ *struct{}) (*RawResponse, error) {
		loaded, err := s.machine.WaitForVenue(ctx)
		if err != nil {
			return nil, err
		}
		data := make([]byte, 0, 8*len(loaded.Venue.Seats))
		for _, seat := range loaded.Venue.Seats {
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(venue.ToMeters(seat.X))))
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(venue.ToMeters(seat.Y))))
		}
		return &RawResponse{binaryType, data}, nil
	})
}
