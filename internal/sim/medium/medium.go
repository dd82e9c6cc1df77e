package medium

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/serinth-live/serinth/internal/venue"
)

// Interval is the half-open time range [Start, End).
type Interval struct{ Start, End int64 }

// Contains reports whether at is in i.
func (i Interval) Contains(at int64) bool { return i.Start <= at && at < i.End }

// Overlaps reports whether i and other share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start < other.End && other.Start < i.End }

// Model holds the parameters of a [Medium].
type Model struct {
	Radio venue.RadioModel
	// BurstLength is the mean number of consecutive packets that a link loses.
	BurstLength float64
	// MaxGatewaysPerReport limits the number of gateways that receive one report.
	MaxGatewaysPerReport int
	Seed                 uint64
}

// Medium is the radio channel of a set of cells.
type Medium struct {
	model          Model
	venue          *venue.Venue
	random         rand.PCG
	cells          []cell
	cellsByGateway [][]int
	collisionCount int64
}

// receptionHistorySize is the number of packets for which a cell remembers its busy receivers.
// It exceeds the number of transmitters in range of a cell that can be active at one instant.
const receptionHistorySize = 32

type reception struct {
	airtime   Interval
	receivers Mask
}

type cell struct {
	seats []int32
	// links is ordered by the distance from the gateway to the cell's nearest band.
	links     []linkGroup
	deadZones []cellDeadZone

	receptions     [receptionHistorySize]reception
	receptionCount uint
	// busyUntil is the latest end of any element of receptions.
	busyUntil int64
}

// New returns the medium between the gateways of v and cells, each of which lists the seat indexes
// of its bands. It keeps v and the elements of cells.
func New(model Model, v *venue.Venue, cells [][]int32) (*Medium, error) {
	m := &Medium{
		model:          model,
		venue:          v,
		random:         *rand.NewPCG(model.Seed, model.Seed),
		cells:          make([]cell, len(cells)),
		cellsByGateway: make([][]int, len(v.Gateways)),
	}
	for index, seats := range cells {
		if len(seats) > MaxCellSize {
			return nil, fmt.Errorf("cell %d has %d bands, limit %d", index, len(seats), MaxCellSize)
		}
		m.cells[index] = cell{seats: seats, links: m.newLinkGroups(seats), busyUntil: math.MinInt64}
		for _, link := range m.cells[index].links {
			m.cellsByGateway[link.gateway] = append(m.cellsByGateway[link.gateway], index)
		}
	}
	return m, nil
}

func (m *Medium) newLinkGroups(seats []int32) []linkGroup {
	var groups []linkGroup
	nearestDistances := map[uint16]float64{}
	for gateway := range m.venue.Gateways {
		group, nearest := linkGroup{gateway: uint16(gateway)}, math.Inf(1)
		for offset, seat := range seats {
			distance := venue.GetDistance(&m.venue.Seats[seat], &m.venue.Gateways[gateway])
			if loss := m.model.Radio.GetLoss(distance); loss < 1 {
				group.addLink(offset, loss, m.model.BurstLength)
				nearest = min(nearest, distance)
			}
		}
		if !group.inRange.IsEmpty() {
			groups, nearestDistances[group.gateway] = append(groups, group), nearest
		}
	}
	slices.SortStableFunc(groups, func(a, b linkGroup) int {
		return cmp.Compare(nearestDistances[a.gateway], nearestDistances[b.gateway])
	})
	return groups
}

// GetCellsInRange returns the cells that have a band in range of gateway. The caller must not modify the result.
func (m *Medium) GetCellsInRange(gateway int) []int { return m.cellsByGateway[gateway] }

// GetLowestLoss returns the loss probability of the best link of the band at offset in a cell.
func (m *Medium) GetLowestLoss(cellIndex, offset int) float64 {
	c, lowest := &m.cells[cellIndex], 1.0
	for index := range c.links {
		distance := venue.GetDistance(&m.venue.Seats[c.seats[offset]], &m.venue.Gateways[c.links[index].gateway])
		lowest = min(lowest, m.model.Radio.GetLoss(distance))
	}
	return lowest
}

// GetCollisionCount returns the number of receptions that failed only because the band's receiver was busy.
func (m *Medium) GetCollisionCount() int64 { return m.collisionCount }

// PropagateDownlink returns the listeners in a cell that receive a packet that gateway transmits during airtime.
// A band has one receiver: it misses a packet that overlaps one that an earlier call gave it.
func (m *Medium) PropagateDownlink(cellIndex, gateway int, airtime Interval, listeners Mask) Mask {
	c := &m.cells[cellIndex]
	link := c.findLinkGroup(gateway)
	if link == nil {
		return Mask{}
	}
	receivers := link.sampleDownlink(&m.random, listeners)
	for index := range c.deadZones {
		receivers = c.deadZones[index].filter(&m.random, airtime.Start, receivers)
	}
	if airtime.Start < c.busyUntil {
		candidateCount := receivers.Count()
		for index := range c.receptions {
			if earlier := &c.receptions[index]; earlier.airtime.Overlaps(airtime) {
				receivers = receivers.Subtract(earlier.receivers)
			}
		}
		m.collisionCount += int64(candidateCount - receivers.Count())
	}
	if !receivers.IsEmpty() {
		c.receptions[c.receptionCount%receptionHistorySize] = reception{airtime, receivers}
		c.receptionCount++
		c.busyUntil = max(c.busyUntil, airtime.End)
	}
	return receivers
}

func (c *cell) findLinkGroup(gateway int) *linkGroup {
	for index := range c.links {
		if int(c.links[index].gateway) == gateway {
			return &c.links[index]
		}
	}
	return nil
}

// PropagateUplink appends to gateways those that receive a report that the band at offset in a cell
// transmits at time at. When more than the model's limit would, those nearest the cell are chosen.
func (m *Medium) PropagateUplink(gateways []uint16, cellIndex, offset int, at int64) []uint16 {
	c := &m.cells[cellIndex]
	limit := len(gateways) + m.model.MaxGatewaysPerReport
	for index := 0; index < len(c.links) && len(gateways) < limit; index++ {
		if link := &c.links[index]; link.sampleUplink(&m.random, offset) && !c.isBlocked(&m.random, offset, at) {
			gateways = append(gateways, link.gateway)
		}
	}
	return gateways
}
