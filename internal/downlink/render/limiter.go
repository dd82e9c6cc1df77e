package render

import (
	"slices"

	"github.com/serinth-live/serinth/radio"
)

// The flash limiter is a pure function of a bounded history of the unlimited picture, so hubs agree on
// it without sharing state. journal/flash-limiter.md explains the rule and its alternatives.
//
// A transition is a change of one zone's signal that reverses the change before it. A violation is a
// frame whose transition leaves a quarter of the zones with more than maxTransitionCount in the last
// second. From a violation until a second after the last one, the output holds the picture before it.
// The output so has at most maxTransitionCount transitions in a second, plus one that ends a hold:
// three flashes.
const (
	maxTransitionCount = 5
	// minChange is below the 10% of WCAG 2, for the error of sampling and of the gamma of 2.
	minChange = signalScale * 8 / 100

	windowFrameCount = radio.FrameRate
	// changeFrameCount is the longest time over which a change counts. A slower one cannot be part of three flashes a second.
	changeFrameCount = windowFrameCount / 2
	// warmUpFrameCount is the history on which one frame's being a violation depends.
	warmUpFrameCount = windowFrameCount + 2*changeFrameCount
	// maxHoldFrameCount bounds the age of a held picture: one window before a refresh is allowed, and up to three until the next.
	maxHoldFrameCount = 4 * windowFrameCount
	// historyFrameCount is the history on which the limiter depends.
	historyFrameCount = maxHoldFrameCount + 2*windowFrameCount + warmUpFrameCount
)

// findShownFrame returns frame, or the earlier frame whose picture the limiter holds instead.
// getSamples returns the samples of the count frames that end with frame.
func findShownFrame(frame uint32, zoneCount int, getSamples func(count int) []sample) uint32 {
	if !slices.Contains(findViolations(getSamples(warmUpFrameCount+windowFrameCount), zoneCount), true) {
		return frame
	}
	violations := findViolations(getSamples(historyFrameCount), zoneCount)
	isHeld := func(i int) bool { return slices.Contains(violations[i+1-windowFrameCount:i+1], true) }
	// A long hold takes a new picture at the first violation of every other second, if it has lasted a
	// second by then. A refresh is therefore a second away from every other transition of the output.
	isRefresh := func(i int, frame uint32) bool {
		if frame/windowFrameCount%2 != 0 || slices.Index(violations[i-int(frame%windowFrameCount):], true) != int(frame%windowFrameCount) {
			return false
		}
		for earlier := i - windowFrameCount; earlier < i; earlier++ {
			if !isHeld(earlier) {
				return false
			}
		}
		return true
	}
	last := len(violations) - 1
	for i := last; frame > 0 && last-i < maxHoldFrameCount && isHeld(i) && !isRefresh(i, frame); i-- {
		frame--
	}
	return frame
}

// findViolations returns, for each sample after the first warmUpFrameCount, whether it is a violation.
func findViolations(samples []sample, zoneCount int) []bool {
	overLimitCounts, hasNewExcess := make([]int, len(samples)), make([]bool, len(samples))
	values, isTransition, isOverLimit := make([]int32, len(samples)), make([]bool, len(samples)), make([]bool, len(samples))
	for zone := range zoneCount {
		clear(isOverLimit)
		for signal := range signalsPerZone {
			for i := range samples {
				values[i] = samples[i][zone][signal]
			}
			if slices.Max(values)-slices.Min(values) < minChange {
				continue
			}
			findTransitions(values, isTransition)
			count := 0
			for i := range samples {
				if isTransition[i] {
					count++
				}
				if i >= windowFrameCount && isTransition[i-windowFrameCount] {
					count--
				}
				if count > maxTransitionCount {
					isOverLimit[i], hasNewExcess[i] = true, hasNewExcess[i] || isTransition[i]
				}
			}
		}
		for i := range samples {
			if isOverLimit[i] {
				overLimitCounts[i]++
			}
		}
	}
	for i := range samples {
		hasNewExcess[i] = hasNewExcess[i] && 4*overLimitCounts[i] >= zoneCount
	}
	return hasNewExcess[warmUpFrameCount:]
}

// findTransitions marks each value that has moved by minChange, unless it continues a recent move the same way.
func findTransitions(values []int32, isTransition []bool) {
	wasRising, lastChange := false, -changeFrameCount-1
	for i, value := range values {
		isTransition[i] = false
		for _, earlier := range slices.Backward(values[max(0, i-changeFrameCount):i]) {
			if max(value-earlier, earlier-value) >= minChange {
				isRising := value > earlier
				isTransition[i] = isRising != wasRising || i-lastChange > changeFrameCount
				wasRising, lastChange = isRising, i
				break
			}
		}
	}
}
