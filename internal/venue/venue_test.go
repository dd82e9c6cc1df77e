package venue

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/serinth-live/serinth/radio"
)

func generateVenue(t testing.TB, layout Layout) *Venue {
	t.Helper()
	v, err := Generate(layout)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestLayoutsAreValidAtAnySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := Layout{
			Shape:        rapid.SampledFrom([]Shape{ShapeBowl, ShapeHorseshoe, ShapeField, ShapeIrregular}).Draw(t, "shape"),
			DiameterM:    rapid.Float64Range(1, 2000).Draw(t, "diameter"),
			SeatCount:    rapid.IntRange(1, 5000).Draw(t, "seat count"),
			GatewayCount: rapid.IntRange(1, 700).Draw(t, "gateway count"),
			Seed:         rapid.Uint64().Draw(t, "seed"),
		}
		v, err := Generate(layout)
		if err == nil {
			err = v.Validate()
		}
		if err != nil {
			t.Fatal(err)
		}
		if len(v.Seats) != layout.SeatCount || len(v.Gateways) != layout.GatewayCount {
			t.Fatalf("%d seats and %d gateways", len(v.Seats), len(v.Gateways))
		}
		if slices.ContainsFunc(v.Seats, func(seat Seat) bool { return seat.BandID == 0 }) {
			t.Fatal("a seat has no band")
		}
	})
}

func TestArenaGeometry(t *testing.T) {
	v := generateVenue(t, ArenaLayout)
	sectionSizes := make([]int, len(v.Sections))
	for i := range v.Seats {
		sectionSizes[v.Seats[i].Section]++
		if radius := GetDistance(&v.Seats[i], &Gateway{}); radius < 60 || radius > 150 {
			t.Fatalf("seat %d is %.1f m from the centre, expected 60 to 150", i, radius)
		}
	}
	if slices.Min(sectionSizes) < 450 || slices.Max(sectionSizes) > 550 {
		t.Errorf("sections have %d to %d seats, expected about 500", slices.Min(sectionSizes), slices.Max(sectionSizes))
	}
	for i := range v.Gateways {
		if radius := GetDistance(&Seat{}, &v.Gateways[i]); math.Abs(radius-105) > 0.01 {
			t.Errorf("gateway %d is %.2f m from the centre, expected 105", i, radius)
		}
	}
	if tileCount, minimum := len(NewTiling(v).Tiles), (len(v.Seats)+radio.MaxTileSeats-1)/radio.MaxTileSeats; tileCount > minimum*101/100 {
		t.Errorf("%d tiles, expected within 1%% of %d", tileCount, minimum)
	}
}

func TestIrregularArenaIsUnevenAndCovered(t *testing.T) {
	layout := ArenaLayout
	layout.Shape = ShapeIrregular
	coverage := NewReport(generateVenue(t, layout), DefaultRadioModel).Coverage
	if idlest, busiest := slices.Min(coverage.NearestSeatCounts), slices.Max(coverage.NearestSeatCounts); idlest == 0 || busiest < 30*idlest {
		t.Errorf("gateways are nearest to %d to %d seats, expected a ratio of 30", idlest, busiest)
	}
	if coverage.CoveredShare != 1 {
		t.Errorf("two gateways cover a share of %v, expected 1", coverage.CoveredShare)
	}
}

func TestTilingAddressesEverySeatOnceInACompactTile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := &Venue{}
		coordinate := rapid.Int32Range(-MaxCoordinate/2, MaxCoordinate/2)
		for range rapid.IntRange(1, 6).Draw(t, "cluster count") {
			x, y, pitch := coordinate.Draw(t, "x"), coordinate.Draw(t, "y"), rapid.Int32Range(0, 30_000).Draw(t, "pitch")
			for i := range rapid.Int32Range(1, 600).Draw(t, "seat count") {
				v.Seats = append(v.Seats, Seat{X: x + i%25*pitch, Y: y + i/25*pitch})
			}
		}
		tiling, seatCount := NewTiling(v), 0
		for tile, seats := range tiling.Tiles {
			bounds := emptyBounds
			for offset, seat := range seats {
				bounds = bounds.extend(v.Seats[seat].X, v.Seats[seat].Y)
				if address := tiling.GetAddress(seat); address != (radio.Address{LayoutID: tiling.LayoutID, Tile: uint16(tile), Offset: uint8(offset)}) {
					t.Fatalf("seat %d at tile %d, offset %d has address %+v", seat, tile, offset, address)
				}
			}
			if len(seats) == 0 || len(seats) > radio.MaxTileSeats || max(bounds.MaxX-bounds.MinX, bounds.MaxY-bounds.MinY) > maxTileExtent {
				t.Fatalf("tile %d has %d seats in %+v", tile, len(seats), bounds)
			}
			seatCount += len(seats)
		}
		if seatCount != len(v.Seats) || tiling.LayoutID == 0 {
			t.Fatalf("%d of %d seats are tiled, layout ID %d", seatCount, len(v.Seats), tiling.LayoutID)
		}
	})
}

func TestTileNumbersFitSixteenBitsWhenSeatsAreFarApart(t *testing.T) {
	v := generateVenue(t, Layout{Shape: ShapeField, DiameterM: 20_000, SeatCount: 70_000, GatewayCount: 1})
	if tileCount := len(NewTiling(v).Tiles); tileCount > math.MaxUint16 {
		t.Errorf("%d tiles", tileCount)
	}
}

func TestGetLoss(t *testing.T) {
	for distanceM, expected := range map[float64]float64{0: 0.05, 70: 0.05, 85: 0.525, 100: 1, 500: 1} {
		if loss := DefaultRadioModel.GetLoss(distanceM); math.Abs(loss-expected) > 1e-9 {
			t.Errorf("loss at %v m = %v, expected %v", distanceM, loss, expected)
		}
	}
}

func TestReportFindsWeakCoverageAndDuplicatePositions(t *testing.T) {
	v := &Venue{
		Sections: []string{"A"},
		Gateways: []Gateway{{ID: "east", X: 100_000}, {ID: "west"}},
		Seats: []Seat{
			{Seat: "both", X: 40_000, BandID: 1}, {Seat: "same", X: 40_000, BandID: 2},
			{Seat: "one", X: 184_000, BandID: 3}, {Seat: "none", X: 186_000},
		},
	}
	expected := Report{
		SeatCount: 4, SectionCount: 1, BoundsM: [4]float64{40, 0, 186, 0}, UnboundCount: 1,
		DuplicatePositions: Finding{1, []SeatLabel{{"A", "", "same"}}},
		Coverage: &Coverage{
			GatewayCount: 2, CoveredShare: 0.5, MeanGatewaysPerSeat: 1.25, NearestSeatCounts: []int{2, 2},
			Uncovered: Finding{1, []SeatLabel{{"A", "", "none"}}}, SingleGateway: Finding{1, []SeatLabel{{"A", "", "one"}}},
		},
	}
	if report := NewReport(v, DefaultRadioModel); !reflect.DeepEqual(report, expected) {
		t.Errorf("report = %+v with %+v", report, report.Coverage)
	}
}

func TestDecodeRefusesDamageAndNewerVersions(t *testing.T) {
	expected := generateVenue(t, Layout{Shape: ShapeBowl, DiameterM: 50, SeatCount: 20, GatewayCount: 2})
	expected.Stage = &Point{-1, 2}
	data := expected.Encode()
	if v, err := Decode(data); err != nil || !reflect.DeepEqual(v, expected) {
		t.Fatalf("the venue changed; error = %v", err)
	}
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i] ^= 0x10
		_, flipErr := Decode(damaged)
		if _, truncateErr := Decode(data[:i]); flipErr == nil || truncateErr == nil {
			t.Errorf("byte %d: flipped gives %v, truncated gives %v", i, flipErr, truncateErr)
		}
	}
	data[headerSize-1]++
	if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), "format version is 2") {
		t.Errorf("error = %v, expected it to name the version", err)
	}
}

func FuzzDecode(f *testing.F) {
	data := cleanVenue.Encode()
	f.Add(data[:len(data)-crc32.Size])
	f.Add(data[:len(data)/2])
	f.Fuzz(func(t *testing.T, body []byte) {
		v, err := Decode(binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.ChecksumIEEE(body)))
		if err != nil {
			return
		}
		if decoded, err := Decode(v.Encode()); err != nil || !reflect.DeepEqual(decoded, v) {
			t.Fatalf("an accepted venue did not survive encoding: %v", err)
		}
	})
}

func BenchmarkFestival(b *testing.B) {
	v := generateVenue(b, Layout{Shape: ShapeField, DiameterM: 1100, SeatCount: 1_000_000, GatewayCount: 640})
	var file strings.Builder
	if err := v.WriteSeats(&file); err != nil {
		b.Fatal(err)
	}
	data := v.Encode()
	for name, run := range map[string]func() error{
		"parse":  func() error { _, err := parseSeatText(file.String(), ImportOptions{}); return err },
		"decode": func() error { _, err := Decode(data); return err },
		"tile":   func() error { NewTiling(v); return nil },
		"report": func() error { NewReport(v, DefaultRadioModel); return nil },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
