package main

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/serinth-live/serinth/internal/config"
)

func init() { registerCommand(newInitCommand) }

// Offsets from --base-port. Each further node of a role on the same host adds portsPerMachine.
const (
	hubPortOffset = iota
	apiPortOffset
	aggregatorPortOffset
	portsPerMachine
)

type initOptions struct {
	directory                                      string
	hubHosts, aggregatorHosts                      []string
	gatewayCount, basePort, voterCount, shardCount int
}

func newInitCommand() *cobra.Command {
	var options initOptions
	cmd := &cobra.Command{
		Use:   "init --dir DIR [--hosts HOST,HOST,HOST]",
		Short: "Create the keys and configuration of a new cluster",
		Long: `Create the keys and configuration of a new cluster.

DIR gets one directory for each node, to be moved to that node's machine, and the
operator's files: authority.yaml (the root secret), ca.pem, operator.token and reader.token.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := options.buildCluster()
			if err != nil {
				return exitError{exitCodeBadInput, err}
			}
			if err := options.writeCluster(cluster); err != nil {
				return fmt.Errorf("initialise %s: %w", options.directory, err)
			}
			cmd.PrintErrf("Wrote %d hubs, %d aggregators and %d gateways to %s.\n", len(cluster.Hubs), len(cluster.Aggregators), options.gatewayCount, options.directory)
			for _, hub := range cluster.Hubs {
				cmd.PrintErrf("Console of %s: %s\n", hub.Name, hub.APIURL())
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.directory, "dir", "", "output directory")
	flags.StringSliceVar(&options.hubHosts, "hosts", []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, "host name or IP address of each hub")
	flags.StringSliceVar(&options.aggregatorHosts, "aggregator-hosts", nil, "host of each aggregator (default: those of --hosts)")
	flags.IntVar(&options.gatewayCount, "gateways", 40, "number of gateways")
	flags.IntVar(&options.basePort, "base-port", 7400, "hub port; the API and the aggregator use the next two")
	flags.IntVar(&options.voterCount, "voters", 0, "number of voting hubs (default 3)")
	flags.IntVar(&options.shardCount, "shards", 0, "number of shards (default: two for each aggregator)")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func (o initOptions) buildCluster() (config.Cluster, error) {
	if o.aggregatorHosts == nil {
		o.aggregatorHosts = o.hubHosts
	}
	if maxPort := 65535 - portsPerMachine*max(len(o.hubHosts), len(o.aggregatorHosts)); o.basePort < 1 || o.basePort > maxPort {
		return config.Cluster{}, fmt.Errorf("--base-port is %d, expected 1 to %d", o.basePort, maxPort)
	}
	if o.gatewayCount < 0 || o.gatewayCount > 4096 {
		return config.Cluster{}, fmt.Errorf("--gateways is %d, expected 0 to 4096", o.gatewayCount)
	}
	for _, host := range slices.Concat(o.hubHosts, o.aggregatorHosts) {
		if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return config.Cluster{}, fmt.Errorf("host %q must be a name or an IP address without a port; set ports with --base-port", host)
		}
	}
	hubs := o.buildMembers(config.RoleHub, o.hubHosts, hubPortOffset)
	for index, api := range o.buildMembers(config.RoleHub, o.hubHosts, apiPortOffset) {
		hubs[index].APIAddress = api.Address
	}
	cluster := config.NewCluster(hubs, o.buildMembers(config.RoleAggregator, o.aggregatorHosts, aggregatorPortOffset))
	if o.voterCount != 0 {
		cluster.VoterCount = o.voterCount
	}
	if o.shardCount != 0 {
		cluster.ShardCount = o.shardCount
	}
	return cluster, cluster.Validate()
}

func (o initOptions) buildMembers(role config.Role, hosts []string, portOffset int) []config.Member {
	members := make([]config.Member, len(hosts))
	countByHost := map[string]int{}
	for index, host := range hosts {
		port := o.basePort + portOffset + portsPerMachine*countByHost[host]
		countByHost[host]++
		members[index] = config.Member{Name: config.NewName(role, index), Address: net.JoinHostPort(host, strconv.Itoa(port))}
	}
	return members
}

func (o initOptions) writeCluster(cluster config.Cluster) error {
	authority, err := config.GenerateAuthority()
	if err != nil {
		return err
	}
	if err := authority.WriteOperatorFiles(o.directory, cluster); err != nil {
		return err
	}
	members := slices.Concat(cluster.Hubs, cluster.Aggregators)
	for index := range o.gatewayCount {
		members = append(members, config.Member{Name: config.NewName(config.RoleGateway, index)})
	}
	for _, member := range members {
		if err := authority.WriteNode(filepath.Join(o.directory, member.Name.DirectoryName()), cluster, member, true); err != nil {
			return err
		}
	}
	return nil
}
