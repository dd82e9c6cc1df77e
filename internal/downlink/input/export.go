package input

import (
	"strconv"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/venue"
)

// PatchColumns are the columns of [WritePatch]. Channels count from 1; DDP has no universes.
var PatchColumns = []string{"input", "protocol", "universe", "channel", "function", "pixel", "section", "row", "seat", "x", "y"}

// WritePatch writes a row for each control channel, and for each seat or section that an input's pixels reach.
func WritePatch(settings client.InputSettings, v *venue.Venue, renderer *render.Renderer, writeRow func(cells ...string) error) error {
	for index, input := range settings.Inputs {
		p, err := newPatch(input, v)
		if err == nil {
			err = p.writeRows(v, renderer, func(cells ...string) error {
				row := make([]string, len(PatchColumns))
				row[0], row[1] = strconv.Itoa(index), p.Protocol
				copy(row[2:], cells)
				return writeRow(row...)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeRows writes the columns from "universe" on.
func (p *patch) writeRows(v *venue.Venue, renderer *render.Renderer, writeRow func(cells ...string) error) (err error) {
	for offset := 0; p.ControlUniverse != nil && offset < fixtureChannelCount && err == nil; offset++ {
		err = writeRow(strconv.Itoa(*p.ControlUniverse), strconv.Itoa(p.ControlAddress+offset), fixtureChannelNames[offset])
	}
	writePixel := func(pixel int, cells ...string) error {
		universe, offset := "", bytesPerPixel*pixel
		if p.isDMX() {
			universe, offset = strconv.Itoa(p.firstUniverse+offset/p.ChannelsPerUniverse), offset%p.ChannelsPerUniverse
		}
		return writeRow(append([]string{universe, strconv.Itoa(offset + 1), "rgb", strconv.Itoa(pixel)}, cells...)...)
	}
	switch p.Patch {
	case patchSections:
		for section := 0; section < len(v.Sections) && err == nil; section++ {
			err = writePixel(section, v.Sections[section])
		}
	case patchSeats, patchRaster:
		pixels := p.newSeatMap(v, renderer)
		for index := 0; index < len(v.Seats) && err == nil; index++ {
			seat, pixel := &v.Seats[index], index
			if pixels != nil {
				pixel = int(pixels[index])
			}
			if pixel >= 0 {
				err = writePixel(pixel, v.Sections[seat.Section], seat.Row, seat.Seat, formatMetres(seat.X), formatMetres(seat.Y))
			}
		}
	}
	return err
}

func formatMetres(millimetres int32) string {
	return strconv.FormatFloat(float64(millimetres)/1000, 'f', -1, 64)
}
