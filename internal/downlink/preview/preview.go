package preview

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/render"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/venue"
)

// Limits of a preview.
const (
	MinSize = 64
	MaxSize = 2048
	// maxPixelCount bounds all pictures together, which the encoders need in memory at once.
	maxPixelCount = 300_000_000
)

// Options selects what a preview shows.
type Options struct {
	// FirstCue and LastCue are cue numbers. They default to the ends of the show.
	FirstCue, LastCue string
	// Hold is how long a cue is shown after its fade, unless the next one starts sooner by itself.
	Hold show.Seconds
	// Size is the longer side of the venue's picture, in pixels.
	Size int
}

// Preview is a range of a show's cues, fired once each in list order.
type Preview struct {
	renderer *render.Renderer
	canvas   *canvas
	segments []segment
}

// segment is the frames of one cue.
type segment struct {
	caption              string
	timeline             *show.Timeline
	startFrame, endFrame uint32
}

type clipSource map[control.Hash]*media.Clip

func (s clipSource) GetClip(hash control.Hash) *media.Clip { return s[hash] }

// New checks a valid show against the venue and the clips, which are keyed by media name.
func New(v *venue.Venue, s *show.Show, clips map[string]*media.Clip, options Options) (*Preview, error) {
	first, last := s.FindCue(cmp.Or(options.FirstCue, s.Cues[0].Number)), s.FindCue(cmp.Or(options.LastCue, s.Cues[len(s.Cues)-1].Number))
	switch {
	case first < 0 || last < first:
		return nil, fmt.Errorf("the show has no cues from %q to %q", options.FirstCue, options.LastCue)
	case options.Size < MinSize || options.Size > MaxSize:
		return nil, fmt.Errorf("size is %d, expected %d to %d", options.Size, MinSize, MaxSize)
	case !(options.Hold > 0 && options.Hold <= show.MaxSeconds):
		return nil, fmt.Errorf("hold is %v s, expected above 0 and at most %v", options.Hold, show.MaxSeconds)
	}
	state, source := show.NewState(), clipSource{}
	var err error
	for name, clip := range clips {
		hash := control.Hash(sha256.Sum256(clip.GetBytes()))
		source[hash] = clip
		if state, _, err = state.AddMedia(show.NewMediaItem(name, hash, clip), show.Stamp{}); err != nil {
			return nil, err
		}
	}
	unguarded := *s
	unguarded.MinGoInterval = new(show.Seconds(0))
	state, _, err = state.LoadShow(unguarded, show.Stamp{})
	if err := errors.Join(err, s.CheckVenue(v)); err != nil {
		return nil, err
	}
	p := &Preview{renderer: render.NewWithSources(v, render.Sources{Media: source}), canvas: newCanvas(v, options.Size)}
	standings := show.Standings{Sections: v.Sections[:min(len(v.Sections), show.MaxStandingCount)], WinnerSection: v.Sections[0], WinnerSeat: new(int32(0))}
	return p, p.fireCues(state, s.Cues[first:last+1], options.Hold, standings)
}

func (p *Preview) fireCues(state show.State, cues []show.ListedCue, hold show.Seconds, standings show.Standings) (err error) {
	var stamp show.Stamp
	for _, cue := range cues {
		if stamp.Revision++; state.Position.Next == cue.Number {
			state, _, err = state.Go(show.GoRequest{}, stamp)
		} else {
			state, _, err = state.GoTo(show.GoToRequest{Number: cue.Number}, stamp)
		}
		if err != nil {
			return err
		}
		stamp.Revision++
		state.Timeline = state.Timeline.WithStandings(stamp, standings)
		length := cue.FadeSeconds + hold
		if wait, isAutomatic := cue.GetWait(); isAutomatic {
			length = min(length, wait)
		}
		endFrame := stamp.StartFrame + length.GetFrameCount()
		p.segments = append(p.segments, segment{cue.Number + " " + cue.Label, state.Timeline, stamp.StartFrame, endFrame})
		stamp.StartFrame = endFrame
	}
	return nil
}

func (p *Preview) checkPictureCount(count int) error {
	if limit := maxPixelCount / p.canvas.getPixelCount(); count > limit {
		return fmt.Errorf("the preview has %d pictures, expected at most %d at this size; choose fewer cues or a smaller size", count, limit)
	}
	return nil
}
