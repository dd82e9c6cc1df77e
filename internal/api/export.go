package api

import (
	"context"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/internal/uplink/totals"
)

var bandColumns = []string{"band_id", "section", "row", "seat", "shakes", "reports", "worn", "battery_percent", "boot_count", "sequence"}

type exportInput struct {
	EventQuery
	Sections []string `query:"section,explode" doc:"Export only this section. May be repeated"`
}

func (o totalsOperations) addExportOperation() {
	Register(o.Server, Operation{
		Route: "GET /v1/bands.csv", ID: "exportBands", Summary: "Export every band that has reported", ContentType: csvType, Class: ClassBulk,
	}, func(ctx context.Context, input *exportInput) (*huma.StreamResponse, error) {
		event, bindings, err := o.prepareBandRead(ctx, input.Event)
		if err != nil {
			return nil, err
		}
		return o.newCSVResponse(bandColumns, func(writeRow func(...string) error) error {
			return o.reader.ExportBands(ctx, event, input.Sections, func(bands []totals.Band) error {
				for _, band := range bands {
					b := describeBand(band, bindings)
					err := writeRow(formatNumber(b.BandID), b.Section, b.Row, b.Seat, formatNumber(b.Shakes), formatNumber(b.Reports),
						strconv.FormatBool(b.IsWorn), formatNumber(b.BatteryPercent), formatNumber(b.BootCount), formatNumber(b.Sequence))
					if err != nil {
						return err
					}
				}
				return nil
			})
		}), nil
	})
}
