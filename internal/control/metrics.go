package control

import (
	"bytes"
	"errors"
	"io"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/serinth-live/serinth/internal/config"
)

func encodeMetrics(gatherer prometheus.Gatherer) ([]byte, error) {
	families, err := gatherer.Gather()
	var buffer bytes.Buffer
	for _, family := range families {
		if _, err := protodelim.MarshalTo(&buffer, family); err != nil {
			return nil, err
		}
	}
	return buffer.Bytes(), err
}

// encodedMetrics is the output of encodeMetrics.
type encodedMetrics []byte

// Gather implements [prometheus.Gatherer].
func (data encodedMetrics) Gather() ([]*dto.MetricFamily, error) {
	var families []*dto.MetricFamily
	for reader := bytes.NewReader(data); ; {
		family := &dto.MetricFamily{}
		if err := protodelim.UnmarshalFrom(reader, family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return families, err
		}
		families = append(families, family)
	}
}

// LabelWithNode returns a gatherer that adds the label node to each of gatherer's metrics.
func LabelWithNode(name config.Name, gatherer prometheus.Gatherer) prometheus.Gatherer {
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := gatherer.Gather()
		label := &dto.LabelPair{Name: new("node"), Value: new(string(name))}
		for _, family := range families {
			for _, metric := range family.Metric {
				metric.Label = append([]*dto.LabelPair{label}, metric.Label...)
			}
		}
		return families, err
	})
}
