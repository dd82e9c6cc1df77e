package crowd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
)

const (
	picturePath   = "/picture"
	bytesPerColor = 3
)

// servePicture serves the region's picture until ctx ends. The address must be on loopback, as it has no authentication.
func (p *process) servePicture(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+picturePath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(p.simulation.getPicture()) // The client reports a failed transfer.
	})
	server := &http.Server{Addr: p.placement.APIAddress, Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve picture: %w", err)
	}
	return nil
}

// getPicture returns the RGB colour of each band, by index.
func (s *simulation) getPicture() []byte {
	picture := make([]byte, 0, bytesPerColor*len(s.population.seats))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.population.devices {
		red, green, blue := s.population.getColor(index).RGB()
		picture = append(picture, red, green, blue)
	}
	return picture
}

// ReadPicture returns what the bands of all crowds on this machine show: three bytes (RGB) for each seat,
// in the venue's order. A seat without a band is black.
func ReadPicture(ctx context.Context, w *world.World) ([]byte, error) {
	v, tiling, err := w.LoadVenue()
	if err != nil {
		return nil, err
	}
	picture := make([]byte, bytesPerColor*len(v.Seats))
	group, ctx := errgroup.WithContext(ctx)
	for _, crowd := range w.Crowds {
		group.Go(func() error {
			if err := readRegionPicture(ctx, crowd.APIAddress, listBandSeats(v, tiling.Tiles[crowd.FirstTile:crowd.EndTile]...), picture); err != nil {
				return fmt.Errorf("read picture of %s: %w", crowd.Name, err)
			}
			return nil
		})
	}
	return picture, group.Wait()
}

// listBandSeats returns the seats of tiles that have a band. The position of a seat in the result for
// a whole region is its band's index.
func listBandSeats(v *venue.Venue, tiles ...[]int32) []int32 {
	var seats []int32
	for _, tile := range tiles {
		for _, seat := range tile {
			if v.Seats[seat].BandID != 0 {
				seats = append(seats, seat)
			}
		}
	}
	return seats
}

func readRegionPicture(ctx context.Context, address string, seats []int32, picture []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+picturePath, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	colors, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK || len(colors) != bytesPerColor*len(seats) {
		return fmt.Errorf("reply has status %d and %d bytes, expected 200 and %d", response.StatusCode, len(colors), bytesPerColor*len(seats))
	}
	for index, seat := range seats {
		copy(picture[bytesPerColor*int(seat):], colors[bytesPerColor*index:][:bytesPerColor])
	}
	return nil
}
