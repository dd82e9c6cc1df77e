package medium

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Position is a point in the venue, in metres.
type Position struct{ X, Y, Z float64 }

// GetDistance returns the distance from p to other, in metres.
func (p Position) GetDistance(other Position) float64 {
	x, y, z := p.X-other.X, p.Y-other.Y, p.Z-other.Z
	return math.Sqrt(x*x + y*y + z*z)
}

// Interval is the half-open time range [Start, End).
type Interval struct{ Start, End int64 }

// Contains reports whether at is in i.
func (i Interval) Contains(at int64) bool { return i.Start <= at && at < i.End }

// Overlaps reports whether i and other share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start < other.End && other.Start < i.End }

// Model holds the parameters of a [Medium].
type Model struct {
	// GetLoss returns the probability that a link of length distanceM loses a packet. 1 means out of range.
	GetLoss func(distanceM float64) float64
	// BurstLength is the mean number of consecutive packets that a link loses.
	BurstLength float64
	// MaxGatewaysPerReport limits the number of gateways that receive one report.
	MaxGatewaysPerReport int
	Seed                 uint64
}

// Medium is the radio channel of a set of cells.
type Medium struct {
	maxGatewaysPerReport int
	random               rand.PCG
	cells                []cell
	cellsByGateway       [][]int
	collisionCount       int64
}

// receptionHistorySize is the number of packets for which a cell remembers its busy receivers.
// It exceeds the number of transmitters in range of a cell that can be active at one instant.
const receptionHistorySize = 32

type reception struct {
	airtime   Interval
	receivers Mask
}

type cell struct {
	positions []Position
	// links is ordered by the distance from the gateway to the cell's nearest band.
	links     []linkGroup
	deadZones []cellDeadZone

	receptions     [receptionHistorySize]reception
	receptionCount uint
	// busyUntil is the latest end of any element of receptions.
	busyUntil int64
}

// New returns the medium between gateways and cells, each of which lists the positions of its bands.
// It keeps the elements of cells.
func New(model Model, gateways []Position, cells [][]Position) (*Medium, error) {
	m := &Medium{
		maxGatewaysPerReport: model.MaxGatewaysPerReport,
		random:               *rand.NewPCG(model.Seed, uint64(len(cells))),
		cells:                make([]cell, len(cells)),
		cellsByGateway:       make([][]int, len(gateways)),
	}
	for index, positions := range cells {
		if len(positions) > MaxCellSize {
			return nil, fmt.Errorf("cell %d has %d bands, limit %d", index, len(positions), MaxCellSize)
		}
		m.cells[index] = cell{positions: positions, links: newLinkGroups(model, gateways, positions), busyUntil: math.MinInt64}
		for _, link := range m.cells[index].links {
			m.cellsByGateway[link.gateway] = append(m.cellsByGateway[link.gateway], index)
		}
	}
	return m, nil
}

func newLinkGroups(model Model, gateways, bands []Position) []linkGroup {
	var groups []linkGroup
	distances := map[uint16]float64{}
	for index, gateway := range gateways {
		nearest := math.Inf(1)
		for _, band := range bands {
			nearest = min(nearest, gateway.GetDistance(band))
		}
		if len(bands) == 0 || model.GetLoss(nearest) >= 1 {
			continue
		}
		group := linkGroup{gateway: uint16(index), thresholds: make([]lossThresholds, (len(bands)+3)/4*4)}
		for offset, band := range bands {
			if loss := model.GetLoss(gateway.GetDistance(band)); loss < 1 {
				group.inRange.Add(offset)
				group.thresholds[offset] = newLossThresholds(loss, model.BurstLength)
			}
		}
		distances[group.gateway] = nearest
		groups = append(groups, group)
	}
	slices.SortStableFunc(groups, func(a, b linkGroup) int { return cmp.Compare(distances[a.gateway], distances[b.gateway]) })
	return groups
}

// GetCellsInRange returns the cells that have a band in range of gateway. The caller must not modify the result.
func (m *Medium) GetCellsInRange(gateway int) []int { return m.cellsByGateway[gateway] }

// CountGatewaysInRange returns the number of gateways in range of the band at offset in a cell.
func (m *Medium) CountGatewaysInRange(cellIndex, offset int) int {
	count := 0
	for index := range m.cells[cellIndex].links {
		if m.cells[cellIndex].links[index].inRange.Contains(offset) {
			count++
		}
	}
	return count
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
// transmits at time at. When more than the model's limit would, the nearest are chosen.
func (m *Medium) PropagateUplink(gateways []uint16, cellIndex, offset int, at int64) []uint16 {
	c := &m.cells[cellIndex]
	limit := len(gateways) + m.maxGatewaysPerReport
	for index := 0; index < len(c.links) && len(gateways) < limit; index++ {
		if link := &c.links[index]; link.sampleUplink(&m.random, offset) && !c.isBlocked(&m.random, offset, at) {
			gateways = append(gateways, link.gateway)
		}
	}
	return gateways
}
