package input

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

// The values of client.Input.Protocol and client.Input.Patch.
const (
	protocolSACN   = "sacn"
	protocolArtNet = "artnet"
	protocolDDP    = "ddp"
	protocolOSC    = "osc"

	patchSeats    = "seats"
	patchSections = "sections"
	patchRaster   = "raster"
	patchNone     = "none"
)

const (
	bytesPerPixel = render.BytesPerSeat
	// maxRasterPixelCount equals 1,024 by 1,024 pixels, or 6,169 universes.
	maxRasterPixelCount = 1 << 20
	// wholePixelChannelCount is the most channels of a universe that hold whole pixels.
	wholePixelChannelCount = protocol.SlotCount / bytesPerPixel * bytesPerPixel
)

// patch is a valid input with its defaults filled in, for one venue. Its canvas is the pixels that a
// source sends, three bytes each, before they are mapped to seats.
type patch struct {
	client.Input
	address    netip.AddrPort
	sources    []netip.Prefix
	canvasSize int
	// The canvas takes universeCount universes from firstUniverse on.
	firstUniverse, universeCount int
}

func newPatch(input client.Input, v *venue.Venue) (*patch, error) {
	if err := cmp.Or(checkChoice("protocol", input.Protocol, protocolSACN, protocolArtNet, protocolDDP, protocolOSC), checkFieldsApply(input)); err != nil {
		return nil, err
	}
	p := &patch{Input: input}
	var addressErr, sourcesErr, feedbackErr error
	p.address, addressErr = parseAddress("listen", input.Listen)
	p.sources, sourcesErr = parseSources(input.Sources)
	if input.Feedback != "" {
		_, feedbackErr = parseAddress("feedback", input.Feedback)
	}
	if input.Interface != "" && addressErr == nil && !p.address.Addr().IsUnspecified() {
		addressErr = fmt.Errorf("listen is %v, but multicast on interface %.40q needs the address 0.0.0.0", p.address, input.Interface)
	}
	if err := errors.Join(addressErr, sourcesErr, feedbackErr, p.resolveCanvas(v)); err != nil || !p.isDMX() {
		return p, err
	}
	return p, p.resolveUniverses()
}

// checkFieldsApply refuses a field that would have no effect. Any protocol may state the default packing.
func checkFieldsApply(input client.Input) error {
	isDMX := input.Protocol == protocolSACN || input.Protocol == protocolArtNet
	for _, field := range []struct {
		names            string
		isSet, isAllowed bool
		requirement      string
	}{
		{"interface", input.Interface != "", input.Protocol == protocolSACN, "protocol sacn"},
		{"patch", input.Patch != "", input.Protocol != protocolOSC, "a pixel protocol"},
		{"first_universe or control_universe", input.FirstUniverse != nil || input.ControlUniverse != nil, isDMX, "protocol sacn or artnet"},
		{"channels_per_universe", input.ChannelsPerUniverse != 0 && input.ChannelsPerUniverse != wholePixelChannelCount, isDMX, "protocol sacn or artnet"},
		{"width, height, mapping or fit", input.Width != 0 || input.Height != 0 || input.Mapping != "" || input.Fit != "", input.Patch == patchRaster, "patch raster"},
		{"control_address", input.ControlAddress != 0, input.ControlUniverse != nil, "control_universe"},
		{"timecode", input.ChasesTimecode, input.Protocol == protocolArtNet, "protocol artnet"},
		{"feedback", input.Feedback != "", input.Protocol == protocolOSC, "protocol osc"},
	} {
		if field.isSet && !field.isAllowed {
			return fmt.Errorf("%s requires %s", field.names, field.requirement)
		}
	}
	return nil
}

func (p *patch) isDMX() bool { return p.Protocol == protocolSACN || p.Protocol == protocolArtNet }

func (p *patch) resolveCanvas(v *venue.Venue) error {
	if p.Patch = cmp.Or(p.Patch, patchSeats); p.Protocol == protocolOSC {
		p.Patch = patchNone
	}
	switch p.Patch {
	case patchSeats:
		p.canvasSize = bytesPerPixel * len(v.Seats)
	case patchSections:
		p.canvasSize = bytesPerPixel * len(v.Sections)
	case patchRaster:
		if p.Width < 1 || p.Height < 1 || p.Width > maxRasterPixelCount/p.Height {
			return fmt.Errorf("raster has width %d and height %d, expected 1 to %d pixels in all", p.Width, p.Height, maxRasterPixelCount)
		}
		p.canvasSize = bytesPerPixel * p.Width * p.Height
		return errors.Join(
			checkChoice("mapping", cmp.Or(p.Mapping, string(show.MappingTop)), string(show.MappingTop), string(show.MappingUnrolled)),
			checkChoice("fit", cmp.Or(p.Fit, string(show.FitContain)), string(show.FitContain), string(show.FitCover), string(show.FitStretch)))
	}
	return checkChoice("patch", p.Patch, patchSeats, patchSections, patchRaster, patchNone)
}

func (p *patch) resolveUniverses() error {
	lowest, highest := 1, protocol.MaxSACNUniverse
	if p.Protocol == protocolArtNet {
		lowest, highest = 0, protocol.MaxArtNetUniverse
	}
	p.firstUniverse, p.ChannelsPerUniverse = *cmp.Or(p.FirstUniverse, &lowest), cmp.Or(p.ChannelsPerUniverse, wholePixelChannelCount)
	if p.ChannelsPerUniverse != wholePixelChannelCount && p.ChannelsPerUniverse != protocol.SlotCount {
		return fmt.Errorf("channels_per_universe is %d, expected %d or %d", p.ChannelsPerUniverse, wholePixelChannelCount, protocol.SlotCount)
	}
	p.universeCount = (p.canvasSize + p.ChannelsPerUniverse - 1) / p.ChannelsPerUniverse
	if limit := highest - max(p.universeCount-1, 0); p.firstUniverse < lowest || p.firstUniverse > limit {
		return fmt.Errorf("first_universe is %d, expected %d to %d for %d universes", p.firstUniverse, lowest, limit, p.universeCount)
	}
	if p.ControlUniverse == nil {
		return nil
	}
	p.ControlAddress = cmp.Or(p.ControlAddress, 1)
	const lastAddress = protocol.SlotCount - fixtureChannelCount + 1
	switch start, end := p.findCanvasRange(*p.ControlUniverse); {
	case *p.ControlUniverse < lowest || *p.ControlUniverse > highest:
		return fmt.Errorf("control_universe is %d, expected %d to %d", *p.ControlUniverse, lowest, highest)
	case p.ControlAddress < 1 || p.ControlAddress > lastAddress:
		return fmt.Errorf("control_address is %d, expected 1 to %d", p.ControlAddress, lastAddress)
	case p.ControlAddress <= end-start:
		return fmt.Errorf("control_address is %d, but pixels take channels 1 to %d of universe %d", p.ControlAddress, end-start, *p.ControlUniverse)
	}
	return nil
}

// findCanvasRange returns the bytes of the canvas that universe holds, which may be none.
func (p *patch) findCanvasRange(universe int) (start, end int) {
	if universe < p.firstUniverse || universe >= p.firstUniverse+p.universeCount {
		return 0, 0
	}
	start = (universe - p.firstUniverse) * p.ChannelsPerUniverse
	return start, min(start+p.ChannelsPerUniverse, p.canvasSize)
}

func (p *patch) hasPixels(universe uint16) bool {
	start, end := p.findCanvasRange(int(universe))
	return end > start
}

func (p *patch) hasControl(universe uint16) bool {
	return p.ControlUniverse != nil && *p.ControlUniverse == int(universe)
}

// listUniverses returns the universes in use, in rising order.
func (p *patch) listUniverses() []uint16 {
	var universes []uint16
	for index := range p.universeCount {
		universes = append(universes, uint16(p.firstUniverse+index))
	}
	if p.ControlUniverse != nil {
		universes = append(universes, uint16(*p.ControlUniverse))
	}
	slices.Sort(universes)
	return slices.Compact(universes)
}

func (p *patch) isListed(source netip.Addr) bool {
	return slices.ContainsFunc(p.sources, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
}

// seatMap holds each seat's pixel index, or -1 for none. It is nil if pixel i is seat i.
type seatMap []int32

func (p *patch) newSeatMap(v *venue.Venue, renderer *render.Renderer) seatMap {
	switch p.Patch {
	case patchRaster:
		return renderer.MapRaster(p.Width, p.Height, show.Mapping(p.Mapping), show.Fit(p.Fit))
	case patchSections:
		pixels := make(seatMap, len(v.Seats))
		for seat := range pixels {
			pixels[seat] = v.Seats[seat].Section
		}
		return pixels
	}
	return nil
}

// mapCanvas returns three bytes for each seat. The result may be canvas itself.
func (m seatMap) mapCanvas(canvas []byte) []byte {
	if m == nil {
		return canvas
	}
	rgb := make([]byte, bytesPerPixel*len(m))
	for seat, pixel := range m {
		if start := bytesPerPixel * int(pixel); start >= 0 && start+bytesPerPixel <= len(canvas) {
			*(*[bytesPerPixel]byte)(rgb[bytesPerPixel*seat:]) = [bytesPerPixel]byte(canvas[start:])
		}
	}
	return rgb
}
