package show

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/serinth-live/serinth/internal/venue"
)

var timecodePattern = regexp.MustCompile(`^([01]\d|2[0-3]):[0-5]\d:[0-5]\d:[0-2]\d$`)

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
	return errors.Join(s.validateCompleteLooks(), s.checkCues(s.validateLoop))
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

// validateCompleteLooks checks in one pass that going to any cue has a bounded cost.
func (s *Show) validateCompleteLooks() error {
	var visible []ActiveCue
	return s.checkCues(func(index int) error {
		visible = removeHiddenCues(append(visible, trackCue(&s.Cues[index])), 0)
		layerCount, wholeVenueCount := 0, 0
		for _, cue := range visible {
			layerCount, wholeVenueCount = layerCount+len(cue.Look.Layers), wholeVenueCount+cue.Look.countWholeVenueLayers()
		}
		if layerCount > MaxTrackedLayerCount || wholeVenueCount > MaxWholeVenueLayerCount {
			return fmt.Errorf("with the cues before it, it has more than %d layers or %d on the whole venue; make it or an earlier cue exclusive",
				MaxTrackedLayerCount, MaxWholeVenueLayerCount)
		}
		return nil
	})
}

func (s *Show) validateLoop(index int) error {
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
