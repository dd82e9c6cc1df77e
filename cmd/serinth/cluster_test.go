package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

func TestStatusGroupsGatewaysWithOneProblem(t *testing.T) {
	cluster := client.Cluster{Alerts: []client.Alert{{Name: "hub_down", Severity: client.SeverityCritical, Message: "hub/2 is down."}}}
	for index := range 40 {
		name := fmt.Sprintf("gateway/%d", index)
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: name, Problems: []string{"no clock"}})
		cluster.Alerts = append(cluster.Alerts, client.Alert{Name: "node_problem", Severity: client.SeverityWarning, Message: name})
	}
	expectLines := func(maxLineCount int, expectedLines ...string) {
		t.Helper()
		var text strings.Builder
		printCluster(&text, cluster)
		for _, expected := range expectedLines {
			if !strings.Contains(text.String(), expected+"\n") || strings.Count(text.String(), "\n") > maxLineCount {
				t.Errorf("expected %q among at most %d lines:\n%s", expected, maxLineCount, &text)
			}
		}
	}
	expectLines(20, "40 gateways\t\t\tno clock", "CRITICAL hub_down: hub/2 is down.", "And 37 more.")
	for index := range 38 {
		cluster.Nodes[index].Problems = nil
	}
	expectLines(22, "38 gateways\t\t\tok", "gateway/38\t\t\tno clock", "gateway/39\t\t\tno clock")
}

func TestStatusPrintsTheStateThatEndedItsWait(t *testing.T) {
	var requestCount atomic.Int32
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"ready": %t}`, requestCount.Add(1) == 2)
	}))
	defer hub.Close()
	var output strings.Builder
	cmd := newClusterStatusCommand()
	cmd.SetOut(&output)
	cmd.SetArgs([]string{"--wait", "1m", "--json", "--hub", hub.URL, "--token-file", simtest.WriteFile(t, "token", "token")})
	if err := cmd.ExecuteContext(t.Context()); err != nil || !strings.Contains(output.String(), `"ready":true`) {
		t.Errorf("command printed %s with error %v, expected a ready cluster", &output, err)
	}
}
