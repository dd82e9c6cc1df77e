package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
)

var (
	memberUpDescription = prometheus.NewDesc("serinth_cluster_member_up",
		"1 if this hub has had the member's status within 3 s.", []string{"member", "role"}, nil)
	readyDescription = prometheus.NewDesc("serinth_cluster_ready",
		"1 if a venue is loaded and every node is up without a problem.", nil, nil)
	alertsDescription = prometheus.NewDesc("serinth_cluster_alerts",
		"Alerts of GET /v1/cluster, by name.", []string{"name"}, nil)
)

// clusterCollector exports a voting hub's view of the cluster. A learner receives no statuses, and exports nothing.
type clusterCollector struct {
	*Server
	readCluster func(map[config.Name]control.NodeStatus) (client.Cluster, error)
}

// Describe implements [prometheus.Collector].
func (clusterCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- memberUpDescription
	descriptions <- readyDescription
	descriptions <- alertsDescription
}

// Collect implements [prometheus.Collector].
func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.machine.Membership.Get().IsVoter(c.env.Config.Name) {
		return
	}
	cluster, err := c.readCluster(c.machine.Nodes.GetLocalStatuses())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(readyDescription, err)
		return
	}
	sendGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	toNumber := map[bool]int{true: 1}
	sendGauge(readyDescription, toNumber[cluster.IsReady])
	for _, node := range cluster.Nodes {
		sendGauge(memberUpDescription, toNumber[node.IsUp], node.Name, string(config.Name(node.Name).Role()))
	}
	counts := map[string]int{}
	for _, alert := range cluster.Alerts {
		counts[alert.Name]++
	}
	for name := range alertActions {
		sendGauge(alertsDescription, counts[name], name)
	}
}
