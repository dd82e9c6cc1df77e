package transmit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func registerMetrics(registry prometheus.Registerer, getStatus func() Status) {
	metrics := promauto.With(registry)
	addCounter := func(name, help string, labels prometheus.Labels, getValue func(Status) uint64) {
		metrics.NewCounterFunc(prometheus.CounterOpts{Name: "serinth_transmit_" + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getValue(getStatus())) })
	}
	for outcome, getValue := range map[string]func(Status) uint64{
		"sent":           func(s Status) uint64 { return s.SentTilePackets },
		"missing":        func(s Status) uint64 { return s.MissingTilePackets },
		"overdue":        func(s Status) uint64 { return s.OverdueTilePackets },
		"unsynchronized": func(s Status) uint64 { return s.UnsynchronizedTilePackets },
	} {
		addCounter("tile_packets_total", "Planned tile packets by outcome.", prometheus.Labels{"outcome": outcome}, getValue)
	}
	for reason, getValue := range map[string]func(Status) uint64{
		"expired":   func(s Status) uint64 { return s.ExpiredFrames },
		"early":     func(s Status) uint64 { return s.EarlyFrames },
		"duplicate": func(s Status) uint64 { return s.DuplicateFrames },
	} {
		addCounter("dropped_frames_total", "Frames from a feed that were not buffered.", prometheus.Labels{"reason": reason}, getValue)
	}
	addCounter("beacons_total", "Beacons given to the radio.", nil, func(s Status) uint64 { return s.SentBeacons })
	addCounter("radio_errors_total", "Hand-offs that the radio refused.", nil, func(s Status) uint64 { return s.RadioErrors })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "serinth_transmit_buffered_frames", Help: "Consecutive frames that are ready for their hand-off."},
		func() float64 { return float64(getStatus().BufferedFrameCount) })
}
