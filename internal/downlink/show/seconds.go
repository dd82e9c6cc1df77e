package show

import (
	"fmt"
	"math"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/serinth-live/serinth/radio"
)

// Seconds is a fade or wait time. YAML may also write it with a unit, as in 500ms or 1m30s.
type Seconds float64

// MaxSeconds bounds every fade and wait time.
const MaxSeconds Seconds = 3600

// GetFrameCount returns the nearest number of frames.
func (s Seconds) GetFrameCount() uint32 {
	return uint32(math.Round(float64(s) * radio.FrameRate))
}

// UnmarshalYAML implements [yaml.Unmarshaler].
func (s *Seconds) UnmarshalYAML(node *yaml.Node) error {
	for _, text := range []string{node.Value + "s", node.Value} {
		if duration, err := time.ParseDuration(text); err == nil {
			*s = Seconds(duration.Seconds())
			return nil
		}
	}
	return fmt.Errorf("line %d: %.40q is not a time; expected seconds, such as 2.5, or a form such as 500ms or 1m30s", node.Line, node.Value)
}
