package scenario

import (
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/downlink/feed"
	"github.com/serinth-live/serinth/internal/venue"
)

// Scenario describes one run. Its times count from the start of the show.
type Scenario struct {
	Name     string        `yaml:"name"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	Venue    Venue         `yaml:"venue"`
	Cluster  Cluster       `yaml:"cluster"`
	Radio    Radio         `yaml:"radio"`
	Bands    Bands         `yaml:"bands"`
	// Media maps the names that cues use to files. [Load] makes the paths absolute.
	Media map[string]string `yaml:"media,omitempty"`
	// Cues and Events are sorted by time; equal times keep the file's order.
	Cues   []Cue   `yaml:"cues,omitempty"`
	Inputs []Input `yaml:"inputs,omitempty"`
	Events []Event `yaml:"events,omitempty"`
}

// Venue selects a built-in layout or a pair of CSV files. With files, [Load] makes both paths
// absolute and sets BandCount and GatewayCount from their content.
type Venue struct {
	Layout       venue.Shape `yaml:"layout,omitempty"`
	DiameterM    float64     `yaml:"diameter_m,omitempty"`
	BandCount    int         `yaml:"band_count,omitempty"`
	GatewayCount int         `yaml:"gateway_count,omitempty"`
	SeatsFile    string      `yaml:"seats_file,omitempty"`
	GatewaysFile string      `yaml:"gateways_file,omitempty"`
}

// Cluster sizes the nodes. A count of 0, where allowed, selects the default.
type Cluster struct {
	HubCount        int     `yaml:"hub_count"`
	AggregatorCount int     `yaml:"aggregator_count"`
	VoterCount      int     `yaml:"voter_count,omitempty"`
	ShardCount      int     `yaml:"shard_count,omitempty"`
	CrowdCount      int     `yaml:"crowd_count,omitempty"`
	ClockDriftPPM   float64 `yaml:"clock_drift_ppm"`
	// CoresPerMachine pins hub N and aggregator N to that many shared cores. 0 pins nothing.
	CoresPerMachine int            `yaml:"cores_per_machine,omitempty"`
	FeedTransport   feed.Transport `yaml:"feed_transport,omitempty"`
}

// Radio describes the medium between gateways and bands.
type Radio struct {
	Loss   float64 `yaml:"loss"`
	RangeM float64 `yaml:"range_m"`
	// BurstLength is the mean number of consecutive packets lost on one link.
	BurstLength          float64 `yaml:"burst_length"`
	MaxGatewaysPerReport int     `yaml:"max_gateways_per_report"`
	// UplinkChannels is a gateway's number of receive channels. 0 disables collisions.
	UplinkChannels int        `yaml:"uplink_channels"`
	DownlinkKbps   int        `yaml:"downlink_kbps"`
	GroupSize      int        `yaml:"group_size"`
	DeadZones      []DeadZone `yaml:"dead_zones,omitempty"`
}

// GetModel returns the part of r that the hub's planner is told.
func (r Radio) GetModel() venue.RadioModel {
	return venue.RadioModel{RangeM: r.RangeM, Loss: r.Loss, DownlinkKbps: r.DownlinkKbps, GroupSize: r.GroupSize}
}

// DeadZone is a disc with additional loss in both directions.
type DeadZone struct {
	XM      float64       `yaml:"x_m"`
	YM      float64       `yaml:"y_m"`
	RadiusM float64       `yaml:"radius_m"`
	Loss    float64       `yaml:"loss"`
	Start   time.Duration `yaml:"start"`
	// Duration is 0 for a zone that never ends.
	Duration time.Duration `yaml:"duration,omitempty"`
}

// Bands describes the behaviour of the wristbands and their wearers.
type Bands struct {
	ReportInterval    time.Duration `yaml:"report_interval"`
	ClockDriftPPM     float64       `yaml:"clock_drift_ppm"`
	ShakeZipf         float64       `yaml:"shake_zipf"`
	HotFraction       float64       `yaml:"hot_fraction"`
	HotReportInterval time.Duration `yaml:"hot_report_interval"`
}

// Cue is a request to POST /v1/cues at a given time.
type Cue struct {
	At     time.Duration  `yaml:"at"`
	Effect string         `yaml:"effect"`
	Params map[string]any `yaml:"params,omitempty"`
}

// Input is a lighting protocol that the hubs listen for.
type Input struct {
	Protocol            string   `yaml:"protocol"`
	Listen              string   `yaml:"listen"`
	Sources             []string `yaml:"sources"`
	ChannelsPerUniverse int      `yaml:"channels_per_universe"`
}

// NewDefault returns the arena, without a name, cues or events.
func NewDefault() *Scenario {
	layout, model := venue.ArenaLayout, venue.DefaultRadioModel
	return &Scenario{
		Seed:     1,
		Duration: 40 * time.Second,
		Venue:    Venue{Layout: layout.Shape, DiameterM: layout.DiameterM, BandCount: layout.SeatCount, GatewayCount: layout.GatewayCount},
		Cluster:  Cluster{HubCount: 3, AggregatorCount: 3, ClockDriftPPM: 50},
		Radio:    Radio{Loss: model.Loss, RangeM: model.RangeM, BurstLength: 1, MaxGatewaysPerReport: 10, DownlinkKbps: model.DownlinkKbps},
		Bands: Bands{
			ReportInterval: 3100 * time.Millisecond, ClockDriftPPM: 100, ShakeZipf: 1.1,
			HotFraction: 0.01, HotReportInterval: 300 * time.Millisecond,
		},
	}
}

// NewPeakArena returns the arena at four times its report rate, without cues or events.
func NewPeakArena() *Scenario {
	s := NewDefault()
	s.Name = "arena"
	s.Bands.ReportInterval /= 4
	s.Bands.HotReportInterval /= 4
	return s
}

// BuildVenue generates or reads the venue. Every call returns an equal one.
func (s *Scenario) BuildVenue() (*venue.Venue, error) {
	if s.Venue.SeatsFile != "" {
		return venue.LoadFiles(s.Venue.SeatsFile, s.Venue.GatewaysFile, venue.ImportOptions{})
	}
	return venue.Generate(venue.Layout{
		Shape: s.Venue.Layout, DiameterM: s.Venue.DiameterM,
		SeatCount: s.Venue.BandCount, GatewayCount: s.Venue.GatewayCount, Seed: s.Seed,
	})
}

// CountNodes returns the number of hubs, aggregators or gateways, and 0 for any other role.
func (s *Scenario) CountNodes(role config.Role) int {
	switch role {
	case config.RoleHub:
		return s.Cluster.HubCount
	case config.RoleAggregator:
		return s.Cluster.AggregatorCount
	case config.RoleGateway:
		return s.Venue.GatewayCount
	default:
		return 0
	}
}

// CountMachines returns the number of machine/N targets.
func (s *Scenario) CountMachines() int { return max(s.Cluster.HubCount, s.Cluster.AggregatorCount) }
