package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"

	"github.com/serinth-live/serinth/client"
)

// ParseSettings reads a settings file, which is one YAML document. An unknown key is an error that names its line.
func ParseSettings(data []byte) (client.InputSettings, error) {
	var settings client.InputSettings
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return settings, err
	} else if settings.Inputs == nil {
		return settings, errors.New(`the key inputs is missing or has no value; write "inputs: []" to switch all input off`)
	}
	var next yaml.Node
	if err := decoder.Decode(&next); err == nil {
		return settings, fmt.Errorf("line %d: a second YAML document starts, expected one", next.Line)
	} else if !errors.Is(err, io.EOF) {
		return settings, err
	}
	return settings, nil
}
