package bench

import (
	"fmt"
	"time"
)

// Limits of [Options].
const (
	MaxAggregatorCount = 24
	MaxGatewayCount    = 1000
	MaxBandCount       = 10_000_000
	MaxDuration        = time.Hour
	MaxRate            = 50_000_000
)

// Options configures [RunIngest] and [RunFailover].
type Options struct {
	AggregatorCount, GatewayCount, BandCount int
	Duration                                 time.Duration
	// Rate is the offered number of copies a second. Zero saturates the aggregators.
	Rate int
	// FlushInterval is that of the gateways at a fixed Rate. Zero selects their default.
	FlushInterval time.Duration
	// IsFlushSimultaneous is that of [forward.Options].
	IsFlushSimultaneous bool
	// Directory receives the aggregators' directories.
	Directory string
	// GetCommand returns the command line of the aggregator with the given index and directory.
	GetCommand func(index int, directory string) []string
}

// Validate reports the first option that is out of range.
func (o Options) Validate() error {
	switch {
	case o.AggregatorCount < 3 || o.AggregatorCount > MaxAggregatorCount:
		return fmt.Errorf("aggregator count is %d, expected 3 to %d", o.AggregatorCount, MaxAggregatorCount)
	case o.GatewayCount < copiesPerReport || o.GatewayCount > MaxGatewayCount:
		return fmt.Errorf("gateway count is %d, expected %d to %d", o.GatewayCount, copiesPerReport, MaxGatewayCount)
	case o.BandCount < 1 || o.BandCount > MaxBandCount:
		return fmt.Errorf("band count is %d, expected 1 to %d", o.BandCount, MaxBandCount)
	case o.Duration < 100*time.Millisecond || o.Duration > MaxDuration:
		return fmt.Errorf("duration is %v, expected 100ms to %v", o.Duration, MaxDuration)
	case o.Rate < 0 || o.Rate > MaxRate:
		return fmt.Errorf("rate is %d, expected 0 to %d", o.Rate, MaxRate)
	case o.FlushInterval != 0 && (o.FlushInterval < time.Millisecond || o.FlushInterval > time.Second):
		return fmt.Errorf("flush interval is %v, expected 1ms to 1s", o.FlushInterval)
	}
	return nil
}
