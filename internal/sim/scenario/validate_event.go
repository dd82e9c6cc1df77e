package scenario

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/serinth-live/serinth/internal/config"
)

// MaxReplayAge is the longest history that [ActionReplayReports] can repeat.
const MaxReplayAge = 10 * time.Minute

type actionRule struct {
	requiredKeys, optionalKeys, targetKinds []string
}

var (
	nodeKinds   = []string{string(config.RoleHub), string(config.RoleAggregator), string(config.RoleGateway), kindMachine}
	gatewayKind = []string{string(config.RoleGateway)}

	actionRules = map[Action]actionRule{
		ActionKill:          {[]string{"target"}, []string{"duration", "disk"}, nodeKinds},
		ActionPowerLoss:     {[]string{"target"}, []string{"duration"}, nodeKinds},
		ActionPause:         {[]string{"target"}, []string{"duration"}, nodeKinds},
		ActionPartition:     {[]string{"target"}, []string{"duration", "one_way"}, nodeKinds},
		ActionSlowLink:      {[]string{"target"}, []string{"delay", "jitter", "loss", "duration"}, nodeKinds},
		ActionSlowDisk:      {[]string{"target", "delay"}, []string{"duration"}, nodeKinds},
		ActionFullDisk:      {[]string{"target"}, []string{"duration", "delay"}, nodeKinds},
		ActionStepClock:     {[]string{"target", "offset"}, nil, nodeKinds},
		ActionRebootBands:   {[]string{"target", "count"}, []string{"burst"}, []string{string(config.RoleGateway), kindSection}},
		ActionScaleReports:  {[]string{"factor"}, []string{"target", "duration"}, []string{kindSection}},
		ActionReplayReports: {[]string{"target", "age"}, nil, gatewayKind},
	}
)

// validateEvent checks event and sets the defaults of its action.
func (s *Scenario) validateEvent(f field, event *Event, sections []string) {
	s.checkTime(f.getKey("at"), event.At)
	if !checkChoice(f.getKey("action"), event.Action, slices.Sorted(maps.Keys(actionRules))...) {
		return
	}
	rule := actionRules[event.Action]
	if !rule.checkKeys(f, event.Action) {
		return
	}
	if f.getKey("target").isPresent() && len(event.Targets) == 0 {
		f.getKey("target").addError("list is empty")
	}
	for _, target := range event.Targets {
		s.checkTarget(f.getKey("target"), target, rule.targetKinds, sections)
	}
	checkDuration(f.getKey("duration"), &event.Duration)
	checkRange(f.getKey("delay"), event.Delay, 0, time.Minute)
	checkRange(f.getKey("jitter"), event.Jitter, 0, time.Minute)
	checkRange(f.getKey("loss"), event.Loss, 0, 1)
	checkRange(f.getKey("offset"), event.Offset, -100_000*time.Hour, 100_000*time.Hour)
	switch event.Action {
	case ActionKill:
		if event.Disk == "" {
			event.Disk = DiskKeep
		}
		checkChoice(f.getKey("disk"), event.Disk, DiskKeep, DiskEmpty, DiskStale, DiskCorrupt)
	case ActionSlowLink:
		if event.Delay == 0 && event.Jitter == 0 && event.Loss == 0 {
			f.addError("slow_link requires delay, jitter or loss")
		}
	case ActionRebootBands:
		event.Burst = event.Burst || !f.getKey("burst").isPresent()
		checkCount(f.getKey("count"), event.Count, 1, s.Venue.BandCount)
	case ActionScaleReports:
		checkRange(f.getKey("factor"), event.Factor, 0.001, 1000)
	case ActionReplayReports:
		checkRange(f.getKey("age"), event.Age, time.Millisecond, MaxReplayAge)
	}
}

// checkKeys reports whether f has every required key of the action and no key of another action.
func (r actionRule) checkKeys(f field, action Action) bool {
	isValid := true
	for _, key := range r.requiredKeys {
		if !f.getKey(key).isPresent() {
			f.addError("%s requires %s", action, key)
			isValid = false
		}
	}
	allowedKeys := slices.Concat([]string{"at", "action"}, r.requiredKeys, r.optionalKeys)
	for _, key := range slices.Sorted(maps.Keys(f.listEntries())) {
		if !slices.Contains(allowedKeys, key) {
			f.getKey(key).addError("not a key of %s, which takes %s", action, strings.Join(allowedKeys, ", "))
			isValid = false
		}
	}
	return isValid
}

func (s *Scenario) checkTarget(f field, target Target, kinds, sections []string) {
	kind, suffix, _ := strings.Cut(string(target), "/")
	switch {
	case !slices.Contains(kinds, kind):
		f.addError("got %q, expected a target that starts with %s/", target, strings.Join(kinds, "/, "))
	case kind == kindSection:
		if !slices.Contains(sections, suffix) {
			f.addError("the venue has no section %q", suffix)
		}
	case target != TargetLeader:
		count := s.CountNodes(config.Role(kind))
		if kind == kindMachine {
			count = s.CountMachines()
		}
		if index := config.Name(target).Index(); index < 0 || index >= count || strconv.Itoa(index) != suffix {
			f.addError("got %q, expected %s/0 to %s/%d", target, kind, kind, count-1)
		}
	}
}
