package crowd

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/sim/medium"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
)

// The times for which a seat is not scored after a dead zone ends, and after its band reboots.
const (
	deadZoneGracePeriod = time.Second
	rebootGracePeriod   = 3 * time.Second
)

// loadFault is a reboot_bands, scale_reports or replay_reports fault.
type loadFault struct {
	world.Fault
	// bands lists the affected bands of this region.
	bands      []int
	hasStarted bool
}

// newLoadFault selects the bands of fault among those at seats. It can take 100 ms in a large venue.
func newLoadFault(fault world.Fault, v *venue.Venue, seats []int32) *loadFault {
	isAffected := func(int32) bool { return false }
	switch fault.Action {
	case scenario.ActionRebootBands:
		nearest := findNearestSeats(v, getTargetPositions(fault, v), fault.Count)
		isAffected = func(seat int32) bool {
			_, isFound := slices.BinarySearch(nearest, seat)
			return isFound
		}
	case scenario.ActionScaleReports:
		sections := fault.Targets.GetSections()
		isAffected = func(seat int32) bool {
			return len(sections) == 0 || slices.Contains(sections, v.Sections[v.Seats[seat].Section])
		}
	}
	f := &loadFault{Fault: fault}
	for index, seat := range seats {
		if isAffected(seat) {
			f.bands = append(f.bands, index)
		}
	}
	return f
}

// targetPosition is a gateway, or the centroid of a section.
type targetPosition struct {
	position venue.Gateway
	// section is -1 for a gateway.
	section int32
}

func getTargetPositions(fault world.Fault, v *venue.Venue) []targetPosition {
	var targets []targetPosition
	for _, gateway := range fault.Nodes {
		targets = append(targets, targetPosition{v.Gateways[gateway.Index()], -1})
	}
	for _, name := range fault.Targets.GetSections() {
		section := int32(slices.Index(v.Sections, name))
		var x, y, z, count int64
		for index := range v.Seats {
			if seat := &v.Seats[index]; seat.Section == section {
				x, y, z, count = x+int64(seat.X), y+int64(seat.Y), z+int64(seat.Z), count+1
			}
		}
		if count > 0 {
			targets = append(targets, targetPosition{venue.Gateway{X: int32(x / count), Y: int32(y / count), Z: int32(z / count)}, section})
		}
	}
	return targets
}

// findNearestSeats returns, in ascending order, the count seats with bands that are nearest any target.
// The seats of a target section come first. Every crowd computes the same result.
func findNearestSeats(v *venue.Venue, targets []targetPosition, count int) []int32 {
	var seats []int32
	distances := make([]float64, len(v.Seats))
	for index := range v.Seats {
		seat := &v.Seats[index]
		if seat.BandID == 0 {
			continue
		}
		seats, distances[index] = append(seats, int32(index)), math.Inf(1)
		for _, target := range targets {
			distance := venue.GetDistance(seat, &target.position)
			if seat.Section == target.section {
				distance -= venue.MaxCoordinate
			}
			distances[index] = min(distances[index], distance)
		}
	}
	slices.SortFunc(seats, func(a, b int32) int { return cmp.Or(cmp.Compare(distances[a], distances[b]), cmp.Compare(a, b)) })
	seats = seats[:min(count, len(seats))]
	slices.Sort(seats)
	return seats
}

// startShow applies the show's times, from which the dead zones' times count.
func (s *simulation) startShow(schedule world.Schedule) {
	p := s.population
	p.showStart, p.showEnd = schedule.ShowStart, schedule.ShowEnd
	for _, configured := range p.scenario.Radio.DeadZones {
		active := medium.Interval{Start: schedule.ShowStart + int64(configured.Start), End: world.Never}
		if configured.Duration > 0 {
			active.End = active.Start + int64(configured.Duration)
		}
		zone := medium.DeadZone{X: configured.XM, Y: configured.YM, Radius: configured.RadiusM, Loss: configured.Loss, Active: active}
		p.medium.AddDeadZone(zone)
		for index, seat := range p.seats {
			if zone.Contains(&p.venue.Seats[seat]) {
				s.recorder.RecordIneligible(int32(index), active.Start, active.End+int64(deadZoneGracePeriod))
			}
		}
	}
}

// applyFaults starts and ends the faults whose times the population has reached.
func (s *simulation) applyFaults() {
	p, hasRateChanged := s.population, false
	s.faults = slices.DeleteFunc(s.faults, func(fault *loadFault) bool {
		if p.now < fault.Start {
			return false
		}
		hasEnded := p.now >= fault.End
		switch fault.Action {
		case scenario.ActionRebootBands:
			for _, index := range fault.bands {
				p.rebootBand(index, fault.Burst)
				s.recorder.RecordIneligible(int32(index), p.now, p.now+int64(rebootGracePeriod))
			}
		case scenario.ActionReplayReports:
			for _, gateway := range fault.Nodes {
				s.replayer.start(gateway.Index(), p.now-int64(fault.Age))
			}
		case scenario.ActionScaleReports:
			hasRateChanged = hasRateChanged || hasEnded || !fault.hasStarted
		}
		fault.hasStarted = true
		return hasEnded
	})
	if hasRateChanged {
		s.updateRateFactors()
	}
}

func (s *simulation) updateRateFactors() {
	factors := slices.Repeat([]float64{1}, len(s.population.seats))
	for _, fault := range s.faults {
		if fault.Action == scenario.ActionScaleReports && fault.hasStarted {
			for _, index := range fault.bands {
				factors[index] *= fault.Factor
			}
		}
	}
	for index, factor := range factors {
		s.population.setRateFactor(index, factor)
	}
}
