package show

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/serinth-live/serinth/internal/venue"
)

// Limits of one show.
const (
	MaxShowCueCount = 2000
	MaxLabelSize    = 200
	// MaxTrackedLayerCount bounds the layers of a cue's complete look.
	MaxTrackedLayerCount = 512
	// MinLoopSeconds is the least time for one pass through a loop of automatic cues.
	MinLoopSeconds Seconds = 1
)

// DefaultMinGoInterval is longer than a bouncing key or a double click, and shorter than a deliberate second press.
const DefaultMinGoInterval Seconds = 0.3

var timecodePattern = regexp.MustCompile(`^([01]\d|2[0-3]):[0-5]\d:[0-5]\d:[0-2]\d$`)

// Show is a cue list. It is immutable once loaded.
type Show struct {
	Name          string            `json:"name" yaml:"name"`
	Version       uint32            `json:"version,omitempty" yaml:"-" doc:"Rises with each load. If set in a request, it must be the current one."`
	MinGoInterval *Seconds          `json:"min_go_interval,omitempty" yaml:"min_go_interval,omitempty" doc:"Seconds within which a second GO or BACK is ignored. Default: 0.3."`
	MediaFiles    map[string]string `json:"media,omitempty" yaml:"media,omitempty" doc:"For each media name, a path relative to the show file. Only the command line reads the files."`
	Cues          []ListedCue       `json:"cues" yaml:"cues"`
}

// ListedCue is one cue of a show.
type ListedCue struct {
	Number       string `json:"number,omitempty" yaml:"number,omitempty" doc:"Unique text, such as 12.5. Default: the cue's position, from 1."`
	Label        string `json:"label,omitempty" yaml:"label,omitempty"`
	CueRequest   `yaml:",inline"`
	Follow       *Seconds `json:"follow,omitempty" yaml:"follow,omitempty" doc:"Fire the next cue this many seconds after this one's fade ends."`
	AutoContinue *Seconds `json:"auto_continue,omitempty" yaml:"auto_continue,omitempty" doc:"Fire the next cue this many seconds after this one starts."`
	Next         string   `json:"next,omitempty" yaml:"next,omitempty" doc:"The number of the next cue. Default: the following one."`
	Timecode     string   `json:"timecode,omitempty" yaml:"timecode,omitempty" doc:"HH:MM:SS:FF at which the cue fires while timecode is received."`
}

// GetWait returns the time from the cue's start until it fires the next cue, if it does.
func (c *ListedCue) GetWait() (wait Seconds, isAutomatic bool) {
	switch {
	case c.Follow != nil:
		return c.FadeSeconds + *c.Follow, true
	case c.AutoContinue != nil:
		return *c.AutoContinue, true
	}
	return 0, false
}

// FindCue returns the index of the cue with the given number, or -1. s may be nil.
func (s *Show) FindCue(number string) int {
	if s == nil {
		return -1
	}
	return slices.IndexFunc(s.Cues, func(cue ListedCue) bool { return cue.Number == number })
}

// findNext returns the index of the cue after the one at index, or -1 at the end. Index -1 gives the first cue.
func (s *Show) findNext(index int) int {
	switch {
	case s == nil:
		return -1
	case index >= 0 && s.Cues[index].Next != "":
		return s.FindCue(s.Cues[index].Next)
	case index+1 < len(s.Cues):
		return index + 1
	}
	return -1
}

// getCompleteLook returns what the venue shows after the cues up to index have fired in list order.
func (s *Show) getCompleteLook(index int) *Look {
	var cues []ActiveCue
	for i := index; i >= 0 && (len(cues) == 0 || !cues[len(cues)-1].Look.coversVenue()); i-- {
		cues = append(cues, ActiveCue{Look: s.Cues[i].GetLook(), Level: newConstantRamp(FullLevel)})
	}
	slices.Reverse(cues)
	complete := &Look{IsExclusive: true}
	for _, cue := range removeHiddenCues(cues, 0) {
		complete.Layers = append(complete.Layers, cue.Look.Layers...)
	}
	return complete
}

// withDefaultNumbers returns a copy in which every cue has a number.
func (s Show) withDefaultNumbers() *Show {
	s.Cues = slices.Clone(s.Cues)
	for i := range s.Cues {
		if s.Cues[i].Number == "" {
			s.Cues[i].Number = strconv.Itoa(i + 1)
		}
	}
	return &s
}

// validate checks everything that depends on neither the venue nor the media. Every cue must have a number.
func (s *Show) validate() error {
	switch {
	case s.Name == "" || len(s.Name) > MaxLabelSize:
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(s.Name), MaxLabelSize)
	case len(s.Cues) == 0 || len(s.Cues) > MaxShowCueCount:
		return fmt.Errorf("the show has %d cues, expected 1 to %d", len(s.Cues), MaxShowCueCount)
	}
	if err := errors.Join(checkRange("min_go_interval", s.MinGoInterval, 0, 10), s.checkCues(s.validateCue)); err != nil {
		return err
	}
	return s.checkCues(s.validateSequence)
}

// CheckVenue returns an error if a cue names a section or a gateway that v lacks.
func (s *Show) CheckVenue(v *venue.Venue) error {
	return s.checkCues(func(index int) error { return s.Cues[index].CheckVenue(v) })
}

// checkCues returns the first error of check, with the cue's number.
func (s *Show) checkCues(check func(index int) error) error {
	for index := range s.Cues {
		if err := check(index); err != nil {
			return &CueError{index, s.Cues[index].Number, err}
		}
	}
	return nil
}

// CueError is an error in one cue of a show.
type CueError struct {
	Index  int
	Number string
	Cause  error
}

func (e *CueError) Error() string { return fmt.Sprintf("cue %.40q: %v", e.Number, e.Cause) }
func (e *CueError) Unwrap() error { return e.Cause }

func (s *Show) validateCue(index int) error {
	cue := &s.Cues[index]
	switch {
	case len(cue.Number) > MaxLabelSize || len(cue.Label) > MaxLabelSize:
		return fmt.Errorf("number or label is longer than %d bytes", MaxLabelSize)
	case s.FindCue(cue.Number) != index:
		return errors.New("an earlier cue has the same number")
	case cue.Follow != nil && cue.AutoContinue != nil:
		return errors.New("follow and auto_continue are both set, expected at most one")
	case cue.Next != "" && s.FindCue(cue.Next) < 0:
		return fmt.Errorf("next is %.40q, which is not the number of a cue", cue.Next)
	case cue.Timecode != "" && !timecodePattern.MatchString(cue.Timecode):
		return fmt.Errorf("timecode is %.40q, expected HH:MM:SS:FF", cue.Timecode)
	}
	return errors.Join(cue.Validate(), checkRange("follow", cue.Follow, 0, MaxSeconds), checkRange("auto_continue", cue.AutoContinue, 0, MaxSeconds))
}

// validateSequence checks a cue against the valid cues around it.
func (s *Show) validateSequence(index int) error {
	if look := s.getCompleteLook(index); len(look.Layers) > MaxTrackedLayerCount || look.countWholeVenueLayers() > MaxWholeVenueLayerCount {
		return fmt.Errorf("with the cues before it, it has more than %d layers or %d on the whole venue; make it or an earlier cue exclusive",
			MaxTrackedLayerCount, MaxWholeVenueLayerCount)
	}
	if s.Cues[index].Next == "" {
		return nil // Every loop has a cue with next.
	}
	var total Seconds
	for i, stepCount := index, 0; i >= 0 && total < MinLoopSeconds && stepCount < len(s.Cues); stepCount++ {
		wait, isAutomatic := s.Cues[i].GetWait()
		if !isAutomatic {
			break
		}
		if total, i = total+wait, s.findNext(i); i == index && total < MinLoopSeconds {
			return fmt.Errorf("its loop of automatic cues takes %v s, expected at least %v", total, MinLoopSeconds)
		}
	}
	return nil
}
