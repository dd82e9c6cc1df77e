package plan

import (
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

// Forecast is the share of seat-frames that a plan delivers if packets are lost independently, as
// the radio model predicts.
type Forecast struct {
	OnTimeShare       float64 `json:"on_time_share"`
	WorstSectionShare float64 `json:"worst_section_share"`
	// WorstSectionShareInOutage is the lowest share of any section while any one gateway is down.
	WorstSectionShareInOutage float64 `json:"worst_section_share_in_outage"`
	// UnservedSeatCount is the number of seats that no planned transmission reaches.
	UnservedSeatCount int `json:"unserved_seat_count"`
}

// GetForecast evaluates the plan at every seat. Input must have the plan's venue and tiling.
func (p *Plan) GetForecast(input Input) Forecast {
	senders := make([][]int, p.TileCount) // For each tile, the gateway of each transmission.
	for gateway, schedule := range p.Schedules {
		for _, assignment := range schedule.Assignments {
			senders[assignment.Tile] = append(senders[assignment.Tile], gateway)
		}
	}
	type outage struct{ section, gateway int32 }
	var forecast Forecast
	var losses []float64
	v := input.Venue
	seatCounts, misses := make([]float64, len(v.Sections)), make([]float64, len(v.Sections))
	addedMisses := map[outage]float64{}
	for tile, seats := range input.Tiling.Tiles {
		gateways := slices.Compact(slices.Clone(senders[tile]))
		for _, index := range seats {
			seat := &v.Seats[index]
			losses = losses[:0]
			for _, gateway := range senders[tile] {
				losses = append(losses, input.Model.GetLoss(venue.GetDistance(seat, &v.Gateways[gateway])))
			}
			miss := getMiss(senders[tile], losses, -1)
			if miss == 1 {
				forecast.UnservedSeatCount++
			}
			seatCounts[seat.Section]++
			misses[seat.Section] += miss
			for _, gateway := range gateways {
				addedMisses[outage{seat.Section, int32(gateway)}] += getMiss(senders[tile], losses, gateway) - miss
			}
		}
	}

	forecast.OnTimeShare, forecast.WorstSectionShare = 1, 1
	for section, miss := range misses {
		if seatCounts[section] > 0 {
			forecast.OnTimeShare -= miss / float64(len(v.Seats))
			forecast.WorstSectionShare = min(forecast.WorstSectionShare, 1-miss/seatCounts[section])
		}
	}
	forecast.WorstSectionShareInOutage = forecast.WorstSectionShare
	for o, added := range addedMisses {
		forecast.WorstSectionShareInOutage = min(forecast.WorstSectionShareInOutage, 1-(misses[o.section]+added)/seatCounts[o.section])
	}
	return forecast
}

// getMiss returns the probability that every transmission is lost, given that downGateway sends none.
func getMiss(senders []int, losses []float64, downGateway int) float64 {
	miss := 1.0
	for i, gateway := range senders {
		if gateway != downGateway {
			miss *= losses[i]
		}
	}
	return miss
}
