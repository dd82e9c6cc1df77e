package scenario

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/serinth-live/serinth/internal/config"
)

const smallHeader = "name: test\nvenue: {band_count: 100, gateway_count: 2}\n"

const fullScenario = smallHeader + `
radio:
  dead_zones: [{x_m: 80, y_m: -40, radius_m: 12}, {radius_m: 1, loss: 0, start: 1s, duration: 2s}]
cues: [{at: 2s, effect: solid, params: {color: "#ff0000"}}, {at: 0s, effect: wave}]
inputs: [{protocol: sacn, listen: "127.0.0.1:5568", sources: [127.0.0.1]}]
events:
  - {at: 9s, action: reboot_bands, target: gateway/1, count: 10}
  - {at: 9s, action: reboot_bands, target: gateway/1, count: 10, burst: false}
  - &kill {at: 1s, action: kill, target: [machine/2, hub/leader], duration: 5s}
  - {<<: *kill, at: 20s, disk: stale, duration: 0s}
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	s, _, err := Parse("s.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestNameAloneGivesArena(t *testing.T) {
	expected := &Scenario{
		Name: "a", Seed: 1, Duration: 40 * time.Second,
		Venue:   Venue{Layout: "bowl", DiameterM: 300, BandCount: 62000, GatewayCount: 40},
		Cluster: Cluster{HubCount: 3, AggregatorCount: 3, ClockDriftPPM: 50},
		Radio:   Radio{Loss: 0.05, RangeM: 100, BurstLength: 1, MaxGatewaysPerReport: 10, DownlinkKbps: 4000},
		Bands:   Bands{3100 * time.Millisecond, 100, 1.1, 0.01, 300 * time.Millisecond},
	}
	if got := parseText(t, "name: a"); !reflect.DeepEqual(got, expected) {
		t.Errorf("got %+v, expected %+v", got, expected)
	}
}

func TestListItemsGetDefaultsAndOrder(t *testing.T) {
	s := parseText(t, fullScenario)
	killTargets := Targets{"machine/2", TargetLeader}
	expectedEvents := []Event{
		{At: time.Second, Action: ActionKill, Targets: killTargets, Duration: 5 * time.Second, Disk: DiskKeep},
		{At: 9 * time.Second, Action: ActionRebootBands, Targets: Targets{"gateway/1"}, Count: 10, Burst: true},
		{At: 9 * time.Second, Action: ActionRebootBands, Targets: Targets{"gateway/1"}, Count: 10},
		{At: 20 * time.Second, Action: ActionKill, Targets: killTargets, Duration: time.Nanosecond, Disk: DiskStale},
	}
	if !reflect.DeepEqual(s.Events, expectedEvents) {
		t.Errorf("got events %+v, expected %+v", s.Events, expectedEvents)
	}
	if zones := s.Radio.DeadZones; zones[0].Loss != 1 || zones[1].Loss != 0 {
		t.Errorf("got dead zones %+v, expected the losses 1 and 0", zones)
	}
	if s.Cues[0].Effect != "wave" || s.Inputs[0].ChannelsPerUniverse != 510 {
		t.Errorf("got cues %+v and inputs %+v, expected wave first and 510 channels", s.Cues, s.Inputs)
	}
}

func TestScenarioSurvivesJSON(t *testing.T) {
	expected := parseText(t, fullScenario)
	data, err := json.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var got Scenario
	if err := json.Unmarshal(data, &got); err != nil || !reflect.DeepEqual(&got, expected) {
		t.Errorf("got %+v, %v, expected %+v", got, err, expected)
	}
}

func TestScenarioSurvivesEncoding(t *testing.T) {
	expected := parseText(t, fullScenario)
	text, err := expected.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if got := parseText(t, string(text)); !reflect.DeepEqual(got, expected) {
		t.Errorf("got %+v, expected %+v", got, expected)
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	event := func(text string) string { return smallHeader + "events:\n  - {at: 1s, " + text + "}" }
	for name, test := range map[string]struct{ text, expected string }{
		"empty file":        {"", "s.yaml:1: name: a name is required"},
		"not a mapping":     {"- a", "s.yaml:1: got seq, expected a mapping"},
		"syntax":            {"name: a\nseed: 1\n\tduration: 1s", "s.yaml:2: found a tab"},
		"second document":   {"name: a\n---\nname: b", "s.yaml:2: got a second YAML document"},
		"unknown key":       {"name: a\nradio:\n  los: 1", `s.yaml:3: unknown key "los"`},
		"duplicate key":     {"name: a\nname: b", "s.yaml:2: mapping key \"name\" already defined"},
		"unitless duration": {"name: a\nduration: 40", "s.yaml:2: got int `40`, expected a duration with a unit"},
		"fractional count":  {"name: a\ncluster:\n  hub_count: 2.5", "s.yaml:3: cluster.hub_count: got 2.5, expected an integer"},
		"NaN":               {"name: a\nbands:\n  hot_fraction: .nan", "s.yaml:3: bands.hot_fraction: got NaN"},
		"loss above 1":      {"name: a\nradio:\n  range_m: 50\n  loss: 5", "s.yaml:4: radio.loss: got 5"},
		"slow radio":        {"name: a\nradio: {downlink_kbps: 200}", "s.yaml:2: radio.downlink_kbps: downlink_kbps is 200, too low"},
		"too many bands":    {"name: a\nvenue: {band_count: 3000000}", "s.yaml:2: venue.band_count: got 3000000"},
		"files and layout":  {"name: a\nvenue: {seats_file: a, gateways_file: b, layout: bowl}", "s.yaml:2: venue.layout: cannot be combined"},
		"missing file":      {"name: a\nvenue: {seats_file: a.csv, gateways_file: b.csv}", "a.csv: no such file"},
		"unknown effect":    {"name: a\ncues:\n  - {at: 0s, effect: plasma}", "s.yaml:3: cues[0]:"},
		"unknown parameter": {"name: a\ncues:\n  - {at: 0s, effect: solid, params: {colour: red}}", `s.yaml:3: cues[0].params: unknown field "colour"`},
		"cue after end":     {"name: a\ncues:\n  - {at: 40s, effect: wave}", "s.yaml:3: cues[0].at: got 40s"},
		"empty item":        {"name: a\nevents:\n  -\n", "s.yaml:3: events[0]: list item is empty"},
		"unknown action":    {event("action: explode"), `s.yaml:4: events[0].action: got "explode"`},
		"missing target":    {event("action: kill"), "s.yaml:4: events[0]: kill requires target"},
		"foreign key":       {event("action: pause, target: hub/0, disk: empty"), "s.yaml:4: events[0].disk: not a key of pause"},
		"index too high":    {event("action: kill, target: gateway/2"), "expected gateway/0 to gateway/1"},
		"padded index":      {event("action: kill, target: hub/01"), "expected hub/0 to hub/2"},
		"wrong kind":        {event("action: replay_reports, target: hub/0, age: 1s"), "expected a target that starts with gateway/"},
		"unknown section":   {event("action: scale_reports, target: section/Z, factor: 2"), `no section "Z"`},
		"negative duration": {event("action: kill, target: hub/0, duration: -1s"), "events[0].duration: got -1s"},
		"oversized file":    {strings.Repeat("#", MaxFileSize+1), "larger than the limit"},
	} {
		t.Run(name, func(t *testing.T) {
			if _, _, err := Parse("s.yaml", []byte(test.text)); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("got error %v, expected %q", err, test.expected)
			}
		})
	}
}

func writeFiles(t *testing.T, contents map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range contents {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestVenueFilesAreRelativeToScenario(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"s.yaml":       "name: a\nvenue: {seats_file: seats.csv, gateways_file: gateways.csv}\nevents: [{at: 0s, action: scale_reports, target: section/A B, factor: 2}]",
		"seats.csv":    "section,row,seat,x,y\nA B,1,1,0,0\nA B,1,2,1,0\n",
		"gateways.csv": "gateway_id,x,y\ng,0,0\n",
	})
	s, _, err := Load(filepath.Join(directory, "s.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if s.Venue.BandCount != 2 || s.Venue.GatewayCount != 1 {
		t.Errorf("got %+v, expected 2 bands and 1 gateway", s.Venue)
	}
}

func TestLoadEventsAcceptsListAndMapping(t *testing.T) {
	const item = "[{at: 90s, action: power_loss, target: machine/11, duration: 5s}]"
	directory := writeFiles(t, map[string]string{"list": item, "mapping": "name: a\nevents: " + item, "invalid": "- {at: 1s, action: kill}"})
	expected := []Event{{At: 90 * time.Second, Action: ActionPowerLoss, Targets: Targets{"machine/11"}, Duration: 5 * time.Second}}
	for _, name := range []string{"list", "mapping"} {
		if got, err := LoadEvents(filepath.Join(directory, name)); err != nil || !reflect.DeepEqual(got, expected) {
			t.Errorf("%s: got %+v, %v, expected %+v", name, got, err, expected)
		}
	}
	if _, err := LoadEvents(filepath.Join(directory, "invalid")); err == nil || !strings.Contains(err.Error(), ":1: events[0]: kill requires target") {
		t.Errorf("got error %v, expected a missing target", err)
	}
}

func TestResolveTargets(t *testing.T) {
	s := parseText(t, smallHeader+"cluster: {hub_count: 5}")
	got := s.ResolveTargets(Targets{"machine/1", "machine/4", TargetLeader, "section/101", "gateway/0"}, "hub/2")
	if expected := []config.Name{"hub/1", "aggregator/1", "hub/4", "hub/2", "gateway/0"}; !slices.Equal(got, expected) {
		t.Errorf("got %v, expected %v", got, expected)
	}
}

func TestCommittedScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("got %d scenarios, %v", len(paths), err)
	}
	for _, path := range paths {
		if _, _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(fullScenario)
	f.Add(fullScenario[:len(fullScenario)/2])
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "_file") {
			t.Skip("the input would name files of this machine")
		}
		s, _, err := Parse("s.yaml", []byte(text))
		if err != nil {
			if !strings.HasPrefix(err.Error(), "s.yaml:") {
				t.Errorf("error %q does not name the file", err)
			}
		} else if _, err := json.Marshal(s); err != nil {
			t.Errorf("accepted a scenario that cannot be passed to a child: %v", err)
		}
	})
}
