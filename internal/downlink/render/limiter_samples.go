package render

import (
	"errors"

	"github.com/serinth-live/serinth/internal/downlink/show"
)

// sampleCacheSize exceeds historyFrameCount plus the frames that a hub renders ahead.
const sampleCacheSize = 512

// sampleKey determines a picture. Timelines are immutable, so equal pointers mean equal content.
type sampleKey struct {
	frame     uint32
	level     show.Level
	cues      *show.ActiveCue
	standings *show.Standings
}

type cachedSample struct {
	key    sampleKey
	sample sample
}

// FindShownFrame returns frame, or the earlier frame whose picture the flash limiter holds instead.
func (r *Renderer) FindShownFrame(timeline *show.Timeline, frame uint32) uint32 {
	if timeline.GetEntry(frame).IsLimiterOff {
		return frame
	}
	r.samplesMutex.Lock()
	defer r.samplesMutex.Unlock()
	return findShownFrame(frame, len(r.zones), func(count int) []sample {
		samples := r.sampleBuffer[:count]
		var previous sample
		for i := range samples {
			if age := uint32(count - 1 - i); age <= frame {
				previous = r.getSample(timeline.GetEntry(frame-age), frame-age, previous)
			}
			samples[i] = previous
		}
		return samples
	})
}

// getSample measures the unlimited picture of frame. A live frame that this hub never had repeats previous.
func (r *Renderer) getSample(entry *show.Entry, frame uint32, previous sample) sample {
	level := entry.GetOutputLevel(frame)
	if level == 0 {
		return sample{}
	}
	key, cached := sampleKey{frame, level, &entry.Cues[0], entry.Standings}, &r.samples[frame%sampleCacheSize]
	if cached.key != key {
		scene, err := r.buildScene(entry, level, moment{frame: frame, isProbe: true})
		if errors.Is(err, ErrLiveFrameMissing) {
			return previous
		} else if err != nil {
			return sample{} // Missing media stops its own frames, and must not stop those of the next cue.
		}
		zones := r.zones
		if entry.HasEffect(frame, show.EffectMedia) || entry.HasEffect(frame, show.EffectSparkle) || entry.HasEffect(frame, show.EffectLive) {
			zones = r.denseZones
		}
		*cached = cachedSample{key, zones.measure(scene.Render)}
	}
	return cached.sample
}
