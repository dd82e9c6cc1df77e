package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/sim/world"
	"github.com/serinth-live/serinth/internal/venue"
	"github.com/serinth-live/serinth/radio"
)

// logReadTimeout is short because another hub can answer instead.
const logReadTimeout = time.Second

// showLog accumulates what hubs publish about the clock and the cues. It is a region's colorSource.
type showLog struct {
	world    *world.World
	seats    []int32
	clips    clipSet
	renderer *render.Renderer
	rgb      []byte

	history  clockHistory
	timeline show.Timeline
	cues     []client.Cue
	// cueRevision is the timeline's newest revision at the last read of the cue list.
	cueRevision uint32
	// updatedAt is the start of the last successful update.
	updatedAt int64
}

func newShowLog(w *world.World, site *venue.Venue, seats []int32) *showLog {
	clips := clipSet{}
	return &showLog{world: w, seats: seats, clips: clips, renderer: render.NewWithSources(site, render.Sources{Media: clips}), rgb: make([]byte, render.BytesPerSeat*len(seats))}
}

func (l *showLog) update(ctx context.Context, hub *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, logReadTimeout)
	defer cancel()
	startedAt := l.world.Now()
	clock, err := hub.GetClock(ctx)
	if err != nil {
		return err
	}
	for _, term := range clock.Terms {
		master := l.world.NewNodeClock(config.Name(term.Master))
		l.history.add(clockTerm{term.Epoch, radio.VenueTime(term.StartTimeNS), func(reference int64) radio.VenueTime {
			return radio.VenueTime(int64(master.GetLocalTime(reference)) + term.OffsetNS)
		}})
	}
	var timeline show.Timeline
	if err := hub.GetTimeline(ctx, &timeline); err != nil {
		return err
	}
	for _, entry := range timeline.Entries {
		if entry.Revision > l.timeline.GetNewestEntry().Revision {
			if err := l.clips.download(ctx, hub, &entry); err != nil {
				return err
			}
			l.timeline.Entries = append(l.timeline.Entries, entry)
		}
	}
	l.updatedAt = startedAt
	return l.updateCues(ctx, hub)
}

// updateCues extends the cue list. That needs a quorum; without one, the timeline alone gives the colours.
func (l *showLog) updateCues(ctx context.Context, hub *client.Client) error {
	revision := l.timeline.GetNewestEntry().Revision
	for revision != l.cueRevision {
		var lastID uint64
		if len(l.cues) > 0 {
			lastID = l.cues[len(l.cues)-1].ID
		}
		page, err := hub.GetCuePage(ctx, lastID, 1000)
		if err != nil {
			return err
		}
		if l.cues = append(l.cues, page.Cues...); page.NextAfter == 0 {
			l.cueRevision = revision
		}
	}
	return nil
}

// discardBefore forgets the entries that were replaced over a minute before frame.
func (l *showLog) discardBefore(frame uint32) {
	for len(l.timeline.Entries) > 1 && l.timeline.Entries[1].StartFrame+60*radio.FrameRate < frame {
		l.timeline.Entries = l.timeline.Entries[1:]
	}
}

func (l *showLog) getRevision(frame uint32) uint32 { return l.timeline.GetRevision(frame) }

func (l *showLog) isHeld(frame uint32) bool {
	scene, err := l.renderer.Prepare(&l.timeline, frame)
	return err == nil && scene.IsLimited()
}

func (l *showLog) getColors(revision, frame uint32, colors []radio.Color) bool {
	timeline := l.timeline.AsOf(revision)
	if timeline.GetRevision(frame) != revision {
		return false
	}
	scene, err := l.renderer.Prepare(timeline, frame)
	if err != nil {
		return false
	}
	index, isCue := slices.BinarySearchFunc(l.cues, revision, func(cue client.Cue, revision uint32) int { return cmp.Compare(cue.Revision, revision) })
	entry := timeline.GetEntry(frame)
	// The flash limiter may hold an earlier picture, but only soon after a change: neither effect flashes by itself.
	isHeld := scene.IsLimited() && frame-entry.StartFrame < 2*radio.FrameRate
	isUnaltered := !isHeld && !entry.IsBlackout && entry.Master.GetLevel(frame) == show.FullLevel
	if !isCue || !isUnaltered || !computeExactColors(l.cues[index], frame, l.seats, colors) {
		scene.Render(l.seats, l.rgb)
		radio.AppendColors(colors[:0], l.rgb)
	}
	return true
}

// computeExactColors computes solid and noise from their definitions in docs/effects.md, without
// the renderer. It returns false for any other cue.
func computeExactColors(cue client.Cue, frame uint32, seats []int32, colors []radio.Color) bool {
	switch {
	case len(cue.Layers) > 0 || len(cue.Sections) > 0 || cue.Opacity != nil || cue.Blend != "" || cue.FadeSeconds != 0:
		return false
	case cue.Effect == "solid":
		text, _ := cue.Params["color"].(string)
		red, green, blue := uint8(255), uint8(255), uint8(255)
		if len(text) == len("#rgb") {
			text = string([]byte{'#', text[1], text[1], text[2], text[2], text[3], text[3]})
		}
		if _, err := fmt.Sscanf(text, "#%2x%2x%2x", &red, &green, &blue); err != nil && text != "" {
			return false
		}
		for band := range colors {
			colors[band] = radio.NewColor(red, green, blue)
		}
	case cue.Effect == "noise":
		key := mixBits(uint64(cue.Seed)<<32 + uint64(frame))
		for band, seat := range seats {
			value := mixBits(key + uint64(seat+1)*0x9e3779b97f4a7c15)
			colors[band] = radio.NewColor(uint8(value>>56), uint8(value>>48), uint8(value>>40))
		}
	default:
		return false
	}
	return true
}

func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
