package config

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
)

const (
	// FormatVersion is the version of node.yaml and of the authority file.
	FormatVersion = 1
	// NodeFile is the name of the configuration file in a node's directory.
	NodeFile = "node.yaml"
	// BootstrapFile is the only permission to create Raft groups from nothing, when a data directory contains it.
	// A node whose data directory is empty lacks it, and therefore joins as a node that lost its disk.
	BootstrapFile = "bootstrap"
)

// Key is a 128-bit MAC key. Its text form is hexadecimal.
type Key [16]byte

// MarshalText implements [encoding.TextMarshaler].
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Key) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// IsZero reports whether k is unset.
func (k Key) IsZero() bool { return k == Key{} }

func decodeHex(destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("key has %d hexadecimal digits, expected %d", len(text), expected)
	}
	_, err := hex.Decode(destination, text)
	return err
}

// Member is the name and the addresses of a node.
type Member struct {
	Name Name `yaml:"name" json:"name"`
	// Address is host:port, for both TCP and UDP.
	Address string `yaml:"address" json:"address"`
	// APIAddress is the host:port of a hub's HTTP API.
	APIAddress string `yaml:"api_address,omitempty" json:"api_address,omitempty"`
}

// APIURL returns the base URL of a hub's API: plain HTTP on loopback, HTTPS elsewhere.
func (m Member) APIURL() string {
	if IsLoopback(m.APIAddress) {
		return "http://" + m.APIAddress
	}
	return "https://" + m.APIAddress
}

// IsLoopback reports whether the host of address is "localhost" or a loopback IP address.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "localhost" || net.ParseIP(host).IsLoopback())
}

// Cluster is the initial membership. Later changes are kept in the control log.
type Cluster struct {
	Hubs        []Member `yaml:"hubs" json:"hubs"`
	Aggregators []Member `yaml:"aggregators" json:"aggregators"`
	// VoterCount is the number of leading Hubs that vote. The others are learners.
	VoterCount int `yaml:"voter_count" json:"voter_count"`
	// ShardCount is fixed for the life of the cluster.
	ShardCount int `yaml:"shard_count" json:"shard_count"`
}

// NewCluster returns a cluster of the given members with the default voter and shard counts.
func NewCluster(hubs, aggregators []Member) Cluster {
	// Two shards for each aggregator let the leaders of a lost aggregator spread over two survivors.
	return Cluster{Hubs: hubs, Aggregators: aggregators, VoterCount: min(3, len(hubs)), ShardCount: 2 * len(aggregators)}
}

// Validate reports the first inconsistency in c.
func (c Cluster) Validate() error {
	if c.VoterCount < 1 || c.VoterCount > len(c.Hubs) {
		return fmt.Errorf("voter_count is %d, expected 1 to the hub count %d", c.VoterCount, len(c.Hubs))
	}
	if len(c.Aggregators) == 0 || c.ShardCount < 1 {
		return fmt.Errorf("cluster has %d aggregators and shard_count %d, expected at least 1 of each", len(c.Aggregators), c.ShardCount)
	}
	return errors.Join(validateMembers(c.Hubs, RoleHub), validateMembers(c.Aggregators, RoleAggregator))
}

func validateMembers(members []Member, role Role) error {
	names := map[Name]bool{}
	for _, member := range members {
		if _, err := ParseName(string(member.Name)); err != nil {
			return err
		}
		if member.Name.Role() != role || names[member.Name] {
			return fmt.Errorf("%s is listed twice or is not a %s", member.Name, role)
		}
		names[member.Name] = true
		if _, _, err := net.SplitHostPort(member.Address); err != nil {
			return fmt.Errorf("address of %s: %w", member.Name, err)
		}
	}
	return nil
}

// Secrets holds the symmetric keys and tokens of one node. Those that its role does not need are zero.
type Secrets struct {
	// BroadcastKey authenticates tiles and beacons.
	BroadcastKey Key `yaml:"broadcast_key,omitempty"`
	// BandMasterKey derives each band's own key.
	BandMasterKey Key `yaml:"band_master_key,omitempty"`
	// ClockKey authenticates clock probes.
	ClockKey      Key    `yaml:"clock_key,omitempty"`
	OperatorToken string `yaml:"operator_token,omitempty"`
	ReaderToken   string `yaml:"reader_token,omitempty"`
}

// Node is the content of node.yaml.
type Node struct {
	FormatVersion int  `yaml:"format_version"`
	Name          Name `yaml:"name"`
	// ListenAddress is the host:port for traffic between nodes. It is empty for a node that only dials.
	ListenAddress    string `yaml:"listen_address,omitempty"`
	APIListenAddress string `yaml:"api_listen_address,omitempty"`
	// DataDirectory is relative to the file. [Load] resolves it.
	DataDirectory string      `yaml:"data_directory"`
	Cluster       Cluster     `yaml:"cluster"`
	Secrets       Secrets     `yaml:"secrets"`
	TLS           Credentials `yaml:"tls"`
}

// Load reads and validates the node.yaml at path. Path may also name the directory that contains it.
func Load(path string) (*Node, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, NodeFile)
	}
	var node Node
	if err := readYAML(path, &node); err != nil {
		return nil, err
	}
	if err := node.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !filepath.IsAbs(node.DataDirectory) {
		node.DataDirectory = filepath.Join(filepath.Dir(path), node.DataDirectory)
	}
	return &node, nil
}

func (n *Node) validate() error {
	if _, err := ParseName(string(n.Name)); err != nil {
		return err
	}
	if err := n.Secrets.validate(n.Name.Role()); err != nil {
		return err
	}
	certificate, _, err := n.TLS.Parse()
	if err != nil {
		return err
	}
	if subject := certificate.Leaf.Subject.CommonName; subject != string(n.Name) {
		return fmt.Errorf("name is %s, but tls.certificate was issued to %s", n.Name, subject)
	}
	return n.Cluster.Validate()
}

// selectForRole returns the subset of s that role needs.
func (s Secrets) selectForRole(role Role) Secrets {
	switch role {
	case RoleAggregator:
		return Secrets{BandMasterKey: s.BandMasterKey}
	case RoleGateway:
		return Secrets{BroadcastKey: s.BroadcastKey, ClockKey: s.ClockKey}
	case RoleCrowd:
		return Secrets{BroadcastKey: s.BroadcastKey, BandMasterKey: s.BandMasterKey, ReaderToken: s.ReaderToken}
	default:
		return s
	}
}

// validate refuses a missing key, which would otherwise authenticate packets with all zeros.
func (s Secrets) validate(role Role) error {
	required := Secrets{Key{1}, Key{1}, Key{1}, "1", "1"}.selectForRole(role)
	for field, isMissing := range map[string]bool{
		"broadcast_key":   s.BroadcastKey.IsZero() && !required.BroadcastKey.IsZero(),
		"band_master_key": s.BandMasterKey.IsZero() && !required.BandMasterKey.IsZero(),
		"clock_key":       s.ClockKey.IsZero() && !required.ClockKey.IsZero(),
		"operator_token":  s.OperatorToken == "" && required.OperatorToken != "",
		"reader_token":    s.ReaderToken == "" && required.ReaderToken != "",
	} {
		if isMissing {
			return fmt.Errorf("secrets.%s is required for the role %s", field, role)
		}
	}
	return nil
}

// readYAML decodes the file at path into value, refusing unknown keys and other format versions.
func readYAML(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header struct {
		FormatVersion int `yaml:"format_version"`
	}
	if err := yaml.Unmarshal(data, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header.FormatVersion != FormatVersion {
		return fmt.Errorf("%s: format_version is %d, but this version of serinth reads %d", path, header.FormatVersion, FormatVersion)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
