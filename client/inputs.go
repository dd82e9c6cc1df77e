package client

import (
	"context"
	"net/http"
)

// InputSettings says which lighting protocols the hubs listen for. docs/lighting-input.md explains each field.
type InputSettings struct {
	Inputs      []Input  `json:"inputs" yaml:"inputs" doc:"Of the inputs that receive pixels, the first one shows. Empty switches all input off"`
	Hubs        []string `json:"hubs,omitempty" yaml:"hubs,omitempty" doc:"The primary and the standby input hub. Default: the first two voters"`
	PortPerHub  bool     `json:"port_per_hub,omitempty" yaml:"port_per_hub,omitempty" doc:"Hub N adds N to each port, for hubs that share a machine"`
	HoldSeconds *float64 `json:"hold,omitempty" yaml:"hold,omitempty" doc:"How long the last frame stays after its source is lost. Default: 1"`
	FadeSeconds *float64 `json:"fade,omitempty" yaml:"fade,omitempty" doc:"How long it then takes to fade out. Default: 2"`
	FallbackCue string   `json:"fallback_cue,omitempty" yaml:"fallback_cue,omitempty" doc:"The number of the show's cue to fade to. Default: fade to black"`
}

// Input is one UDP port of one protocol.
type Input struct {
	Protocol  string   `json:"protocol" yaml:"protocol" doc:"sacn, artnet, ddp or osc"`
	Listen    string   `json:"listen" yaml:"listen" doc:"IPv4 address and port. Multicast and broadcast need 0.0.0.0"`
	Sources   []string `json:"sources" yaml:"sources" doc:"The IPv4 addresses or prefixes that may send"`
	Interface string   `json:"interface,omitempty" yaml:"interface,omitempty" doc:"The network interface on which sACN joins multicast groups. Default: the default route's"`

	Patch               string `json:"patch,omitempty" yaml:"patch,omitempty" doc:"What one pixel is: seats, sections, raster or none. Default: seats"`
	FirstUniverse       *int   `json:"first_universe,omitempty" yaml:"first_universe,omitempty" doc:"Default: 1 for sACN, 0 for Art-Net"`
	ChannelsPerUniverse int    `json:"channels_per_universe,omitempty" yaml:"channels_per_universe,omitempty" doc:"510, or 512 to let pixels span universes. Default: 510"`
	Width               int    `json:"width,omitempty" yaml:"width,omitempty" doc:"Of a raster"`
	Height              int    `json:"height,omitempty" yaml:"height,omitempty" doc:"Of a raster"`
	Mapping             string `json:"mapping,omitempty" yaml:"mapping,omitempty" doc:"Of a raster: top or unrolled"`
	Fit                 string `json:"fit,omitempty" yaml:"fit,omitempty" doc:"Of a raster: contain, cover or stretch"`

	ControlUniverse *int `json:"control_universe,omitempty" yaml:"control_universe,omitempty" doc:"The universe of the control fixture. Default: there is none"`
	ControlAddress  int  `json:"control_address,omitempty" yaml:"control_address,omitempty" doc:"Its first channel. Default: 1"`

	ChasesTimecode bool   `json:"timecode,omitempty" yaml:"timecode,omitempty" doc:"Fire the show's cues from Art-Net timecode"`
	Feedback       string `json:"feedback,omitempty" yaml:"feedback,omitempty" doc:"IPv4 address and port to which OSC totals are sent"`
}

// InputReport is what the input hubs receive.
type InputReport struct {
	Hubs []InputHubStatus `json:"hubs" doc:"The primary, then the standby"`
}

// InputHubStatus is what one input hub receives.
type InputHubStatus struct {
	Hub    string        `json:"hub"`
	Role   string        `json:"role" doc:"primary or standby"`
	Error  string        `json:"error,omitempty" doc:"Why the hub did not answer"`
	Inputs []InputStatus `json:"inputs"`
	// LastCommandError describes the newest command from a desk that did not take effect.
	LastCommandError string `json:"last_command_error,omitempty"`
}

// InputStatus is the state of one [Input] on one hub.
type InputStatus struct {
	Protocol string            `json:"protocol"`
	Listen   string            `json:"listen"`
	Error    string            `json:"error,omitempty" doc:"Why the port or a multicast group is not open"`
	Packets  map[string]uint64 `json:"packets" doc:"Counts by outcome since the port was opened"`
	Sources  []InputSource     `json:"sources"`
	// LastUnlistedSource helps to find an address that is missing from Input.Sources.
	LastUnlistedSource string `json:"last_unlisted_source,omitempty"`
	Timecode           string `json:"timecode,omitempty" doc:"The last timecode received"`
	TimecodeState      string `json:"timecode_state,omitempty" doc:"stopped, locked or free_running"`
}

// InputSource is one address that sends to an input.
type InputSource struct {
	Address          string  `json:"address"`
	Name             string  `json:"name,omitempty" doc:"The name that an sACN source gives itself"`
	Priority         int     `json:"priority,omitempty"`
	IsActive         bool    `json:"active"`
	PacketsPerSecond float64 `json:"packets_per_second"`
	PacketCount      uint64  `json:"packets"`
	LostPacketCount  uint64  `json:"lost_packets" doc:"Gaps in sequence numbers"`
	ErrorCount       uint64  `json:"errors"`
	LastError        string  `json:"last_error,omitempty"`
}

// GetInputs reads the input settings.
func (c *Client) GetInputs(ctx context.Context) (InputSettings, error) {
	return doJSON[InputSettings](ctx, c, Request{Path: "/v1/inputs"})
}

// SetInputs replaces the input settings, and returns them with the input hubs filled in.
func (c *Client) SetInputs(ctx context.Context, settings InputSettings) (InputSettings, error) {
	return doJSON[InputSettings](ctx, c, Request{Method: http.MethodPut, Path: "/v1/inputs", Body: settings})
}

// GetInputReport reads each input hub's sources, rates and errors.
func (c *Client) GetInputReport(ctx context.Context) (InputReport, error) {
	return doJSON[InputReport](ctx, c, Request{Path: "/v1/inputs/status"})
}

// ExportPatch returns, as CSV, the universe and channel of every seat, section or control channel.
func (c *Client) ExportPatch(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/inputs/patch.csv"})
}
