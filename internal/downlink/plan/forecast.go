package plan

import (
	"github.com/serinth-live/serinth/internal/venue"
)

// Forecast is the share of seat-frames that a plan delivers if packets are lost independently, as
// the radio model predicts.
type Forecast struct {
	OnTimeShare       float64 `json:"on_time_share"`
	WorstSectionShare float64 `json:"worst_section_share"`
	// WorstSectionShareInOutage is the lowest share of any section while any one gateway is down.
	WorstSectionShareInOutage float64 `json:"worst_section_share_in_outage"`
	// UnservedSeatCount is the number of seats that cannot receive their colour from the planned transmissions.
	UnservedSeatCount int `json:"unserved_seat_count"`
}

// sender is one gateway's transmissions for the group of one tile.
type sender struct {
	gateway              int32
	ownCount, otherCount int
}

// GetForecast evaluates the plan at every seat. Input must have the plan's venue and tiling.
func (p *Plan) GetForecast(input Input) Forecast {
	type outage struct{ section, gateway int32 }
	var forecast Forecast
	v := input.Venue
	seatCounts, misses := make([]float64, len(v.Sections)), make([]float64, len(v.Sections))
	addedMisses := map[outage]float64{}
	senders, groupSizes := p.listSenders()
	for tile, seats := range input.Tiling.Tiles {
		// All seats of a tile use the same senders, and most are in one section, so the map is updated once for each run.
		added, section := make([]float64, len(senders[tile])), v.Seats[seats[0]].Section
		flushOutages := func() {
			for i, s := range senders[tile] {
				addedMisses[outage{section, s.gateway}] += added[i]
			}
			clear(added)
		}
		for _, index := range seats {
			seat := &v.Seats[index]
			if seat.Section != section {
				flushOutages()
				section = seat.Section
			}
			miss := getMiss(input, seat, senders[tile], groupSizes[tile], added)
			if miss > 1-1e-9 {
				forecast.UnservedSeatCount++
			}
			seatCounts[section]++
			misses[section] += miss
		}
		flushOutages()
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

// listSenders returns each tile's senders and the size of its group.
func (p *Plan) listSenders() (senders [][]sender, groupSizes []int) {
	senders, groupSizes = make([][]sender, p.TileCount), make([]int, p.TileCount)
	for gateway, schedule := range p.Schedules {
		for _, a := range schedule.Assignments {
			for position := range a.GroupSize {
				tile := a.FirstTile + uint16(position)
				if last := len(senders[tile]) - 1; last < 0 || senders[tile][last].gateway != int32(gateway) {
					senders[tile] = append(senders[tile], sender{gateway: int32(gateway)})
				}
				if s := &senders[tile][len(senders[tile])-1]; a.Symbol == position {
					s.ownCount++
				} else {
					s.otherCount++
				}
				groupSizes[tile] = int(a.GroupSize)
			}
		}
	}
	return senders, groupSizes
}

// getMiss returns the probability that seat gets neither its own tile nor groupSize other packets.
// To each element of added it adds the rise in that probability while that sender is down.
func getMiss(input Input, seat *venue.Seat, senders []sender, groupSize int, added []float64) float64 {
	isMiss := distribution{1}
	for received := range groupSize {
		isMiss[received] = 1
	}
	// Each distribution is joint with the loss of the seat's own tile. before[i] covers the senders below i.
	var received, before [maxTransmissionCount]distribution
	all := nothingReceived
	for i, s := range senders {
		loss := input.Model.GetLoss(venue.GetDistance(seat, &input.Venue.Gateways[s.gateway]))
		received[i], before[i] = nothingReceived, all
		for range s.ownCount {
			received[i].add(&distribution{loss})
		}
		for range s.otherCount {
			received[i].add(&distribution{loss, 1 - loss})
		}
		all.add(&received[i])
	}
	miss, after := all.getExpectation(&isMiss), nothingReceived
	for i := len(senders) - 1; i >= 0; i-- {
		before[i].add(&after)
		added[i] += before[i].getExpectation(&isMiss) - miss
		after.add(&received[i])
	}
	return miss
}
