package input

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	statusMethod  = "input.status"
	statusTimeout = 500 * time.Millisecond
)

var (
	roleNames = [inputHubCount]string{"primary", "standby"}

	inputLabels  = []string{"input", "protocol"}
	sourceLabels = []string{"input", "protocol", "source"}

	packetsMetric       = prometheus.NewDesc("serinth_input_packets_total", "Datagrams on a lighting input, by outcome.", append(inputLabels, "outcome"), nil)
	sourcePacketsMetric = prometheus.NewDesc("serinth_input_source_packets_total", "Datagrams from one lighting source.", sourceLabels, nil)
	sourceLossMetric    = prometheus.NewDesc("serinth_input_source_lost_packets_total", "Gaps in one lighting source's sequence numbers.", sourceLabels, nil)
	sourceErrorsMetric  = prometheus.NewDesc("serinth_input_source_errors_total", "Malformed, out-of-order or refused datagrams from one lighting source.", sourceLabels, nil)
)

// GetStatus returns what this hub receives, without its role.
func (s *Service) GetStatus() client.InputHubStatus {
	status := client.InputHubStatus{Hub: string(s.env.Config.Name), Inputs: s.status.Get(), LastCommandError: s.lastCommandError.Get()}
	if err := s.layout.Get().err; err != nil {
		status.Error = err.Error()
	}
	return status
}

// GetProblems returns why this hub does not listen as the settings say.
func (s *Service) GetProblems() (problems []string) {
	state, status := s.State.Get(), s.GetStatus()
	switch {
	case state.getRank(s.env.Config.Name) < 0:
	case status.Error != "":
		problems = append(problems, status.Error)
	case len(status.Inputs) != len(state.Settings.Inputs):
		problems = append(problems, "is opening its lighting inputs")
	}
	for _, input := range status.Inputs {
		if input.Error != "" {
			problems = append(problems, fmt.Sprintf("%s input: %s", input.Protocol, input.Error))
		}
	}
	return problems
}

// ReadReport asks the input hubs for their status. One that does not answer is reported with an error.
func (s *Service) ReadReport(ctx context.Context) client.InputReport {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	settings := s.State.Get().Settings
	if len(settings.Inputs) == 0 {
		settings.Hubs = nil
	}
	report := client.InputReport{Hubs: make([]client.InputHubStatus, len(settings.Hubs))}
	var calls sync.WaitGroup
	for rank, name := range settings.Hubs {
		calls.Go(func() {
			status, err := s.fetchStatus(ctx, config.Name(name))
			if err != nil {
				status = client.InputHubStatus{Hub: name, Error: err.Error(), Inputs: []client.InputStatus{}}
			}
			status.Role = roleNames[rank]
			report.Hubs[rank] = status
		})
	}
	calls.Wait()
	return report
}

func (s *Service) fetchStatus(ctx context.Context, hub config.Name) (client.InputHubStatus, error) {
	if hub == s.env.Config.Name {
		return s.GetStatus(), nil
	}
	member, isMember := s.machine.Membership.Get().GetMember(hub)
	if !isMember {
		return client.InputHubStatus{}, fmt.Errorf("%s has left the cluster; name another input hub", hub)
	}
	return transport.Call[client.InputHubStatus](ctx, s.endpoint, member, statusMethod, struct{}{})
}

func (s *Service) collectMetrics(metrics chan<- prometheus.Metric) {
	for index, input := range s.status.Get() {
		send := func(metric *prometheus.Desc, count uint64, label string) {
			metrics <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(count), strconv.Itoa(index), input.Protocol, label)
		}
		for result, count := range input.Packets {
			send(packetsMetric, count, result)
		}
		for _, source := range input.Sources {
			send(sourcePacketsMetric, source.PacketCount, source.Address)
			send(sourceLossMetric, source.LostPacketCount, source.Address)
			send(sourceErrorsMetric, source.ErrorCount, source.Address)
		}
	}
}
