package aggregator

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadCountFollowsTheLargestGatewayCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for name, test := range map[string]struct {
		variable      string
		gatewayCounts []int
		expected      int
	}{
		"arena":      {"", []int{0, 40}, 1},
		"stadium":    {"", []int{160, 0}, 3},
		"festival":   {"", []int{100, 640}, 4},
		"overridden": {"1", []int{640}, 1},
	} {
		t.Setenv("GOMAXPROCS", test.variable)
		runtime.GOMAXPROCS(1)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			callCount := 0
			addThreads(ctx, func() int {
				callCount++
				return test.gatewayCounts[min(callCount, len(test.gatewayCounts))-1]
			})
		})
		if actual := runtime.GOMAXPROCS(0); actual != test.expected {
			t.Errorf("%s has %d threads, expected %d", name, actual, test.expected)
		}
	}
}
