package playout

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
)

func TestOutageTrackerFollowsOnlyLastingChanges(t *testing.T) {
	transmitting := control.NodeStatus{Details: json.RawMessage(`{"is_transmitting": true}`)}
	statusByCode := map[rune]control.NodeStatus{
		'T': transmitting,
		'I': {Details: json.RawMessage(`{"is_transmitting": false}`)},
		'S': {Age: control.StatusTimeout, Details: transmitting.Details},
	}
	tracker := newOutageTracker(4, nil, 0)
	for _, step := range []struct {
		second int
		// codes has a letter for each gateway: Transmitting, Idle, Stale or Unknown.
		codes    string
		expected []int
	}{
		{1, "TISU", []int{2}},
		{2, "TTSU", []int{2}},
		{3, "TISU", []int{2, 3}},
		{4, "TIST", []int{2, 3}},
		{5, "TIST", nil}, // Three of four are down.
		{6, "TIST", []int{1, 2}},
		{9, "TTTT", nil},
	} {
		statuses := map[config.Name]control.NodeStatus{}
		for gateway, code := range step.codes {
			if status, isKnown := statusByCode[code]; isKnown {
				statuses[config.NewName(config.RoleGateway, gateway)] = status
			}
		}
		if actual := tracker.update(statuses, time.Duration(step.second)*time.Second); !slices.Equal(actual, step.expected) {
			t.Errorf("at %d s the gateways %v are down, expected %v", step.second, actual, step.expected)
		}
	}
}
