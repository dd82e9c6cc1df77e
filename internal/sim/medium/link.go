package medium

import (
	"math"
	"math/rand/v2"
)

// lossThresholds is a two-state Gilbert loss model. The next packet is lost when a uniform 16-bit
// sample is below element 0 (the previous packet was received) or element 1 (it was lost).
type lossThresholds [2]uint16

// newLossThresholds returns the model with mean loss probability loss, which must be below 1, and mean
// burst length burstLength. Independent losses already have bursts of 1/(1-loss) packets, and a shorter
// burstLength would make repeats more effective than on a real channel, so that is the lower limit.
func newLossThresholds(loss, burstLength float64) lossThresholds {
	afterLoss := max(loss, 1-1/max(burstLength, 1))
	afterReception := loss * (1 - afterLoss) / (1 - loss)
	return lossThresholds{toThreshold(afterReception), toThreshold(afterLoss)}
}

func toThreshold(probability float64) uint16 {
	return uint16(min(math.Round(probability*(1<<16)), math.MaxUint16))
}

// linkGroup holds the links between one gateway and the bands of one cell.
type linkGroup struct {
	gateway uint16
	inRange Mask
	// downlinkLost and uplinkLost contain the bands whose previous packet in that direction was lost.
	downlinkLost, uplinkLost Mask
	// thresholds is indexed by offset, and padded to a multiple of four.
	thresholds []lossThresholds
}

func (g *linkGroup) addLink(offset int, thresholds lossThresholds) {
	for len(g.thresholds) <= offset {
		g.thresholds = append(g.thresholds, make([]lossThresholds, 4)...)
	}
	g.thresholds[offset] = thresholds
	g.inRange.Add(offset)
}

// sampleDownlink advances the loss model of each listener by one packet and returns those that receive it.
func (g *linkGroup) sampleDownlink(random *rand.PCG, listeners Mask) Mask {
	var lost Mask
	for offset := 0; offset+4 <= len(g.thresholds); offset += 4 {
		word, shift := offset/64%len(lost), offset%64
		samples, previous, thresholds := random.Uint64(), g.downlinkLost[word]>>shift, g.thresholds[offset:offset+4]
		// The sign bit of each difference is the comparison, without a branch that would be mispredicted.
		lost[word] |= ((samples&0xffff-uint64(thresholds[0][previous&1]))>>63 |
			(samples>>16&0xffff-uint64(thresholds[1][previous>>1&1]))>>63<<1 |
			(samples>>32&0xffff-uint64(thresholds[2][previous>>2&1]))>>63<<2 |
			(samples>>48-uint64(thresholds[3][previous>>3&1]))>>63<<3) << shift
	}
	for word := range lost {
		g.downlinkLost[word] = g.downlinkLost[word]&^listeners[word] | lost[word]&listeners[word]
	}
	return listeners.Intersect(g.inRange).Subtract(lost)
}

// sampleUplink advances the loss model of one band by one report and reports whether the gateway receives it.
func (g *linkGroup) sampleUplink(random *rand.PCG, offset int) bool {
	if !g.inRange.Contains(offset) {
		return false
	}
	threshold := g.thresholds[offset][0]
	if g.uplinkLost.Contains(offset) {
		threshold = g.thresholds[offset][1]
	}
	if uint16(random.Uint64()) < threshold {
		g.uplinkLost.Add(offset)
		return false
	}
	g.uplinkLost.Remove(offset)
	return true
}
