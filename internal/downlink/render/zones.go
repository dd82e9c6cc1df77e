package render

import (
	"cmp"
	"slices"
)

const (
	zoneGridSize  = 4
	maxZoneCount  = zoneGridSize * zoneGridSize
	probesPerZone = 128
	// denseProbesPerZone is for pictures in which neighbouring seats may be unrelated. For random black
	// and white, the error of a change in the mean is 6% with probesPerZone, and 1.6% with this.
	denseProbesPerZone = 2048
	minProbesPerZone   = 32
	signalsPerZone     = 3
	signalScale        = 255 * 255
	redSignalGainBy10  = 16 // A saturated red flash counts from a smaller change than a luminance flash.
)

// zones divides a sample of the seats into compact groups of equal size, which the flash limiter watches.
type zones [][]int32

// sample has, for each zone, the means of three signals from 0 to about signalScale: luminance with
// a gamma of 2, as the eye sees a screen; the plain mean of the channels, as a band driven linearly
// emits them; and saturated red.
type sample [maxZoneCount][signalsPerZone]int32

func newZones(g *geometry, maxZoneSize int) zones {
	// One probe at a pseudo-random position in each stratum, so that rows of seats cause no aliasing.
	probes := make([]int32, min(len(g.seats), maxZoneCount*maxZoneSize))
	for i := range probes {
		first, end := int64(i)*int64(len(g.seats))/int64(len(probes)), int64(i+1)*int64(len(g.seats))/int64(len(probes))
		probes[i] = int32(first + int64(mixBits(uint64(i))%uint64(end-first)))
	}
	gridSize := zoneGridSize
	for gridSize > 1 && len(probes) < gridSize*gridSize*minProbesPerZone {
		gridSize /= 2
	}
	splitAlong := func(along axis, seats []int32) (parts [][]int32) {
		slices.SortFunc(seats, func(a, b int32) int {
			return cmp.Or(cmp.Compare(g.seats[a].coordinates[along], g.seats[b].coordinates[along]), cmp.Compare(a, b))
		})
		for i := range gridSize {
			parts = append(parts, seats[i*len(seats)/gridSize:(i+1)*len(seats)/gridSize])
		}
		return parts
	}
	var result zones
	for _, column := range splitAlong(axisEast, probes) {
		result = append(result, splitAlong(axisSouth, column)...)
	}
	for _, seats := range result {
		slices.Sort(seats) // Rendering reads memory in order.
	}
	return result
}

// measure returns the sample of the picture that shade draws.
func (z zones) measure(shade shader) (s sample) {
	var rgb []byte
	for zone, seats := range z {
		rgb = slices.Grow(rgb[:0], len(seats)*BytesPerSeat)[:len(seats)*BytesPerSeat]
		shade(seats, rgb)
		var luminance, mean, red int32
		for pixel := range slices.Chunk(rgb, BytesPerSeat) {
			r, g, b := int32(pixel[0]), int32(pixel[1]), int32(pixel[2])
			luminance += (54*r*r + 183*g*g + 19*b*b) >> 8 // The weights of ITU-R BT.709.
			mean += r + g + b
			red += max(0, r*r-g*g-b*b)
		}
		count := int32(max(1, len(seats)))
		s[zone] = [signalsPerZone]int32{luminance / count, mean * 85 / count, red / count * redSignalGainBy10 / 10}
	}
	return s
}
