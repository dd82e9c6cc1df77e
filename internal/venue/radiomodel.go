package venue

import (
	"fmt"

	"github.com/serinth-live/serinth/radio"
)

// FullSignalShare is the share of the range within which a link has only its base loss.
const FullSignalShare = 0.7

// RadioModel predicts the quality of the link between a gateway and a seat. The planner, the
// coverage check and the simulated medium share it.
type RadioModel struct {
	RangeM       float64 `json:"range_m"`
	Loss         float64 `json:"loss"`
	DownlinkKbps int     `json:"downlink_kbps"` // The sum of a gateway's transmitters.
	// GroupSize is the largest number of tiles that share parity packets; 0 selects 3. With 1, tiles
	// are repeated instead: bands listen a third as long and decode nothing, but miss over 100 times
	// as many frames. Use 1 only for bands that cannot decode. See journal/repeats-or-erasure-code.md.
	GroupSize int `json:"group_size,omitempty"`
}

// DefaultRadioModel describes the arena's gateways.
var DefaultRadioModel = RadioModel{RangeM: 100, Loss: 0.05, DownlinkKbps: 4000}

// GetLoss returns the probability that one packet is lost over distanceM metres: Loss out to
// FullSignalShare of the range, then rising linearly to 1 at the range.
func (m RadioModel) GetLoss(distanceM float64) float64 {
	fullSignalM := FullSignalShare * m.RangeM
	switch {
	case distanceM <= fullSignalM:
		return m.Loss
	case distanceM >= m.RangeM:
		return 1
	}
	return m.Loss + (1-m.Loss)*(distanceM-fullSignalM)/(m.RangeM-fullSignalM)
}

// Validate checks that every field is in range.
func (m RadioModel) Validate() error {
	const maxRangeM, maxKbps = 100_000, 1_000_000
	switch {
	case !(m.RangeM > 0 && m.RangeM <= maxRangeM):
		return fmt.Errorf("range_m is %v, expected above 0 and at most %d", m.RangeM, maxRangeM)
	case !(m.Loss >= 0 && m.Loss <= 1):
		return fmt.Errorf("loss is %v, expected 0 to 1", m.Loss)
	case m.DownlinkKbps < 2 || m.DownlinkKbps > maxKbps:
		return fmt.Errorf("downlink_kbps is %d, expected 2 to %d", m.DownlinkKbps, maxKbps)
	case m.GroupSize < 0 || m.GroupSize > radio.MaxGroupSize:
		return fmt.Errorf("group_size is %d, expected 0 to %d", m.GroupSize, radio.MaxGroupSize)
	}
	return nil
}
