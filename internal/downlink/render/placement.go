package render

import "github.com/serinth-live/serinth/internal/downlink/show"

// placement maps seats to the pixels of a raster.
type placement struct {
	horizontal, vertical    axis
	seam                    uint16 // Added to the horizontal coordinate.
	width, height           int64  // Of the raster.
	columnCount, rowCount   int64  // The pixels that span the venue.
	columnOffset, rowOffset int64  // The pixel at the venue's top left, with coordinateBits fractional bits.
	isRepeating             bool   // The raster repeats to the right.
}

// newPlacement centres a raster of width by height pixels in a venue that spans columnCount by rowCount pixels.
func newPlacement(p projection, width, height, columnCount, rowCount int64) placement {
	placed := placement{
		horizontal: p.horizontal, vertical: p.vertical, width: width, height: height, columnCount: columnCount, rowCount: rowCount,
		columnOffset: (width - columnCount) << coordinateBits / 2, rowOffset: (height - rowCount) << coordinateBits / 2,
	}
	if p.horizontal == axisAngle {
		placed.seam = fullTurn / 2 // At the south, so that the middle of the picture is upright when seen from above.
	}
	return placed
}

func (g *geometry) fitRaster(rasterWidth, rasterHeight int, mapping show.Mapping, fit show.Fit) placement {
	p, width, height := g.getProjection(mapping), int64(rasterWidth), int64(rasterHeight)
	// The venue's span in pixels when the raster's height, or its width, fits exactly.
	columnCount, rowCount := max(1, height*p.width/p.height), max(1, width*p.height/p.width)
	switch fit {
	case show.FitStretch:
		return newPlacement(p, width, height, width, height)
	case show.FitCover:
		return newPlacement(p, width, height, min(width, columnCount), min(height, rowCount))
	}
	return newPlacement(p, width, height, max(width, columnCount), max(height, rowCount))
}

// findPixel returns the index of the seat's pixel, or -1 outside the raster.
func (p *placement) findPixel(seat *seatGeometry) int {
	column := (int64(seat.coordinates[p.horizontal]+p.seam)*p.columnCount + p.columnOffset) >> coordinateBits
	row := (int64(seat.coordinates[p.vertical])*p.rowCount + p.rowOffset) >> coordinateBits
	if p.isRepeating {
		column = int64(uint32(column) % uint32(p.width))
	}
	if uint64(column) >= uint64(p.width) || uint64(row) >= uint64(p.height) {
		return -1
	}
	return int(row*p.width + column)
}

// MapRaster returns, for each seat, the index of its pixel in a raster that is stored row by row from
// the top left, or -1 for a seat outside it.
func (r *Renderer) MapRaster(width, height int, mapping show.Mapping, fit show.Fit) []int32 {
	placed, pixels := r.geometry.fitRaster(width, height, mapping, fit), make([]int32, len(r.geometry.seats))
	for seat := range pixels {
		pixels[seat] = int32(placed.findPixel(&r.geometry.seats[seat]))
	}
	return pixels
}
