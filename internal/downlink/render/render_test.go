package render

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

const testStartFrame = 1000

var namedEffects = []string{"solid", "wave", "rainbow", "sparkle", "noise", "text", "leaderboard", "blackout"}

// newRowVenue returns seats one metre apart from west to east, one in each of the named sections.
func newRowVenue(sections ...string) *venue.Venue {
	v := &venue.Venue{Sections: sections}
	for i := range int32(len(sections)) {
		v.Seats = append(v.Seats, venue.Seat{Section: i, X: 1000 * i})
	}
	return v
}

func generateVenue(t testing.TB, shape venue.Shape, seatCount int) *venue.Venue {
	t.Helper()
	v, err := venue.Generate(venue.Layout{Shape: shape, DiameterM: 300, SeatCount: seatCount, GatewayCount: 40})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func getNextStamp(timeline *show.Timeline, frame uint32) show.Stamp {
	return show.Stamp{Revision: timeline.GetNewestEntry().Revision + 1, StartFrame: frame}
}

// addCue fires a cue that is written as for the API, with seed 7.
func addCue(t interface{ Fatal(...any) }, timeline *show.Timeline, frame uint32, text string) *show.Timeline {
	var request show.CueRequest
	if err := json.Unmarshal([]byte(text), &request); err != nil {
		t.Fatal(err)
	}
	if err := request.Validate(); err != nil {
		t.Fatal(err)
	}
	stamp := getNextStamp(timeline, frame)
	return timeline.WithCue(stamp, show.ActiveCue{ID: uint64(stamp.Revision), Seed: 7, Look: request.GetLook()}, request.FadeSeconds.GetFrameCount())
}

func newEffectTimeline(t testing.TB, effect string) *show.Timeline {
	timeline := addCue(t, &show.Timeline{}, testStartFrame, fmt.Sprintf(`{"effect": %q}`, effect))
	return timeline.WithStandings(getNextStamp(timeline, testStartFrame), show.Standings{Sections: []string{"102", "removed", "101", "103"}})
}

func prepareScene(t interface{ Fatal(...any) }, r *Renderer, timeline *show.Timeline, frame uint32) *Scene {
	scene, err := r.Prepare(timeline, frame)
	if err != nil {
		t.Fatal(err)
	}
	return scene
}

func expectFrame(t *testing.T, r *Renderer, timeline *show.Timeline, frame uint32, expected string) {
	t.Helper()
	var colors []string
	for pixel := range slices.Chunk(prepareScene(t, r, timeline, frame).RenderAll(), BytesPerSeat) {
		colors = append(colors, fmt.Sprintf("%x", pixel))
	}
	if actual := fmt.Sprint(colors); actual != "["+expected+"]" {
		t.Errorf("frame %d = %s, expected [%s]", frame, actual, expected)
	}
}

// The expected colours were computed from the formula in docs/effects.md with a separate program.
func TestNoiseMatchesItsDefinition(t *testing.T) {
	expectFrame(t, New(newRowVenue("A", "B", "C")), newEffectTimeline(t, "noise"), 1234, "e52dd1 8fb00c 61a6f7")
}

func TestCompositing(t *testing.T) {
	r := New(newRowVenue("A", "B", "C"))
	timeline := addCue(t, &show.Timeline{}, 100, `{"effect": "solid", "params": {"color": "#840"}}`)
	timeline = addCue(t, timeline, 200, `{"layers": [
		{"effect": "solid", "params": {"color": "#ff0010"}, "sections": ["A"], "blend": "add"},
		{"effect": "solid", "params": {"color": "#80ff00"}, "sections": ["B"], "blend": "multiply"},
		{"effect": "solid", "params": {"color": "#0000ff"}, "sections": ["C"], "opacity": 0.5}]}`)
	timeline = addCue(t, timeline, 300, `{"effect": "solid", "sections": ["A"], "exclusive": true, "fade": 2}`)
	timeline = timeline.WithMaster(getNextStamp(timeline, 400), show.FullLevel/4, 0)
	timeline = timeline.WithBlackout(getNextStamp(timeline, 410), true)
	timeline = timeline.WithBlackout(getNextStamp(timeline, 420), false)

	expectFrame(t, r, timeline, 99, "000000 000000 000000")
	expectFrame(t, r, timeline, 100, "884400 884400 884400")
	expectFrame(t, r, timeline, 200, "ff4410 444400 44227f")
	expectFrame(t, r, timeline, 330, "ffa187 222200 22113f")
	expectFrame(t, r, timeline, 360, "ffffff 000000 000000")
	expectFrame(t, r, timeline, 400, "3f3f3f 000000 000000")
	expectFrame(t, r, timeline, 410, "000000 000000 000000")
	expectFrame(t, r, timeline, 420, "3f3f3f 000000 000000")
}

func TestLeaderboardColorsSectionsByRank(t *testing.T) {
	expectFrame(t, New(newRowVenue("101", "102", "103", "104")), newEffectTimeline(t, "leaderboard"), testStartFrame, "e0621a ffc400 1e78ff 03061a")
}

func TestWaveMovesInItsDirection(t *testing.T) {
	v := generateVenue(t, venue.ShapeField, 2500)
	for direction, getProgress := range map[string]func(x, y float64) float64{
		"east":             func(x, _ float64) float64 { return x },
		"west":             func(x, _ float64) float64 { return -x },
		"north":            func(_, y float64) float64 { return y },
		"south":            func(_, y float64) float64 { return -y },
		"outward":          math.Hypot,
		"inward":           func(x, y float64) float64 { return -math.Hypot(x, y) },
		"clockwise":        func(x, y float64) float64 { return math.Atan2(-x, -y) },
		"counterclockwise": func(x, y float64) float64 { return math.Atan2(x, -y) },
	} {
		timeline := addCue(t, &show.Timeline{}, 0, `{"effect": "wave", "params": {"color": "#f00", "repeat": 1, "speed": 0.5, "direction": "`+direction+`"}}`)
		getCrestProgress := func(frame uint32) float64 {
			rgb, brightest := prepareScene(t, New(v), timeline, frame).RenderAll(), 0
			for seat := range v.Seats {
				if rgb[3*seat] > rgb[3*brightest] {
					brightest = seat
				}
			}
			return getProgress(float64(v.Seats[brightest].X), float64(v.Seats[brightest].Y))
		}
		if early, late := getCrestProgress(20), getCrestProgress(30); late <= early {
			t.Errorf("%s: the crest moved from %v to %v", direction, early, late)
		}
	}
}

func TestAnySubsetOfSeatsRendersLikeTheWhole(t *testing.T) {
	v := generateVenue(t, venue.ShapeBowl, 3000)
	seats := make([]int32, 700)
	for i, seat := range rand.New(rand.NewPCG(1, 1)).Perm(len(v.Seats))[:len(seats)] {
		seats[i] = int32(seat)
	}
	for _, effect := range namedEffects {
		timeline := addCue(t, newEffectTimeline(t, effect), testStartFrame+1, `{"effect": "rainbow", "sections": ["101"], "fade": 9}`)
		whole, part := prepareScene(t, New(v), timeline, testStartFrame+50).RenderAll(), make([]byte, 3*len(seats))
		scene := prepareScene(t, New(v), timeline, testStartFrame+50)
		scene.Render(seats, part)
		for i, seat := range seats {
			if !bytes.Equal(part[3*i:3*i+3], whole[3*seat:3*seat+3]) {
				t.Fatalf("%s: seat %d is %x in the subset and %x in the whole", effect, seat, part[3*i:3*i+3], whole[3*seat:3*seat+3])
			}
		}
	}
}

// Hubs on different processors, and during an upgrade of different versions, must agree on every byte.
func TestOutputIsPinned(t *testing.T) {
	v := &venue.Venue{Sections: []string{"101", "102", "103"}}
	for i := range int32(2000) {
		v.Seats = append(v.Seats, venue.Seat{Section: i % 3, X: i % 50 * 700, Y: i / 50 * -900})
	}
	hash := sha256.New()
	for _, effect := range namedEffects {
		for _, frame := range []uint32{testStartFrame, testStartFrame + 77, math.MaxUint32} {
			hash.Write(prepareScene(t, New(v), newEffectTimeline(t, effect), frame).RenderAll())
		}
	}
	if actual, expected := fmt.Sprintf("%.8x", hash.Sum(nil)), "b3449367d72d85fa"; actual != expected {
		t.Errorf("hash of the frames = %s, expected %s", actual, expected)
	}
}

func TestBearingIsWithinATenthOfADegree(t *testing.T) {
	for degrees := 0.0; degrees < 360; degrees += 0.25 {
		east, north := math.Sincos(degrees * math.Pi / 180)
		actual := float64(getBearing(int64(2e8*east), int64(2e8*north))) * 360 / fullTurn
		if math.Abs(math.Remainder(actual-degrees, 360)) > 0.1 {
			t.Errorf("bearing of %v degrees = %v", degrees, actual)
		}
	}
}

func FuzzValidCueRenders(f *testing.F) {
	for _, effect := range namedEffects {
		f.Add(fmt.Sprintf(`{"effect": %q}`, effect), uint32(5))
	}
	f.Add(`{"effect": "wave", "params": {"repeat": 64, "speed": 15, "colors": ["#f00", "#0f0"]}}`, uint32(math.MaxUint32))
	f.Add(`{"effect": "text", "params": {"text": "é", "speed": 0, "mapping": "unrolled"}}`, uint32(0))
	renderers := []*Renderer{New(newRowVenue("A")), New(newRowVenue("A", "B")), New(generateVenue(f, venue.ShapeBowl, 300))}
	f.Fuzz(func(t *testing.T, text string, frame uint32) {
		var request show.CueRequest
		if json.Unmarshal([]byte(text), &request) != nil || request.Validate() != nil {
			return
		}
		for _, r := range renderers {
			if rgb := prepareScene(t, r, addCue(t, &show.Timeline{}, 0, text), frame).RenderAll(); len(rgb) != BytesPerSeat*r.GetSeatCount() {
				t.Fatalf("%d bytes for %d seats", len(rgb), r.GetSeatCount())
			}
		}
	})
}

// BenchmarkRender renders the arena tile by tile, as a hub does.
func BenchmarkRender(b *testing.B) {
	v := generateVenue(b, venue.ShapeBowl, 62_000)
	r, tiles, rgb := New(v), venue.NewTiling(v).Tiles, make([]byte, 3*chunkSeatCount)
	timelines := map[string]*show.Timeline{
		"crossfade": addCue(b, newEffectTimeline(b, "wave"), testStartFrame, `{"effect": "rainbow", "fade": 3600}`),
	}
	for _, effect := range namedEffects {
		timelines[effect] = newEffectTimeline(b, effect)
	}
	timelines["100-sections"] = newEffectTimeline(b, "solid")
	for _, section := range v.Sections[:100] {
		timelines["100-sections"] = addCue(b, timelines["100-sections"], testStartFrame, `{"effect": "wave", "sections": ["`+section+`"]}`)
	}
	for _, name := range slices.Concat(namedEffects, []string{"crossfade", "100-sections"}) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			frame := uint32(testStartFrame + 100)
			for ; b.Loop(); frame++ {
				scene := prepareScene(b, r, timelines[name], frame)
				for _, seats := range tiles {
					scene.Render(seats, rgb)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(len(v.Seats)), "ns/seat")
		})
	}
}
