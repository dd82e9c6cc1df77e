package forward

import (
	"testing"
	"time"

	"github.com/serinth-live/serinth/radio"
)

func TestGetDelay(t *testing.T) {
	s := schedule{interval: 80 * time.Millisecond, offset: 20 * time.Millisecond}
	for now, expected := range map[time.Duration]time.Duration{20: 80, 101: 79, 179: 81, -10: 30, 0: 20} {
		if actual := s.getDelay(radio.VenueTime(now * time.Millisecond)); actual != expected*time.Millisecond {
			t.Errorf("delay at %d ms is %v, expected %d ms", now, actual, expected)
		}
	}
}

func TestGatewaysOfALargeClusterFlushInTurn(t *testing.T) {
	for name, test := range map[string]struct {
		options                       Options
		gatewayCount, aggregatorCount int
		expectedInterval              time.Duration
		expectedGroupSize             int
	}{
		"one aggregator": {Options{}, 40, 1, 50 * time.Millisecond, 40},
		"arena":          {Options{}, 40, 3, 50 * time.Millisecond, 40},
		"festival":       {Options{}, 640, 12, 200 * time.Millisecond, 64},
		"larger":         {Options{}, 1000, 24, 200 * time.Millisecond, 100},
		"simultaneous":   {Options{IsFlushSimultaneous: true}, 640, 12, 200 * time.Millisecond, 640},
	} {
		groupSizes := map[schedule]int{}
		for index := range test.gatewayCount {
			groupSizes[getSchedule(test.options, index, test.aggregatorCount)]++
		}
		for s, size := range groupSizes {
			if s.interval != test.expectedInterval || s.offset >= s.interval || size != test.expectedGroupSize {
				t.Errorf("%s: %d gateways have schedule %+v, expected %d with an interval of %v", name, size, s, test.expectedGroupSize, test.expectedInterval)
			}
		}
	}
}
