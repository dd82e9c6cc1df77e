package medium

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCollisionFilterMatchesPairwiseComparison(t *testing.T) {
	const airtime, channelCount, step = 10, 2, 25
	rapid.Check(t, func(t *rapid.T) {
		starts := rapid.SliceOf(rapid.Int64Range(0, 199)).Draw(t, "starts")
		var expected []int
		for index, start := range starts {
			hasCollided := false
			for other, otherStart := range starts {
				isOverlapping := Interval{start, start + airtime}.Overlaps(Interval{otherStart, otherStart + airtime})
				hasCollided = hasCollided || other != index && other%channelCount == index%channelCount && isOverlapping
			}
			if !hasCollided {
				expected = append(expected, index)
			}
		}
		filter := NewCollisionFilter[int](channelCount, airtime)
		var survivors []int
		for watermark := int64(step); watermark <= 250; watermark += step {
			for index, start := range starts {
				if watermark-step <= start && start < watermark {
					filter.Add(start, uint32(index), index)
				}
			}
			survivors = filter.Release(survivors, watermark)
		}
		slices.Sort(survivors)
		if !slices.Equal(survivors, expected) || int(filter.GetCollisionCount()) != len(starts)-len(expected) {
			t.Fatalf("survivors are %v with %d collisions, expected %v", survivors, filter.GetCollisionCount(), expected)
		}
	})
}

func TestCollisionFilterDeliversPureALOHAShare(t *testing.T) {
	const airtime, channelCount, packetCount, load = 1000, 4, 50_000, 0.5
	const duration = packetCount * airtime / (channelCount * load)
	random := rand.New(rand.NewPCG(1, 2))
	filter := NewCollisionFilter[struct{}](channelCount, airtime)
	for range packetCount {
		filter.Add(random.Int64N(duration), random.Uint32(), struct{}{})
	}
	share := float64(len(filter.Release(nil, 2*duration))) / packetCount
	if expected := math.Exp(-2 * load); math.Abs(share-expected) > 0.01 {
		t.Errorf("delivered share is %.3f, expected %.3f", share, expected)
	}
}
