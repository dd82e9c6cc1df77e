package scenario

import (
	"bytes"
	"errors"

	"go.yaml.in/yaml/v3"
)

// Encode returns a file that [Parse] reads as an equal scenario.
func (s *Scenario) Encode() ([]byte, error) {
	file := *s
	if file.Venue.SeatsFile != "" {
		file.Venue = Venue{SeatsFile: s.Venue.SeatsFile, GatewaysFile: s.Venue.GatewaysFile}
	}
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(file), encoder.Close())
	return text.Bytes(), err
}

// MarshalYAML implements [yaml.Marshaler]. It writes the event on one line.
func (e Event) MarshalYAML() (any, error) {
	type plainEvent Event
	var node yaml.Node
	if err := node.Encode(plainEvent(e)); err != nil {
		return nil, err
	}
	node.Style = yaml.FlowStyle
	if e.Action == ActionRebootBands && !e.Burst { // An omitted key would mean true.
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: "burst"}, &yaml.Node{Kind: yaml.ScalarNode, Value: "false"})
	}
	return &node, nil
}
