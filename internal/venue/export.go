package venue

import (
	"encoding/csv"
	"io"
	"strconv"
)

// WriteSeats writes a seat file that ParseSeats reads back to the same seats. Labels are written unchanged.
func (v *Venue) WriteSeats(w io.Writer) error {
	writer := csv.NewWriter(w)
	_ = writer.Write([]string{"section", "row", "seat", "x", "y", "z", "band_id"}) // Error reports any failure below.
	for _, seat := range v.Seats {
		bandID := ""
		if seat.BandID != 0 {
			bandID = strconv.FormatUint(uint64(seat.BandID), 10)
		}
		_ = writer.Write([]string{v.Sections[seat.Section], seat.Row, seat.Seat, formatMeters(seat.X), formatMeters(seat.Y), formatMeters(seat.Z), bandID})
	}
	writer.Flush()
	return writer.Error()
}

// WriteGateways writes a gateway file that ParseGateways reads back to the same gateways.
func (v *Venue) WriteGateways(w io.Writer) error {
	records := [][]string{{"gateway_id", "x", "y", "z"}}
	for _, gateway := range v.Gateways {
		records = append(records, []string{gateway.ID, formatMeters(gateway.X), formatMeters(gateway.Y), formatMeters(gateway.Z)})
	}
	return csv.NewWriter(w).WriteAll(records)
}

func formatMeters(millimeters int32) string {
	return strconv.FormatFloat(ToMeters(millimeters), 'f', -1, 64)
}
