package show

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
)

func parseRequest(t testing.TB, text string) CueRequest {
	t.Helper()
	var request CueRequest
	if err := json.Unmarshal([]byte(text), &request); err != nil {
		t.Fatal(err)
	}
	return request
}

func TestEveryEffectIsValidWithoutParameters(t *testing.T) {
	for _, effect := range []Effect{"solid", "wave", "rainbow", "sparkle", "noise", "text", "leaderboard", "blackout"} {
		if err := (&CueRequest{Layer: Layer{Effect: effect}}).Validate(); err != nil {
			t.Error(err)
		}
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{}`:                   `effect is ""`,
		`{"effect": "strobe"}`: `effect is "strobe"`,
		`{"effect": "solid", "params": {"color": "red"}}`:                      `params.color is "red"`,
		`{"effect": "solid", "params": {"color": "#ff000g"}}`:                  `params.color is "#ff000g"`,
		`{"effect": "solid", "params": {"speed": 1}}`:                          `effect solid has no parameter "speed"`,
		`{"effect": "wave", "params": {"speed": -1}}`:                          "params.speed is -1",
		`{"effect": "wave", "params": {"speed": 1, "tempo": 60}}`:              "both set",
		`{"effect": "wave", "params": {"colors": ["#fff", ""]}}`:               "params.colors[1]",
		`{"effect": "wave", "params": {"direction": "up"}}`:                    `params.direction is "up"`,
		`{"effect": "text", "params": {"text": "你"}}`:                          "the font lacks",
		`{"effect": "solid", "fade": -1}`:                                      "fade is -1",
		`{"effect": "solid", "layers": [{"effect": "solid", "opacity": 2}]}`:   "layer 2: opacity is 2",
		`{"sections": ["A"], "layers": [{"effect": "solid"}]}`:                 `layer 1: effect is ""`,
		`{"layers": [{}, {}, {}, {}, {}, {}, {}, {}, {}]}`:                     "9 layers",
		`{"effect": "solid", "layers": [{"effect": "solid", "blend": "xor"}]}`: `blend is "xor"`,
	} {
		request := parseRequest(t, text)
		if err := request.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", text, err, expected)
		}
	}
	if err := (&CueRequest{Layer: Layer{Effect: EffectWave, Params: Params{Speed: new(math.NaN())}}}).Validate(); err == nil {
		t.Error("a speed of NaN was accepted")
	}
}
