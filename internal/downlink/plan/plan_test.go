package plan

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

var (
	smallLayout    = venue.Layout{Shape: venue.ShapeBowl, DiameterM: 120, SeatCount: 3000, GatewayCount: 4}
	festivalLayout = venue.Layout{Shape: venue.ShapeIrregular, DiameterM: 1400, SeatCount: 1_000_000, GatewayCount: 640}
)

func newInput(t testing.TB, layout venue.Layout) Input {
	t.Helper()
	v, err := venue.Generate(layout)
	if err != nil {
		t.Fatal(err)
	}
	return Input{Venue: v, Tiling: venue.NewTiling(v), Model: venue.DefaultRadioModel}
}

// newUnevenInput returns the arena with its gateways crowded towards one side of the ring.
func newUnevenInput(t testing.TB) Input {
	input := newInput(t, venue.ArenaLayout)
	for index := range input.Venue.Gateways {
		position := 2*(float64(index)+0.5)/float64(len(input.Venue.Gateways)) - 1
		sine, cosine := math.Sincos(math.Pi * math.Copysign(math.Pow(math.Abs(position), 1.8), position))
		input.Venue.Gateways[index].X, input.Venue.Gateways[index].Y = venue.ToMillimeters(105*cosine), venue.ToMillimeters(105*sine)
	}
	return input
}

// computePlan uses a shorter search than Compute, which takes 15 times as long under the race detector.
func computePlan(t testing.TB, input Input) *Plan {
	t.Helper()
	search := defaultSearch
	search.stepsPerCell = 100
	p, err := compute(t.Context(), input, search)
	if err != nil {
		t.Fatal(err)
	}
	if err := p.validateSchedules(); err != nil {
		t.Fatal(err)
	}
	return p
}

// getSlotDistanceShares returns, for each distance in slots, the share of the transmissions
// that follow the previous one of their group at that distance.
func getSlotDistanceShares(p *Plan) map[int]float64 {
	slots, count := make([][]int, p.TileCount), 0
	for _, schedule := range p.Schedules {
		for _, assignment := range schedule.Assignments {
			slots[assignment.FirstTile] = append(slots[assignment.FirstTile], int(assignment.Slot))
			count++
		}
	}
	shares := map[int]float64{}
	for _, groupSlots := range slots {
		slices.Sort(groupSlots)
		for i := 1; i < len(groupSlots); i++ {
			shares[groupSlots[i]-groupSlots[i-1]] += 1 / float64(count)
		}
	}
	return shares
}

func TestPlanToleratesAnyGatewayOutage(t *testing.T) {
	lossy := newInput(t, venue.Layout{Shape: venue.ShapeIrregular, DiameterM: 300, SeatCount: 62_000, GatewayCount: 40})
	repeats := newInput(t, venue.ArenaLayout)
	lossy.Model.Loss, repeats.Model.GroupSize = 0.12, 1
	for _, test := range []struct {
		name                       string
		input                      Input
		minShare, minShareInOutage float64
		// A group with over 13 transmissions cannot avoid adjacent slots.
		maxAdjacentShare float64
	}{
		{"bowl", newInput(t, venue.ArenaLayout), 0.999999, 0.99999, 0.05},
		{"irregular at 12% loss", lossy, 0.99999, 0.9997, 0.05},
		{"repeats", repeats, 0.9999, 0.997, 0},
		{"uneven", newUnevenInput(t), 0.9999, 0.99, 0.2},
		{"small", newInput(t, smallLayout), 0.99999, 0.999, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := computePlan(t, test.input)
			forecast := p.GetForecast(test.input)
			if forecast.OnTimeShare < test.minShare || forecast.WorstSectionShareInOutage < test.minShareInOutage || forecast.UnservedSeatCount > 0 {
				t.Errorf("forecast is %+v, expected shares of at least %v and, in an outage, %v", forecast, test.minShare, test.minShareInOutage)
			}
			if shares := getSlotDistanceShares(p); shares[0] > 0 || shares[1] > test.maxAdjacentShare {
				t.Errorf("shares of the distances between a group's slots are %v", shares)
			}
		})
	}
}

func TestSaturatedTilesNeverShareSlot(t *testing.T) {
	t.Parallel()
	input := newInput(t, smallLayout)
	input.Model.Loss, input.Venue.Gateways = 0.7, slices.Repeat(input.Venue.Gateways, 6)
	if shares := getSlotDistanceShares(computePlan(t, input)); shares[0] > 0 || shares[1] < 0.8 {
		t.Errorf("shares of the distances between a group's slots are %v, expected nearly all adjacent", shares)
	}
}

func TestScarceAirtimeServesEveryTileOnce(t *testing.T) {
	input := newInput(t, venue.Layout{Shape: venue.ShapeField, DiameterM: 60, SeatCount: 95 * radio.MaxTileSeats, GatewayCount: 2})
	if forecast := computePlan(t, input).GetForecast(input); forecast.UnservedSeatCount != 0 {
		t.Errorf("100 cells for 95 tiles leave %d seats unserved", forecast.UnservedSeatCount)
	}
}

func TestPlanDoesNotRelyOnDownGateways(t *testing.T) {
	t.Parallel()
	input := newInput(t, venue.ArenaLayout)
	input.DownGateways = []int{7, 8}
	p := computePlan(t, input)
	for _, gateway := range input.DownGateways {
		if len(p.Schedules[gateway].Assignments) == 0 {
			t.Errorf("gateway %d has nothing to send when it returns", gateway)
		}
		p.Schedules[gateway].Assignments = nil
	}
	if forecast := p.GetForecast(input); forecast.WorstSectionShare < 0.99999 || forecast.WorstSectionShareInOutage < 0.9999 {
		t.Errorf("without the two gateways the forecast is %+v, expected tolerance of a third outage", forecast)
	}
}

func TestSeatsOutOfRangeAreUnserved(t *testing.T) {
	input := newInput(t, smallLayout)
	input.Model.RangeM = 0.001
	if forecast := computePlan(t, input).GetForecast(input); forecast.UnservedSeatCount != smallLayout.SeatCount {
		t.Errorf("forecast is %+v, expected every seat unserved", forecast)
	}
}

func TestBurstModel(t *testing.T) {
	// Two packets at 12% loss: both are lost with probability 0.12 * 0.75, and one alone with twice 0.12 * 0.25.
	expected := distribution{0.09, 0.06, 0.85}
	for i, actual := range newLossModel(4)[2][12] {
		if math.Abs(actual-expected[i]) > 1e-12 {
			t.Errorf("probability of receiving %d is %v, expected %v", i, actual, expected[i])
		}
	}
}

func TestComputeStopsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Compute(ctx, newInput(t, smallLayout)); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestGridFitsFullPackets(t *testing.T) {
	for _, kbps := range []int{260, 1000, 4000, 16_000, 1_000_000} {
		grid, err := NewGrid(kbps)
		if err != nil {
			t.Fatal(err)
		}
		airtime := radio.GetAirtime(radio.MaxPacketSize, kbps/TransmitterCount)
		share := float64(airtime*time.Duration(grid.TileSlotCount)) / float64(framePeriod)
		if grid.Validate() != nil || grid.GetSlotOffset(1) < airtime || share > maxAirtimeShare {
			t.Errorf("at %d kbit/s the grid is %+v with airtime %v and share %v", kbps, grid, airtime, share)
		}
	}
	if _, err := NewGrid(200); err == nil {
		t.Error("200 kbit/s was accepted")
	}
}

func TestNeighboursNeverShareControlSlot(t *testing.T) {
	input := newInput(t, venue.ArenaLayout)
	gateways := input.Venue.Gateways
	turns := assignTurns(gateways, input.Model.RangeM)
	grid, _ := NewGrid(input.Model.DownlinkKbps)
	users, beaconCounts := map[[2]int][]int{}, make([]int, len(gateways))
	const firstFrame, frameCount = math.MaxUint32 - 48, 48
	for frame := uint32(firstFrame); frame < firstFrame+frameCount; frame++ {
		for gateway := range gateways {
			if slot, isFound := grid.FindBeaconSlot(frame, turns[gateway]); isFound {
				beaconCounts[gateway]++
				users[[2]int{int(frame), slot}] = append(users[[2]int{int(frame), slot}], gateway)
			}
			if slot, isFound := grid.FindAddressSlot(frame, turns[gateway]); isFound {
				users[[2]int{int(frame), slot}] = append(users[[2]int{int(frame), slot}], gateway)
			}
		}
	}
	if minCount := slices.Min(beaconCounts); minCount < frameCount/8 {
		t.Errorf("a gateway has %d beacons in %d frames, expected one in every 8", minCount, frameCount)
	}
	for slot, sharers := range users {
		for i, gateway := range sharers {
			for _, other := range sharers[:i] {
				if distance := venue.GetDistance(&venue.Seat{X: gateways[other].X, Y: gateways[other].Y}, &gateways[gateway]); distance < input.Model.RangeM {
					t.Fatalf("gateways %d and %d, %.0f m apart, share frame and slot %v", gateway, other, distance, slot)
				}
			}
		}
	}
}

func TestEncodingRoundTrip(t *testing.T) {
	p := computePlan(t, newInput(t, smallLayout))
	data, err := p.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := Decode(data); err != nil || !reflect.DeepEqual(decoded, p) {
		t.Errorf("decoded plan differs, error %v", err)
	}
	p.FormatVersion++
	data, _ = p.Encode()
	if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error for a newer version is %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	data, _ := (&Plan{FormatVersion: formatVersion, TileCount: 2, TransmitterKbps: 2000, Grid: Grid{ControlSlotCount: 3, TileSlotCount: 25},
		Schedules: []Schedule{{Assignments: []Assignment{{Slot: 3, FirstTile: 1, GroupSize: 1}, {Slot: 27, Transmitter: 1, GroupSize: 2, Symbol: 5}}}}}).Encode()
	f.Add(data)
	f.Add(data[:len(data)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Decode(data)
		if err != nil {
			return
		}
		encoded, _ := p.Encode()
		if decoded, err := Decode(encoded); err != nil || !reflect.DeepEqual(decoded, p) {
			t.Errorf("plan changed in a round trip, error %v", err)
		}
	})
}

func BenchmarkCompute(b *testing.B) {
	for name, input := range map[string]Input{
		"bowl": newInput(b, venue.ArenaLayout), "uneven": newUnevenInput(b), "festival": newInput(b, festivalLayout),
	} {
		b.Run(name, func(b *testing.B) {
			var p *Plan
			for b.Loop() {
				var err error
				if p, err = Compute(b.Context(), input); err != nil {
					b.Fatal(err)
				}
			}
			forecast := p.GetForecast(input)
			b.ReportMetric(1e6*(1-forecast.OnTimeShare), "miss-ppm")
			b.ReportMetric(1e6*(1-forecast.WorstSectionShareInOutage), "worst-outage-miss-ppm")
		})
	}
}
