package api

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/seating"
	"github.com/serinth-live/serinth/radio"
)

const maxKeyRequestSize = 32 << 20

var (
	bindingColumns = []string{"band_id", "section", "row", "seat"}
	keyColumns     = []string{"band_id", "band_key", "broadcast_key", "layout_id", "tile", "offset", "address_version"}
)

func (s *Server) addBindingExportOperations() {
	Register(s, Operation{
		Route: "GET /v1/bindings.csv", ID: "exportBindings", Summary: "Export every seated band", ContentType: csvType, Class: ClassBulk,
	}, func(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
		table, err := s.cloneBindings(ctx)
		return s.newCSVResponse(bindingColumns, func(writeRow func(...string) error) error {
			for binding := range table.ListSeated() {
				location := table.GetVenue().GetLocation(binding.Seat)
				if err := writeRow(formatNumber(binding.BandID), location.Section, location.Row, location.Seat); err != nil {
					return err
				}
			}
			return nil
		}), err
	})

	// It is a POST so that the read-only token cannot read keys.
	Register(s, Operation{
		Route: "POST /v1/bindings/keys", ID: "exportBandKeys", Summary: "Export the secret keys and addresses to provision bands with",
		ContentType: csvType, Class: ClassBulk, MaxBodySize: maxKeyRequestSize,
	}, s.exportBandKeys)
}

func (s *Server) cloneBindings(ctx context.Context) (clone *seating.Table, err error) {
	if err = s.waitForBindings(ctx); err == nil {
		s.seating.ReadTable(func(table *seating.Table) { clone = table.Clone() })
	}
	return clone, err
}

func (s *Server) exportBandKeys(ctx context.Context, input *struct{ Body *client.KeyRequest }) (*huma.StreamResponse, error) {
	table, err := s.cloneBindings(ctx)
	if err != nil {
		return nil, err
	}
	bindings := table.ListSeated()
	if input.Body != nil && len(input.Body.BandIDs) > 0 {
		if slices.Contains(input.Body.BandIDs, 0) {
			return nil, huma.Error422UnprocessableEntity("band_ids contains 0, expected 1 to 4294967295")
		}
		selected := make([]seating.Binding, len(input.Body.BandIDs))
		for index, bandID := range input.Body.BandIDs {
			var isKnown bool
			if selected[index], isKnown = table.FindBinding(bandID); !isKnown {
				selected[index].Assignment = radio.Assignment{BandID: bandID, Address: radio.Address{Offset: radio.NoSeat}}
			}
		}
		bindings = slices.Values(selected)
	}
	secrets := s.env.Config.Secrets
	s.env.Logger.Warn("operator exports band keys")
	broadcastKey := hex.EncodeToString(secrets.BroadcastKey[:])
	return s.newCSVResponse(keyColumns, func(writeRow func(...string) error) error {
		for binding := range bindings {
			key, address := radio.DeriveBandKey(radio.Key(secrets.BandMasterKey), binding.BandID), binding.Address
			err := writeRow(formatNumber(binding.BandID), hex.EncodeToString(key[:]), broadcastKey,
				formatNumber(address.LayoutID), formatNumber(address.Tile), formatNumber(address.Offset), formatNumber(address.Version))
			if err != nil {
				return err
			}
		}
		return nil
	}), nil
}
