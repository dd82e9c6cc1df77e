package api

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/serinth-live/serinth/internal/venue"
)

const maxStride = 64

// Sampled is the input of an operation with a value for each seat.
type Sampled struct {
	Stride int `query:"stride" default:"1" minimum:"1" maximum:"64" doc:"Return only seats 0, stride, 2 x stride and so on"`
}

func countSamples(seatCount, stride int) int { return (seatCount + stride - 1) / stride }

// AddPositionOperations adds each seat's coordinates and section, with which a client can draw a frame or a map.
func (s *Server) AddPositionOperations() {
	addOperation := func(operation Operation, appendSeat func([]byte, *venue.Seat) []byte) {
		operation.ContentType = binaryType
		Register(s, operation, func(ctx context.Context, input *Sampled) (*RawResponse, error) {
			loaded, err := s.machine.WaitForVenue(ctx)
			if err != nil {
				return nil, err
			}
			var data []byte
			for index := 0; index < len(loaded.Venue.Seats); index += input.Stride {
				data = appendSeat(data, &loaded.Venue.Seats[index])
			}
			return &RawResponse{binaryType, data}, nil
		})
	}
	addOperation(Operation{
		Route: "GET /v1/venue/positions", ID: "getSeatPositions", Summary: "Read x and y of each seat in metres, as little-endian 32-bit floats",
	}, func(data []byte, seat *venue.Seat) []byte {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(venue.ToMeters(seat.X))))
		return binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(venue.ToMeters(seat.Y))))
	})
	addOperation(Operation{
		Route: "GET /v1/venue/sections", ID: "getSeatSections", Summary: "Read each seat's index into the venue's sections, as a little-endian 16-bit integer",
	}, func(data []byte, seat *venue.Seat) []byte {
		return binary.LittleEndian.AppendUint16(data, uint16(seat.Section))
	})
}
