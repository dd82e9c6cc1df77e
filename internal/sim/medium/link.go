package medium

import (
	"math"
	"math/rand/v2"
)

// Probabilities are in units of 2⁻¹⁵, and are packed in 16-bit lanes so that one subtraction compares four.
const (
	laneCount     = 4
	laneBits      = 16
	certainty     = 1 << (laneBits - 1)
	laneHighBits  = 0x8000_8000_8000_8000
	bandsPerWord  = 64
	groupsPerWord = bandsPerWord / laneCount
)

// lossThresholds is a two-state Gilbert loss model for four links: the probability that the next packet
// is lost when the previous one was received, and when it was lost.
type lossThresholds struct{ afterReception, afterLoss uint64 }

// set gives a lane the mean loss probability loss, which must be below 1, and the mean burst length
// burstLength. Independent losses already have bursts of 1/(1-loss) packets, and a shorter burstLength
// would make repeats more effective than on a real channel, so that is the lower limit.
func (t *lossThresholds) set(lane int, loss, burstLength float64) {
	afterLoss := max(loss, 1-1/max(burstLength, 1))
	afterReception := loss * (1 - afterLoss) / (1 - loss)
	t.afterReception |= uint64(math.Round(afterReception*certainty)) << (lane * laneBits)
	t.afterLoss |= uint64(math.Round(afterLoss*certainty)) << (lane * laneBits)
}

// compareLanes returns a bit for each lane, set if the low 15 bits of samples reach the threshold.
func compareLanes(samples, thresholds uint64) uint64 {
	// A lane keeps its high bit unless the subtraction borrows it. The product gathers those bits at the top.
	highBits := ((samples | laneHighBits) - thresholds) & laneHighBits
	return highBits * (1<<45 | 1<<30 | 1<<15 | 1) >> 60
}

// linkGroup holds the links between one gateway and the bands of one cell.
type linkGroup struct {
	gateway uint16
	inRange Mask
	// downlinkLost and uplinkLost contain the bands whose previous packet in that direction was lost.
	downlinkLost, uplinkLost Mask
	thresholds               [MaxCellSize / laneCount]lossThresholds
}

func (g *linkGroup) addLink(offset int, loss, burstLength float64) {
	g.thresholds[offset/laneCount].set(offset%laneCount, loss, burstLength)
	g.inRange.Add(offset)
}

// sampleDownlink advances the loss model of each listener by one packet and returns those that receive it.
func (g *linkGroup) sampleDownlink(random *rand.PCG, listeners Mask) (receivers Mask) {
	listeners = listeners.Intersect(g.inRange)
	for word, wordListeners := range listeners {
		var afterReception, afterLoss uint64
		for group := 0; group < groupsPerWord && wordListeners>>(group*laneCount) != 0; group++ {
			samples, thresholds := random.Uint64(), &g.thresholds[word*groupsPerWord+group]
			afterReception |= compareLanes(samples, thresholds.afterReception) << (group * laneCount)
			afterLoss |= compareLanes(samples, thresholds.afterLoss) << (group * laneCount)
		}
		wasLost := g.downlinkLost[word]
		receivers[word] = (afterReception&^wasLost | afterLoss&wasLost) & wordListeners
		g.downlinkLost[word] = (wasLost | wordListeners) &^ receivers[word]
	}
	return receivers
}

// sampleUplink advances the loss model of one band by one report and reports whether the gateway receives it.
func (g *linkGroup) sampleUplink(random *rand.PCG, offset int) bool {
	if !g.inRange.Contains(offset) {
		return false
	}
	thresholds := g.thresholds[offset/laneCount].afterReception
	if g.uplinkLost.Contains(offset) {
		thresholds = g.thresholds[offset/laneCount].afterLoss
	}
	if compareLanes(random.Uint64(), thresholds)>>(offset%laneCount)&1 == 0 {
		g.uplinkLost.Add(offset)
		return false
	}
	g.uplinkLost.Remove(offset)
	return true
}
