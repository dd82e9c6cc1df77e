package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
)

func init() {
	registerCommand(newClusterCommand)
	registerClusterCommand(newClusterStatusCommand)
}

var clusterCommandConstructors []func() *cobra.Command

// registerClusterCommand adds a subcommand of serinth cluster. Each subcommand's file calls it from init.
func registerClusterCommand(constructor func() *cobra.Command) {
	clusterCommandConstructors = append(clusterCommandConstructors, constructor)
}

func newClusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Inspect and change the cluster"}
	for _, constructor := range clusterCommandConstructors {
		cmd.AddCommand(constructor())
	}
	return cmd
}

func newClusterStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Print the state of nodes, shards and the clock", Args: cobra.NoArgs}
	waitTimeout := cmd.Flags().Duration("wait", 0, "wait this long for the cluster to be ready, and fail if it is not")
	return newOperatorCommand(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) (any, func(io.Writer), error) {
		cluster, err := readClusterStatus(cmd.Context(), api, *waitTimeout)
		return cluster, func(w io.Writer) { printCluster(w, cluster) }, err
	})
}

// readClusterStatus returns the first ready state within waitTimeout, or else the current one.
// If waitTimeout is positive, a state that is not ready comes with a [resultError].
func readClusterStatus(ctx context.Context, api *client.Client, waitTimeout time.Duration) (client.Cluster, error) {
	if waitTimeout <= 0 {
		return api.GetCluster(ctx)
	}
	waitCtx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if cluster, err := api.WaitUntilReady(waitCtx); err == nil || client.IsRefusal(err) {
		return cluster, err
	}
	cluster, err := api.GetCluster(ctx)
	if err == nil && !cluster.IsReady {
		err = resultError{fmt.Errorf("the cluster is not ready after %v", waitTimeout)}
	}
	return cluster, err
}

func printCluster(w io.Writer, cluster client.Cluster) {
	fmt.Fprintf(w, "Ready\t%t (according to %s)\nLeader\t%s\nEvent\t%d\nVenue version\t%d\n",
		cluster.IsReady, cluster.Hub, cmp.Or(cluster.Leader, "none"), cluster.Event, cluster.VenueVersion)
	fmt.Fprintf(w, "Clock\tmaster %s, epoch %d\n", cmp.Or(cluster.Clock.Master, "none"), cluster.Clock.Epoch)
	fmt.Fprintf(w, "Mode\t%s\n", cluster.Mode)
	ledShardCounts := map[string]int{}
	for _, shard := range cluster.Shards {
		ledShardCounts[shard.Leader]++
	}
	fmt.Fprintf(w, "Shards\t%d, of which %d without a leader\n", len(cluster.Shards), ledShardCounts[""])
	printNodes(w, cluster, ledShardCounts)
	printAlerts(w, cluster.Alerts)
}

func printNodes(w io.Writer, cluster client.Cluster, ledShardCounts map[string]int) {
	fmt.Fprintln(w, "\nNODE\tADDRESS\tROLE\tSTATE")
	gatewaysByState := map[string][]string{}
	for _, node := range cluster.Nodes {
		state, role := cmp.Or(quoteIfUnprintable(strings.Join(node.Problems, "; ")), "ok"), "learner"
		switch config.Name(node.Name).Role() {
		case config.RoleHub:
			if node.IsVoter {
				role = "voter"
			}
		case config.RoleAggregator:
			role = fmt.Sprintf("leads %d of %d shards", ledShardCounts[node.Name], len(cluster.Shards))
		default:
			gatewaysByState[state] = append(gatewaysByState[state], node.Name)
			continue
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", node.Name, node.Address, role, state)
	}
	for _, state := range slices.Sorted(maps.Keys(gatewaysByState)) {
		names := gatewaysByState[state]
		if state == "ok" || len(gatewaysByState) == 1 && len(names) > 1 {
			names = []string{fmt.Sprintf("%d gateways", len(names))}
		}
		for _, name := range names {
			fmt.Fprintf(w, "%s\t\t\t%s\n", name, state)
		}
	}
}

// printAlerts prints the alerts of one name together, so that forty gateways do not hide the hub that is their cause.
func printAlerts(w io.Writer, alerts []client.Alert) {
	const maxMessageCount = 3
	var names []string
	alertsByName := map[string][]client.Alert{}
	for _, alert := range alerts {
		if alertsByName[alert.Name] == nil {
			names = append(names, alert.Name)
		}
		alertsByName[alert.Name] = append(alertsByName[alert.Name], alert)
	}
	for _, name := range names {
		group := alertsByName[name]
		for _, alert := range group[:min(len(group), maxMessageCount)] {
			fmt.Fprintf(w, "\n%s %s: %s", strings.ToUpper(string(alert.Severity)), name, quoteIfUnprintable(alert.Message))
		}
		if len(group) > maxMessageCount {
			fmt.Fprintf(w, "\n  And %d more.", len(group)-maxMessageCount)
		}
		fmt.Fprintf(w, "\n  %s\n", group[0].Action)
	}
}
