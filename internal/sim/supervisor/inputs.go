package supervisor

import (
	"context"
	"slices"

	"github.com/serinth-live/serinth/client"
)

// setInputs makes the input hubs listen as the scenario says, and waits until they do.
func (m *Machine) setInputs(ctx context.Context) error {
	settings := client.InputSettings{PortPerHub: len(m.options.Hosts) <= 1}
	for _, input := range m.options.Scenario.Inputs {
		converted := client.Input{Protocol: input.Protocol, Listen: input.Listen, Sources: input.Sources}
		if input.Protocol == "sacn" || input.Protocol == "artnet" {
			converted.ChannelsPerUniverse = input.ChannelsPerUniverse
		}
		settings.Inputs = append(settings.Inputs, converted)
	}
	if len(settings.Inputs) == 0 {
		return nil
	}
	if _, err := m.API.SetInputs(ctx, settings); err != nil {
		return err
	}
	return pollUntil(ctx, func() bool {
		report, err := m.API.GetInputReport(ctx)
		return err == nil && len(report.Hubs) > 0 && !slices.ContainsFunc(report.Hubs, func(hub client.InputHubStatus) bool { return len(hub.Inputs) == 0 })
	})
}
