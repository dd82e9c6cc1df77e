package plan

import (
	"math"

	"github.com/serinth-live/serinth/radio"
)

// distribution holds the probability that a band receives 0, 1, 2 or 3 of some packets.
// Any more always suffice to decode a group.
type distribution [radio.MaxGroupSize]float64

var nothingReceived = distribution{1}

// add makes d the distribution of its own packets together with independent others.
func (d *distribution) add(other *distribution) {
	d[3] = d[3]*other[0] + d[2]*other[1] + d[1]*other[2] + d[0]*other[3]
	d[2] = d[2]*other[0] + d[1]*other[1] + d[0]*other[2]
	d[1] = d[1]*other[0] + d[0]*other[1]
	d[0] *= other[0]
}

func (d *distribution) getExpectation(values *distribution) float64 {
	return d[0]*values[0] + d[1]*values[1] + d[2]*values[2] + d[3]*values[3]
}

// lossLevel is a loss probability in percent.
type lossLevel uint8

const (
	totalLoss lossLevel = 100
	// minLossLevel keeps a radio model without loss from producing a plan without redundancy.
	minLossLevel lossLevel = 2
)

// getLossLevel returns totalLoss only for a loss of 1.
func getLossLevel(loss float64) lossLevel {
	if loss >= 1 {
		return totalLoss
	}
	return min(max(lossLevel(math.Round(loss*float64(totalLoss))), minLossLevel), totalLoss-1)
}

// lossModel holds what a band receives from one gateway, by the number of packets sent and the link's loss.
type lossModel [maxTransmissionCount + 1][totalLoss + 1]distribution

// newLossModel returns Gilbert's two-state model, in which losses come in bursts of burstLength on average.
func newLossModel(burstLength float64) *lossModel {
	var model lossModel
	for level := range totalLoss + 1 {
		loss := float64(level) / float64(totalLoss)
		lossAfterLoss := max(loss, 1-1/burstLength)
		lossAfterReception := loss * (1 - lossAfterLoss) / max(1-loss, math.SmallestNonzeroFloat64)
		// The two distributions are joint with the fate of the last packet.
		lost, received := distribution{loss}, distribution{1 - loss}
		for count := range model {
			var nextLost, nextReceived distribution
			for i := range lost {
				model[count][level][i] = lost[i] + received[i]
				nextLost[i] = lost[i]*lossAfterLoss + received[i]*lossAfterReception
				if i > 0 {
					nextReceived[i] = model[count][level][i-1] - nextLost[i-1]
				}
			}
			lost, received = nextLost, nextReceived
		}
	}
	return &model
}
