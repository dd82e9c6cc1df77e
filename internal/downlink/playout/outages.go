package playout

import (
	"encoding/json"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/transmit"
)

// settleTime is how long a gateway must stay down, or up, before the plan changes. A plan tolerates
// one outage as it stands, so there is no need to follow a brief one.
const settleTime = 3 * time.Second

// outageTracker decides which gateways are in a lasting outage. It has an element for each gateway.
type outageTracker []gatewayState

type gatewayState struct {
	isDown bool
	// confirmedAt is the time of the last observation that agreed with isDown.
	confirmedAt time.Duration
}

func newOutageTracker(gatewayCount int, downGateways []int, now time.Duration) outageTracker {
	tracker := make(outageTracker, gatewayCount)
	for gateway := range tracker {
		tracker[gateway].confirmedAt = now
	}
	for _, gateway := range downGateways {
		tracker[gateway].isDown = true
	}
	return tracker
}

// update returns the gateways that are down, in ascending order. If most are, the fault is more
// likely this hub's or the whole venue's, and no plan would help, so it returns none.
func (t outageTracker) update(statuses map[config.Name]control.NodeStatus, now time.Duration) []int {
	var downGateways []int
	for gateway := range t {
		state := &t[gateway]
		status, isKnown := statuses[config.NewName(config.RoleGateway, gateway)]
		var details transmit.Status
		isSilent := isKnown && !status.IsUp() // That has already taken control.StatusTimeout.
		isDown := !isKnown || isSilent || json.Unmarshal(status.Details, &details) != nil || !details.IsTransmitting
		if isDown == state.isDown || isSilent || now-state.confirmedAt >= settleTime {
			*state = gatewayState{isDown, now}
		}
		if state.isDown {
			downGateways = append(downGateways, gateway)
		}
	}
	if 2*len(downGateways) > len(t) {
		return nil
	}
	return downGateways
}
