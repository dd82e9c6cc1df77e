package medium

import (
	"math"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/venue"
)

const testBandCount = 111 // Not a multiple of four, to cover the padding of thresholds.

// newTestMedium returns one cell of bands at the origin, and a gateway at each of distancesM.
func newTestMedium(t testing.TB, loss, burstLength float64, distancesM ...float64) *Medium {
	t.Helper()
	v := &venue.Venue{Seats: make([]venue.Seat, testBandCount)}
	seats := make([]int32, testBandCount)
	for index := range seats {
		seats[index] = int32(index)
	}
	for _, distance := range distancesM {
		v.Gateways = append(v.Gateways, venue.Gateway{X: venue.ToMillimeters(distance)})
	}
	model := Model{Radio: venue.RadioModel{RangeM: 100, Loss: loss}, BurstLength: burstLength, MaxGatewaysPerReport: 3, Seed: 1}
	m, err := New(model, v, [][]int32{seats})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func getSlot(index int) Interval { return Interval{int64(index) * 10, int64(index)*10 + 10} }

// lossStatistics accumulates the outcomes of consecutive packets for each band.
type lossStatistics struct {
	packetCount, lossCount, burstCount float64
	previous                           Mask
}

func (s *lossStatistics) add(lost Mask) {
	s.packetCount += testBandCount
	s.lossCount += float64(lost.Count())
	s.burstCount += float64(lost.Subtract(s.previous).Count())
	s.previous = lost
}

func TestLossAndBurstLengthMatchModel(t *testing.T) {
	for name, test := range map[string]struct{ loss, burstLength, distanceM, expectedLoss, expectedBurstLength float64 }{
		"independent":                {0.05, 1, 10, 0.05, 1 / 0.95},
		"bursts":                     {0.12, 4, 70, 0.12, 4},
		"half way through the fade":  {0.05, 1, 85, 0.525, 1 / 0.475},
		"fade longer than the burst": {0, 2, 94, 0.8, 5},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMedium(t, test.loss, test.burstLength, test.distanceM)
			var downlink, uplink lossStatistics
			for packet := range 4000 {
				received := m.PropagateDownlink(0, 0, getSlot(packet), AllBands)
				var downlinkLost, uplinkLost Mask
				for offset := range testBandCount {
					if !received.Contains(offset) {
						downlinkLost.Add(offset)
					}
					if len(m.PropagateUplink(nil, 0, offset, 0)) == 0 {
						uplinkLost.Add(offset)
					}
				}
				downlink.add(downlinkLost)
				uplink.add(uplinkLost)
			}
			for direction, s := range map[string]lossStatistics{"downlink": downlink, "uplink": uplink} {
				loss, burstLength := s.lossCount/s.packetCount, s.lossCount/s.burstCount
				if math.Abs(loss/test.expectedLoss-1) > 0.03 || math.Abs(burstLength/test.expectedBurstLength-1) > 0.03 {
					t.Errorf("%s has loss %.4f in bursts of %.3f, expected %.4f and %.3f",
						direction, loss, burstLength, test.expectedLoss, test.expectedBurstLength)
				}
			}
		})
	}
}

func TestLossesAreIndependentBetweenBands(t *testing.T) {
	m := newTestMedium(t, 0.5, 1, 10)
	const packetCount = 4000
	var agreements [testBandCount]int
	for packet := range packetCount {
		received := m.PropagateDownlink(0, 0, getSlot(packet), AllBands)
		for offset := range agreements {
			if received.Contains(offset) == received.Contains(0) {
				agreements[offset]++
			}
		}
	}
	for offset := 1; offset < testBandCount; offset++ {
		if share := float64(agreements[offset]) / packetCount; math.Abs(share-0.5) > 0.05 {
			t.Errorf("band %d agrees with band 0 on %.3f of packets, expected 0.5", offset, share)
		}
	}
}

func TestGatewayOutOfRangeIsNeverHeard(t *testing.T) {
	m := newTestMedium(t, 0, 1, 100, 99)
	if len(m.GetCellsInRange(0)) != 0 || len(m.GetCellsInRange(1)) != 1 {
		t.Errorf("cells in range are %v at 100 m and %v at 99 m, expected none and one", m.GetCellsInRange(0), m.GetCellsInRange(1))
	}
	if received := m.PropagateDownlink(0, 0, getSlot(0), AllBands); !received.IsEmpty() {
		t.Errorf("%d bands received a packet from out of range", received.Count())
	}
	if loss := m.GetLowestLoss(0, 0); math.Abs(loss-29.0/30) > 1e-9 {
		t.Errorf("lowest loss is %v, expected 29/30", loss)
	}
}

func TestReportReachesOnlyNearestGateways(t *testing.T) {
	m := newTestMedium(t, 0, 1, 50, 10, 40, 20, 30)
	if gateways := m.PropagateUplink([]uint16{9}, 0, 0, 0); !slices.Equal(gateways, []uint16{9, 1, 3, 4}) {
		t.Errorf("gateways are %v, expected the prefix and the three nearest", gateways)
	}
}

func TestBandHasOneReceiver(t *testing.T) {
	m := newTestMedium(t, 0, 1, 10, 20)
	var first Mask
	first.Add(3)
	first.Add(100)
	if received := m.PropagateDownlink(0, 0, Interval{100, 200}, first); received != first {
		t.Fatalf("first packet reached %v, expected its listeners %v", received, first)
	}
	received := m.PropagateDownlink(0, 1, Interval{199, 210}, AllBands)
	if received.Count() != testBandCount-2 || !received.Intersect(first).IsEmpty() || m.GetCollisionCount() != 2 {
		t.Errorf("overlapping packet reached %v with %d collisions, expected all but the two busy bands", received, m.GetCollisionCount())
	}
	if received := m.PropagateDownlink(0, 0, Interval{200, 300}, AllBands); received != first {
		t.Errorf("third packet reached %v, expected only the bands that missed the second", received)
	}
	if received := m.PropagateDownlink(0, 0, Interval{300, 400}, AllBands); received.Count() != testBandCount {
		t.Errorf("adjacent packet reached %d bands, expected all", received.Count())
	}
}

func TestDeadZoneBlocksBothDirectionsWhileActive(t *testing.T) {
	m := newTestMedium(t, 0, 1, 10)
	m.venue.Seats[7].Y = venue.ToMillimeters(5)
	m.AddDeadZone(DeadZone{Y: 6, Radius: 1, Loss: 1, Active: Interval{10, 30}})
	for slot, isBlocked := range []bool{false, true, true, false} {
		received := m.PropagateDownlink(0, 0, getSlot(slot), AllBands)
		gateways := m.PropagateUplink(nil, 0, 7, getSlot(slot).Start)
		if received.Contains(7) == isBlocked || (len(gateways) == 0) != isBlocked {
			t.Errorf("slot %d: downlink received is %v and gateways are %v, expected blocked = %v", slot, received.Contains(7), gateways, isBlocked)
		}
		if !received.Contains(8) {
			t.Errorf("slot %d: a band outside the zone lost the packet", slot)
		}
	}
}

func TestPartialDeadZoneAddsItsLoss(t *testing.T) {
	m := newTestMedium(t, 0.2, 1, 10)
	m.AddDeadZone(DeadZone{Radius: 1, Loss: 0.5, Active: Interval{0, math.MaxInt64}})
	const packetCount = 1000
	receivedCount := 0
	for packet := range packetCount {
		receivedCount += m.PropagateDownlink(0, 0, getSlot(packet), AllBands).Count()
	}
	if share := float64(receivedCount) / (packetCount * testBandCount); math.Abs(share-0.4) > 0.01 {
		t.Errorf("received share is %.3f, expected 0.8 * 0.5", share)
	}
}

func TestNewRefusesOversizedCell(t *testing.T) {
	if _, err := New(Model{}, &venue.Venue{}, [][]int32{make([]int32, MaxCellSize+1)}); err == nil {
		t.Error("New accepted a cell above MaxCellSize")
	}
}

func BenchmarkPropagateDownlink(b *testing.B) {
	m := newTestMedium(b, 0.12, 4, 10)
	b.ReportAllocs()
	for packet := 0; b.Loop(); packet++ {
		m.PropagateDownlink(0, 0, getSlot(packet), AllBands)
	}
}
