package playout

import (
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/plan"
	"github.com/serinth-live/serinth/radio"
)

// activationDelay lets every hub load a plan before it sends the plan's first frame.
const activationDelay = 750 * time.Millisecond

// PlanState is the control section that names the current transmit plan.
type PlanState struct {
	// Version is the log index of the plan, or 0 if there is none.
	Version uint32 `json:"version"`
	// FirstFrame is the frame at which the plan replaces the previous one.
	FirstFrame uint32 `json:"first_frame"`
	PlanSummary
}

// PlanSummary is what the leader proposes.
type PlanSummary struct {
	Hash         control.Hash `json:"hash"`
	VenueVersion uint32       `json:"venue_version"`
	// DownGateways lists the indexes of the gateways on which the plan does not rely.
	DownGateways []int `json:"down_gateways"`
	// Forecast assumes that all gateways transmit.
	Forecast plan.Forecast `json:"forecast"`
}

func (s *Service) applyPlan(state PlanState, summary PlanSummary, meta control.Meta) (PlanState, struct{}, error) {
	if version := s.machine.Venue.Get().Version; summary.VenueVersion != version {
		return state, struct{}{}, fmt.Errorf("%w: plan is for venue version %d, current is %d", control.ErrConflict, summary.VenueVersion, version)
	}
	return PlanState{uint32(meta.Index), radio.GetFrameAt(meta.ReceivedAt.Add(activationDelay)), summary}, struct{}{}, nil
}
