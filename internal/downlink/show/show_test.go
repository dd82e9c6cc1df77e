package show

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/venue"
)

func TestLabelsStayTextAndTimesTakeUnits(t *testing.T) {
	parsed := parseTestShow(t, `name: 2027
cues:
  - {number: 1.10, label: no, effect: solid, sections: [007, 1e3], fade: 500ms, follow: 1m30s}
  - {effect: text, params: {text: 1.50}, auto_continue: 2.5, next: 1.10, timecode: 01:00:00:29}
`)
	expected := Show{Name: "2027", Cues: []ListedCue{
		{Number: "1.10", Label: "no", CueRequest: CueRequest{Layer: Layer{Effect: EffectSolid, Sections: []string{"007", "1e3"}}, FadeSeconds: 0.5}, Follow: new(Seconds(90))},
		{Number: "2", CueRequest: CueRequest{Layer: Layer{Effect: EffectText, Params: Params{Text: "1.50"}}}, AutoContinue: new(Seconds(2.5)), Next: "1.10", Timecode: "01:00:00:29"},
	}}
	if !reflect.DeepEqual(parsed, expected) {
		t.Errorf("show = %+v, expected %+v", parsed, expected)
	}
}

func TestBadShowsNameLineAndCause(t *testing.T) {
	const start = "name: Bad\ncues:\n  - effect: solid\n"
	for text, expected := range map[string]string{
		"":                        "empty",
		"name: Bad":               "0 cues",
		"cues: [{effect: solid}]": "name has 0 bytes",
		start + "    params:\n      color: #ff0000\n":       "line 5: a value is missing",
		start + "    colour: red\n":                         `line 4: unknown key "colour"`,
		start + "    fade: 1,5\n":                           `line 4: "1,5" is not a time`,
		start + "    fade: 1\n    fade: 2\n":                `line 5: mapping key "fade" already defined`,
		start + "    sections: []\n":                        "sections is empty",
		start + "  - {effect: wave, params: {repeat: 1.5}}": `line 4: cue "2": params.repeat is 1.5`,
		start + "  - effect: strobe\n":                      `line 4: cue "2": effect is "strobe"`,
		start + "  - {effect: solid, number: 1}\n":          `line 4: cue "1": an earlier cue has the same number`,
		start + "    next: 7\n":                             `next is "7"`,
		start + "    follow: 1\n    auto_continue: 1\n":     "both set",
		start + "    follow: 0.1\n    next: 1\n":            "loop of automatic cues takes 0.1 s",
		start + "    timecode: 1:00\n":                      "expected HH:MM:SS:FF",
		start + "---\n" + start:                             "second YAML document",
		start + strings.Repeat("  - {effect: noise, opacity: 0.5}\n", MaxWholeVenueLayerCount): `cue "33": with the cues before it`,
		start + strings.Repeat("#", MaxShowFileSize):                                           "expected at most 524288",
	} {
		if _, err := ParseShow([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.200q: error = %v, expected %q", text, err, expected)
		}
	}
}

func TestShowMustFitTheVenue(t *testing.T) {
	v := &venue.Venue{Sections: []string{"A"}, Gateways: []venue.Gateway{{ID: "north"}}}
	for text, expected := range map[string]string{
		testShow: `cue "3": section "B" is not in the venue`,
		"name: G\ncues: [{effect: identify, params: {gateway: south}}]": `cue "1": gateway "south" is not in the venue`,
	} {
		parsed := parseTestShow(t, text)
		if err := parsed.CheckVenue(v); err == nil || err.Error() != expected {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
}

func FuzzParseShow(f *testing.F) {
	example, err := os.ReadFile("../../../examples/show.yaml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(example)
	f.Add(example[:len(example)/2])
	f.Add([]byte(testShow))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseShow(data)
		if err != nil {
			return
		}
		encoded, err := parsed.EncodeYAML()
		if err != nil {
			t.Fatal(err)
		}
		again := parseTestShow(t, string(encoded))
		if encodedAgain, err := again.EncodeYAML(); err != nil || string(encodedAgain) != string(encoded) {
			t.Fatalf("an accepted show changed from\n%s\nto\n%s", encoded, encodedAgain)
		}
	})
}

// BenchmarkParseLargestShow uses the worst case for complete looks: no cue covers the venue.
func BenchmarkParseLargestShow(b *testing.B) {
	data := []byte("name: Large\ncues:\n" + strings.Repeat("  - {effect: wave, sections: [A, B], params: {speed: 1}}\n", MaxShowCueCount))
	for b.Loop() {
		if _, err := ParseShow(data); err != nil {
			b.Fatal(err)
		}
	}
}
