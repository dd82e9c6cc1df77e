package crowd

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/serinth-live/serinth/band"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/radio"
)

const (
	// A wearer shakes at k times shakeRateStep a second, where k is drawn from 1 to shakeLevelCount with
	// probability proportional to k to the power of -shake_zipf. The top rate is what an arm can do.
	shakeLevelCount = 128
	shakeRateStep   = 0.05

	unwornShare      = 0.03
	weakBatteryShare = 0.01
	// Battery drain, in percent an hour.
	activeDrainRate = 10
	asleepDrainRate = 0.2
)

// wearer models the person who wears a band, and the band's sensors.
type wearer struct {
	// shakeRate is in shakes a second; pendingShakes is the fraction that no report has carried yet.
	shakeRate, pendingShakes float64
	batteryPercent           float64
	updatedAt                int64
	isWorn                   bool
	// isHot selects the scenario's hot_report_interval.
	isHot bool
}

// wearerDistribution draws wearers.
type wearerDistribution struct {
	hotFraction       float64
	cumulativeWeights [shakeLevelCount]float64
}

func newWearerDistribution(bands scenario.Bands) *wearerDistribution {
	d := &wearerDistribution{hotFraction: bands.HotFraction}
	sum := 0.0
	for level := range d.cumulativeWeights {
		sum += math.Pow(float64(level+1), -bands.ShakeZipf)
		d.cumulativeWeights[level] = sum
	}
	return d
}

func (d *wearerDistribution) draw(random *rand.Rand, now int64) wearer {
	w := wearer{
		batteryPercent: 70 + 30*random.Float64(),
		updatedAt:      now,
		isWorn:         random.Float64() >= unwornShare,
		isHot:          random.Float64() < d.hotFraction,
	}
	if random.Float64() < weakBatteryShare {
		w.batteryPercent = 5 + 15*random.Float64()
	}
	if w.isWorn {
		level, _ := slices.BinarySearch(d.cumulativeWeights[:], random.Float64()*d.cumulativeWeights[shakeLevelCount-1])
		w.shakeRate = float64(level+1) * shakeRateStep
	}
	return w
}

// advance returns the shakes since the previous call, and the sensors' readings at reference time now.
func (w *wearer) advance(random *rand.Rand, now int64, mode radio.Mode) (uint32, band.Sensors) {
	elapsed := time.Duration(max(now-w.updatedAt, 0))
	w.updatedAt = now
	drainRate := float64(activeDrainRate)
	if mode != radio.ModeShow {
		drainRate = asleepDrainRate
	}
	// A band never switches off, because a dark seat would be scored against the hub.
	w.batteryPercent = max(w.batteryPercent-drainRate*elapsed.Hours(), 1)
	var shakes float64
	shakes, w.pendingShakes = math.Modf(w.pendingShakes + w.shakeRate*elapsed.Seconds()*(0.5+random.Float64()))
	return uint32(shakes), band.Sensors{IsWorn: w.isWorn, BatteryPercent: uint8(math.Ceil(w.batteryPercent))}
}
