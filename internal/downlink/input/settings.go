package input

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venue"
)

const (
	maxInputCount    = 8
	maxSourceCount   = 32
	inputHubCount    = 2
	maxHoldSeconds   = 3600
	defaultHold      = time.Second
	defaultFade      = 2 * time.Second
	maxCueNumberSize = 64
)

// State is the input settings' section of the control log.
type State struct {
	Settings client.InputSettings `json:"settings"`
	// PortVersion changes only with the ports, so that other settings change without a gap in the picture.
	PortVersion uint32 `json:"port_version"`
}

// getRank returns 0 for the primary input hub, 1 for the standby, and -1 for any other.
func (s State) getRank(hub config.Name) int {
	if len(s.Settings.Inputs) == 0 {
		return -1
	}
	return slices.Index(s.Settings.Hubs, string(hub))
}

func (s State) getHold() time.Duration { return getDuration(s.Settings.HoldSeconds, defaultHold) }

func (s State) getFade() time.Duration { return getDuration(s.Settings.FadeSeconds, defaultFade) }

func getDuration(seconds *float64, defaultDuration time.Duration) time.Duration {
	if seconds == nil {
		return defaultDuration
	}
	return time.Duration(*seconds * float64(time.Second))
}

// applySettings stores valid settings, after choosing or checking the input hubs.
func applySettings(state State, settings client.InputSettings, membership control.Membership) (State, client.InputSettings, error) {
	if len(settings.Hubs) == 0 {
		for _, voter := range membership.Voters[:min(inputHubCount, len(membership.Voters))] {
			settings.Hubs = append(settings.Hubs, string(voter))
		}
	}
	for rank, hub := range settings.Hubs {
		isMember := slices.ContainsFunc(membership.Hubs, func(member config.Member) bool { return string(member.Name) == hub })
		if !isMember || slices.Index(settings.Hubs, hub) != rank || rank >= inputHubCount {
			return state, settings, fmt.Errorf("hubs[%d] is %.40q, expected at most %d different hubs of the cluster", rank, hub, inputHubCount)
		}
	}
	settings.Inputs = append([]client.Input{}, settings.Inputs...)
	if !reflect.DeepEqual(settings.Inputs, state.Settings.Inputs) || settings.PortPerHub != state.Settings.PortPerHub {
		state.PortVersion++
	}
	state.Settings = settings
	return state, settings, nil
}

// validateSettings checks everything except the hubs.
func validateSettings(settings client.InputSettings, v *venue.Venue) error {
	if len(settings.Inputs) > maxInputCount {
		return fmt.Errorf("there are %d inputs, expected at most %d", len(settings.Inputs), maxInputCount)
	}
	ports := map[uint16]bool{}
	for index, input := range settings.Inputs {
		resolved, err := newPatch(input, v)
		if err == nil && ports[resolved.address.Port()] {
			err = fmt.Errorf("port %d is used by an earlier input", resolved.address.Port())
		}
		if err != nil {
			return fmt.Errorf("inputs[%d]: %w", index, err)
		}
		ports[resolved.address.Port()] = true
	}
	if len(settings.FallbackCue) > maxCueNumberSize {
		return fmt.Errorf("fallback_cue has %d bytes, expected at most %d", len(settings.FallbackCue), maxCueNumberSize)
	}
	return errors.Join(checkSeconds("hold", settings.HoldSeconds), checkSeconds("fade", settings.FadeSeconds))
}

func checkSeconds(name string, seconds *float64) error {
	if value := *cmp.Or(seconds, new(float64)); math.IsNaN(value) || value < 0 || value > maxHoldSeconds {
		return fmt.Errorf("%s is %v, expected 0 to %d seconds", name, value, maxHoldSeconds)
	}
	return nil
}

func checkChoice(name, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %.40q, expected one of %v", name, value, choices)
	}
	return nil
}

func parseAddress(name, text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil || !address.Addr().Is4() || address.Port() == 0 {
		return address, fmt.Errorf("%s is %.60q, expected an IPv4 address and a port, such as 10.0.0.5:5568", name, text)
	}
	return address, nil
}

func parseSources(texts []string) ([]netip.Prefix, error) {
	if len(texts) == 0 || len(texts) > maxSourceCount {
		return nil, fmt.Errorf("sources has %d entries, expected 1 to %d", len(texts), maxSourceCount)
	}
	prefixes := make([]netip.Prefix, len(texts))
	for index, text := range texts {
		if address, err := netip.ParseAddr(text); err == nil {
			prefixes[index] = netip.PrefixFrom(address, address.BitLen())
		} else if prefix, err := netip.ParsePrefix(text); err == nil {
			prefixes[index] = prefix
		}
		if !prefixes[index].Addr().Is4() {
			return nil, fmt.Errorf("sources[%d] is %.60q, expected an IPv4 address or prefix", index, text)
		}
	}
	return prefixes, nil
}
