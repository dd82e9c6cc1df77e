package show

import (
	"slices"
)

// MaxActiveCueCount bounds the cues that contribute to one frame, and so the cost of rendering it.
// Firing one more removes the oldest cue above the bottom one.
const MaxActiveCueCount = 32

// WithCue returns the timeline with a cue on top of the active ones. It sets the cue's StartFrame
// and Level, and fades it in over fadeFrameCount frames.
func (t *Timeline) WithCue(stamp Stamp, cue ActiveCue, fadeFrameCount uint32) *Timeline {
	return t.withChange(stamp, func(entry *Entry) {
		cue.StartFrame = entry.StartFrame
		cue.Level = Ramp{To: FullLevel, StartFrame: entry.StartFrame, FrameCount: fadeFrameCount}
		entry.Cues = removeHiddenCues(slices.Concat(entry.Cues, []ActiveCue{cue}), entry.StartFrame)
		if len(entry.Cues) > MaxActiveCueCount {
			entry.Cues = slices.Delete(entry.Cues, 1, 2)
		}
	})
}

// WithMaster returns the timeline with the grand master moving to level over fadeFrameCount frames.
func (t *Timeline) WithMaster(stamp Stamp, level Level, fadeFrameCount uint32) *Timeline {
	return t.withChange(stamp, func(entry *Entry) {
		entry.Master = Ramp{entry.Master.GetLevel(entry.StartFrame), level, entry.StartFrame, fadeFrameCount}
	})
}

// WithBlackout returns the timeline with the blackout switch set. Cues keep running beneath it.
func (t *Timeline) WithBlackout(stamp Stamp, isBlackout bool) *Timeline {
	return t.withChange(stamp, func(entry *Entry) { entry.IsBlackout = isBlackout })
}

// WithStandings returns the timeline with a new snapshot for the leaderboard effect. It keeps sections.
func (t *Timeline) WithStandings(stamp Stamp, sections []string) *Timeline {
	return t.withChange(stamp, func(entry *Entry) { entry.Standings = sections })
}

// GetVisibleCues returns the cues from the topmost one that covers the whole venue at frame.
func (e *Entry) GetVisibleCues(frame uint32) []ActiveCue {
	for i, cue := range slices.Backward(e.Cues) {
		if cue.Level.GetLevel(frame) == FullLevel && cue.Look.coversVenue() {
			return e.Cues[i:]
		}
	}
	return e.Cues
}

// HasEffect reports whether a cue visible at frame has a layer of the given effect.
func (e *Entry) HasEffect(frame uint32, effect Effect) bool {
	for _, cue := range e.GetVisibleCues(frame) {
		if slices.ContainsFunc(cue.Look.Layers, func(layer Layer) bool { return layer.Effect == effect }) {
			return true
		}
	}
	return false
}

// removeHiddenCues returns the cues that can still be seen from frame on. Levels only rise.
func removeHiddenCues(cues []ActiveCue, frame uint32) []ActiveCue {
	var visible []ActiveCue
	coveredSections := map[string]bool{}
	isUncovered := func(section string) bool { return !coveredSections[section] }
	for _, cue := range slices.Backward(cues) {
		isVisible := cue.Look.IsExclusive || slices.ContainsFunc(cue.Look.Layers, func(layer Layer) bool {
			return len(layer.Sections) == 0 || slices.ContainsFunc(layer.Sections, isUncovered)
		})
		if isVisible {
			visible = append(visible, cue)
		}
		if cue.Level.GetLevel(frame) < FullLevel {
			continue
		}
		if cue.Look.coversVenue() {
			break
		}
		for _, layer := range cue.Look.Layers {
			if layer.IsOpaque() {
				for _, section := range layer.Sections {
					coveredSections[section] = true
				}
			}
		}
	}
	slices.Reverse(visible)
	return visible
}
