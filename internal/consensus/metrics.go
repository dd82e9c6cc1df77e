package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/serinth-live/serinth/internal/consensus/core"
)

type metrics struct {
	syncSeconds                                 prometheus.Histogram
	failedWrites, damagedFiles, storedSnapshots prometheus.Counter
	elections, refusedMessages                  prometheus.Counter
	droppedDisconnected, droppedQueueFull       prometheus.Counter
}

func newMetrics(h *Host) *metrics {
	factory := promauto.With(h.env.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	getMeasurements := func() core.Measurements {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.node.GetMeasurements()
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "serinth_consensus_delay_seconds", Help: "The longer of this node's sync time and its shortest round trip to a voter.",
	}, func() float64 { return getMeasurements().Delay.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "serinth_consensus_dropped_responses_total", Help: "Raft responses dropped because too many were waiting for the disk.",
	}, func() float64 { return float64(getMeasurements().DroppedResponseCount) })
	dropped := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "serinth_consensus_dropped_messages_total", Help: "Raft messages that were not sent. Raft repeats them.",
	}, []string{"reason"})
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "serinth_consensus_sync_seconds", Help: "Duration of one group commit of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 4, 7),
		}),
		failedWrites:        newCounter("serinth_consensus_failed_writes_total", "Writes of the Raft log or of a snapshot that failed."),
		damagedFiles:        newCounter("serinth_consensus_damaged_files_total", "Raft files that were damaged or missing at start."),
		storedSnapshots:     newCounter("serinth_consensus_stored_snapshots_total", "Snapshots taken or received."),
		elections:           newCounter("serinth_consensus_elections_won_total", "Terms in which this node became the leader of a group."),
		refusedMessages:     newCounter("serinth_consensus_refused_messages_total", "Malformed Raft messages and snapshots."),
		droppedDisconnected: dropped.WithLabelValues("disconnected"),
		droppedQueueFull:    dropped.WithLabelValues("queue_full"),
	}
}
