package forward

import (
	"testing"
	"time"
)

func setWindowAdaptive(t *testing.T, isAdaptive bool) {
	previous := isWindowAdaptive
	isWindowAdaptive = isAdaptive
	t.Cleanup(func() { isWindowAdaptive = previous })
}

func TestAdaptiveWindowCountsExactlyOnce(t *testing.T) {
	setWindowAdaptive(t, true)
	TestSimulatedUplinkCountsExactlyOnce(t)
}

func TestOnlyTheAdaptiveWindowLimitsTheQueueOfAnOverloadedLink(t *testing.T) {
	measureMaxWait := func(isAdaptive bool) time.Duration {
		setWindowAdaptive(t, isAdaptive)
		b := newBottleneck(t, 70e6) // The fresh copies need 82 Mbit/s.
		b.runFor(3 * time.Second)
		b.electLeader(0, 1)
		b.runFor(10 * time.Second)
		return b.maxWait
	}
	if fixed, adaptive := measureMaxWait(false), measureMaxWait(true); adaptive > fixed/4 {
		t.Errorf("the link's queue reached %v with the adaptive window, expected at most a quarter of the fixed window's %v", adaptive, fixed)
	}
}

func TestWindowGrowsWithoutAQueueAndShrinksOnceInARoundTrip(t *testing.T) {
	const shortLatency, longLatency = 5 * time.Millisecond, 60 * time.Millisecond
	w := window{size: minWindowSize}
	w.addLatency(0, shortLatency, w.size)
	if expected := minWindowSize + windowStep + 1; w.size != expected {
		t.Errorf("size after one round trip is %d, expected %d", w.size, expected)
	}
	for range 1000 {
		w.addLatency(0, shortLatency, w.size)
	}
	for range 2 { // Both batches were in flight before the decrease.
		w.addLatency(time.Second, time.Second+longLatency, 1)
	}
	if expected := maxWindowSize * 3 / 4; w.size != expected {
		t.Errorf("size after two delayed batches is %d, expected %d", w.size, expected)
	}
}
