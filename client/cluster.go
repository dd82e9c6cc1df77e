package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const readinessPollInterval = 100 * time.Millisecond

// Cluster is the state of the cluster as one hub sees it. It is available without a quorum.
type Cluster struct {
	Hub              string     `json:"hub" doc:"The hub that answered"`
	Leader           string     `json:"leader" doc:"The leader of the control log, or empty"`
	IsReady          bool       `json:"ready" doc:"A venue is loaded, every shard has a leader, and every hub, aggregator and gateway is up and has no problem"`
	Problems         []string   `json:"problems" doc:"Why the cluster is not ready"`
	Alerts           []Alert    `json:"alerts" doc:"What needs attention, critical ones first; at most 50"`
	Event            uint32     `json:"event"`
	ReportIntervalMS int64      `json:"report_interval_ms"`
	VenueVersion     uint32     `json:"venue_version" doc:"0 until a venue is loaded"`
	Mode             Mode       `json:"mode"`
	Evacuation       Evacuation `json:"evacuation"`
	Clock            Clock      `json:"clock"`
	Nodes            []Node     `json:"nodes" doc:"Hubs, aggregators and gateways"`
	Shards           []Shard    `json:"shards"`
}

// Severity ranks alerts.
type Severity string

// The severities. In alphabetical order, the more urgent comes first.
const (
	SeverityCritical Severity = "critical" // The show is affected, or one more failure would affect it.
	SeverityWarning  Severity = "warning"
)

// Alert is a fault in plain words, with what to do about it.
type Alert struct {
	Name     string   `json:"name" doc:"The kind of alert, which the runbook lists"`
	Severity Severity `json:"severity" enum:"critical,warning"`
	Node     string   `json:"node,omitempty"`
	Message  string   `json:"message"`
	Action   string   `json:"action"`
}

// Node is the state of one hub, aggregator or gateway.
type Node struct {
	Name        string          `json:"name"`
	Address     string          `json:"address,omitempty"`
	APIURL      string          `json:"api_url,omitempty"`
	IsVoter     bool            `json:"voter,omitempty"`
	IsUp        bool            `json:"up" doc:"The node sent its status within 3 s"`
	StatusAgeMS *int64          `json:"status_age_ms,omitempty" doc:"Absent if the hub never heard from the node"`
	Problems    []string        `json:"problems,omitempty"`
	Details     json.RawMessage `json:"details,omitempty" doc:"Depends on the role"`
}

// Shard is the placement of one shard of the bands.
type Shard struct {
	Index    int      `json:"index"`
	Replicas []string `json:"replicas" doc:"In order of preference for leadership"`
	Leader   string   `json:"leader" doc:"Empty if no replica reports that it leads"`
}

// ReportInterval is the interval that beacons ask of bands.
type ReportInterval struct {
	IntervalMS int64 `json:"interval_ms" minimum:"100" maximum:"60000"`
}

// GetCluster reads the state of the cluster.
func (c *Client) GetCluster(ctx context.Context) (Cluster, error) {
	return doJSON[Cluster](ctx, c, Request{Path: "/v1/cluster"})
}

// WaitUntilReady polls until [Cluster.IsReady], and returns that state. If ctx ends first, the error lists the last problems.
func (c *Client) WaitUntilReady(ctx context.Context) (Cluster, error) {
	var cause error
	for {
		cluster, err := c.GetCluster(ctx)
		switch {
		case IsRefusal(err) || err == nil && cluster.IsReady:
			return cluster, err
		case err == nil:
			cause = fmt.Errorf("according to %s, %s", cluster.Hub, strings.Join(cluster.Problems, "; "))
		case ctx.Err() == nil || cause == nil:
			cause = err
		}
		if !sleepUnlessDone(ctx, readinessPollInterval) {
			return Cluster{}, fmt.Errorf("cluster is not ready: %w: %w", ctx.Err(), cause)
		}
	}
}

// SetReportInterval changes the interval that beacons ask of bands.
func (c *Client) SetReportInterval(ctx context.Context, interval time.Duration) error {
	return c.Do(ctx, Request{Method: http.MethodPut, Path: "/v1/report-interval", Body: ReportInterval{interval.Milliseconds()}}, nil)
}

// GetMetrics reads the metrics of every node in the Prometheus text format, each with the label node.
func (c *Client) GetMetrics(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/metrics", IsBulk: true})
}
