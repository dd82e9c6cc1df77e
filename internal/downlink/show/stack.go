package show

import "slices"

// Limits of the cues that contribute to one frame, which bound the cost of rendering it. A cue that
// passes one removes the oldest cue above the bottom one: for the second limit, the oldest that counts.
const (
	MaxActiveCueCount       = 256
	MaxWholeVenueLayerCount = 32
)

// WithCue returns the timeline with a cue on top of the active ones, fading in over fadeFrameCount
// frames. It sets the cue's Level and StartFrame.
func (t *Timeline) WithCue(stamp Stamp, cue ActiveCue, fadeFrameCount uint32) *Timeline {
	return t.withCue(stamp, cue, fadeFrameCount, 0)
}

// withCue is WithCue for a cue that appears as if it had started elapsedFrameCount frames earlier.
func (t *Timeline) withCue(stamp Stamp, cue ActiveCue, fadeFrameCount, elapsedFrameCount uint32) *Timeline {
	return t.withChange(stamp, func(entry *Entry) {
		if !entry.NeedsStandings(entry.StartFrame) {
			entry.Standings = nil // An old snapshot would light the wrong winner until the next arrives.
		}
		// The time base may wrap below frame 0; the elapsed time, which wraps too, is still right.
		cue.StartFrame = entry.StartFrame - elapsedFrameCount
		cue.Level = Ramp{From: FullLevel, To: FullLevel, StartFrame: entry.StartFrame}
		if fadeFrameCount > elapsedFrameCount {
			cue.Level.From = Ramp{To: FullLevel, FrameCount: fadeFrameCount}.GetLevel(elapsedFrameCount)
			cue.Level.FrameCount = fadeFrameCount - elapsedFrameCount
		}
		entry.Cues = limitCues(removeHiddenCues(slices.Concat(entry.Cues, []ActiveCue{cue}), entry.StartFrame))
	})
}

// withFadesChanged returns the timeline with change applied to the fade of every active cue.
func (t *Timeline) withFadesChanged(stamp Stamp, change func(Ramp, uint32) Ramp) *Timeline {
	return t.withChange(stamp, func(entry *Entry) {
		entry.Cues = slices.Clone(entry.Cues)
		for i := range entry.Cues {
			entry.Cues[i].Level = change(entry.Cues[i].Level, entry.StartFrame)
		}
	})
}

// WithMaster returns the timeline with the grand master moving to level over fadeFrameCount frames.
func (t *Timeline) WithMaster(stamp Stamp, level Level, fadeFrameCount uint32) *Timeline {
	return t.withChange(stamp, func(entry *Entry) {
		entry.Master = Ramp{From: entry.Master.GetLevel(entry.StartFrame), To: level, StartFrame: entry.StartFrame, FrameCount: fadeFrameCount}
	})
}

// WithBlackout returns the timeline with the blackout switch set. Cues keep running beneath it.
func (t *Timeline) WithBlackout(stamp Stamp, isBlackout bool) *Timeline {
	return t.withChange(stamp, func(entry *Entry) { entry.IsBlackout = isBlackout })
}

// WithLimiter returns the timeline with the flash limiter switched on or off.
func (t *Timeline) WithLimiter(stamp Stamp, isOn bool) *Timeline {
	return t.withChange(stamp, func(entry *Entry) { entry.IsLimiterOff = !isOn })
}

// WithStandings returns the timeline with a new snapshot of the standings.
func (t *Timeline) WithStandings(stamp Stamp, standings Standings) *Timeline {
	return t.withChange(stamp, func(entry *Entry) { entry.Standings = &standings })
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

// NeedsStandings reports whether a cue visible at frame shows the standings.
func (e *Entry) NeedsStandings(frame uint32) bool {
	return e.HasEffect(frame, EffectLeaderboard) || e.HasEffect(frame, EffectWinner)
}

// GetOutputLevel returns the factor on the whole picture at frame: 0 during a blackout by the switch
// or by a cue, and otherwise the grand master.
func (e *Entry) GetOutputLevel(frame uint32) Level {
	if e.IsBlackout || len(e.Cues) == 0 {
		return 0
	}
	top := e.Cues[len(e.Cues)-1]
	layer := &top.Look.Layers[len(top.Look.Layers)-1]
	if layer.Effect == EffectBlackout && layer.CoversVenue() && top.Level.GetLevel(frame) == FullLevel {
		return 0
	}
	return e.Master.GetLevel(frame)
}

func limitCues(cues []ActiveCue) []ActiveCue {
	layerCount := 0
	for _, cue := range cues {
		layerCount += cue.Look.countWholeVenueLayers()
	}
	for i := 1; i < len(cues)-1; {
		count := cues[i].Look.countWholeVenueLayers()
		if len(cues) > MaxActiveCueCount || count > 0 && layerCount > MaxWholeVenueLayerCount {
			cues, layerCount = slices.Delete(cues, i, i+1), layerCount-count
		} else {
			i++
		}
	}
	return cues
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
