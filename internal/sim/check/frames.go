package check

import (
	"slices"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	playTolerance = int64(20 * time.Millisecond)
	second        = int64(time.Second)
	// strayFrameAge is the age at which plays of a frame that is not due are checked by themselves.
	strayFrameAge = second
)

// Play is one band showing one frame.
type Play struct {
	// Band is an index into the region's seats.
	Band                   int32
	Color                  radio.Color
	Epoch, Frame, Revision uint32
	// At is the true time of the play, on the reference clock.
	At int64
}

// colorSource gives the picture that the cue log prescribes for a region.
type colorSource interface {
	// getRevision returns the newest known revision of frame.
	getRevision(frame uint32) uint32
	// getColors fills colors, by band, with frame as of revision. It returns false if revision is unknown.
	getColors(revision, frame uint32, colors []radio.Color) bool
	// isHeld reports whether the flash limiter shows an earlier picture in place of frame's newest revision.
	isHeld(frame uint32) bool
}

type ineligibility struct {
	band        int32
	from, until int64
}

// frameScorer checks a region's plays against true time and the cue log. It holds each frame's plays
// until the frame is due and the log is known, so its memory is proportional to that delay.
type frameScorer struct {
	result      frameResult
	window      Tally
	order       Tally
	bandIDs     []uint32
	sections    []int32 // by band, an index into result.Sections
	missCounts  []int32 // by band
	lastPlayed  []uint64
	revisions   []uint32 // by band, the revision that it last showed, in the right colour and not held back
	pending     map[frameID][]Play
	freeBuffers [][]Play
	ineligible  []ineligibility

	start, end  int64
	lastFrame   frameID
	lastInstant int64

	// Scratch space for one frame, by band.
	isIneligible, isOnTime []bool
	colors                 map[uint32][]radio.Color
	spread                 errorHistogram
}

func newFrameScorer(bandIDs []uint32, sections []int32, sectionNames []string) *frameScorer {
	count := len(bandIDs)
	s := &frameScorer{
		bandIDs: bandIDs, sections: sections,
		missCounts: make([]int32, count), lastPlayed: make([]uint64, count), revisions: make([]uint32, count),
		isIneligible: make([]bool, count), isOnTime: make([]bool, count),
		pending: map[frameID][]Play{}, colors: map[uint32][]radio.Color{},
	}
	s.result.FirstFrames = map[uint32]uint32{}
	for _, name := range sectionNames {
		s.result.Sections = append(s.result.Sections, sectionSeries{Name: name})
	}
	return s
}

// setShow starts scoring. Earlier plays are checked only for their order.
func (s *frameScorer) setShow(start, end int64) {
	s.start, s.end, s.lastInstant = start, end, start
	secondCount := (end - start + second - 1) / second
	s.result.ErrorRanges = make([]*errorRange, secondCount)
	for index := range s.result.Sections {
		s.result.Sections[index].Expected = make([]int64, secondCount)
		s.result.Sections[index].Missed = make([]int64, secondCount)
	}
}

func (s *frameScorer) addPlays(plays []Play) {
	s.order.Checked += int64(len(plays))
	for len(plays) > 0 {
		frame, count := frameID{plays[0].Epoch, plays[0].Frame}, 0
		for ; count < len(plays) && plays[count].Frame == frame.number && plays[count].Epoch == frame.epoch; count++ {
			band := plays[count].Band
			// Frame numbers rise across epochs too.
			if last := s.lastPlayed[band]; frame.getKey() <= last || frame.number <= uint32(last) && last != 0 {
				s.order.addViolation("band %d played frame %d of epoch %d after frame %d of epoch %d", s.bandIDs[band], frame.number, frame.epoch, uint32(last), last>>32)
			}
			s.lastPlayed[band] = frame.getKey()
		}
		if s.end != 0 && plays[0].At > s.start-strayFrameAge && plays[0].At < s.end+strayFrameAge {
			buffer, exists := s.pending[frame]
			if last := len(s.freeBuffers) - 1; !exists && last >= 0 {
				buffer, s.freeBuffers = s.freeBuffers[last], s.freeBuffers[:last]
			}
			s.pending[frame] = append(buffer, plays[:count]...)
		}
		plays = plays[count:]
	}
}

func (s *frameScorer) releaseFrame(frame frameID) {
	if buffer, exists := s.pending[frame]; exists {
		s.freeBuffers = append(s.freeBuffers, buffer[:0])
		delete(s.pending, frame)
	}
}

// scoreNextFrame scores the next frame if it was due before limit, and reports whether it did.
// A frame with plays of an unknown revision waits for the log unless it was due before forcedLimit.
func (s *frameScorer) scoreNextFrame(history clockHistory, source colorSource, limit, forcedLimit, referenceError int64) bool {
	frame, isKnown := history.getNextFrame(s.lastFrame, s.lastInstant)
	if !isKnown {
		return false
	}
	instant, _ := history.getPlayInstant(frame, s.lastInstant)
	if instant >= s.end || instant+playTolerance >= limit {
		return false
	}
	plays, revision := s.pending[frame], source.getRevision(frame.number)
	if instant >= forcedLimit && slices.ContainsFunc(plays, func(play Play) bool { return play.Revision > revision }) {
		return false
	}
	s.markIneligibleBands(instant)
	secondIndex := max(0, instant-s.start) / second
	s.checkWindow(frame, plays, instant, referenceError)
	s.result.addErrorRange(secondIndex, s.spread.getRange())
	s.scoreColors(frame, plays, revision, instant, source, referenceError)
	s.countMisses(secondIndex)
	s.trackRollouts(plays, revision, instant)
	s.releaseFrame(frame)
	s.lastFrame, s.lastInstant = frame, instant
	return true
}

// checkStrayFrames checks the play window of frames, played before limit, that scoreNextFrame will
// never reach: those outside the show, of a replaced epoch, or played after they were scored.
// A frame of an unknown epoch waits for the log unless it was played before forcedLimit.
func (s *frameScorer) checkStrayFrames(history clockHistory, limit, forcedLimit, referenceError int64) {
	for frame, plays := range s.pending {
		if plays[0].At >= limit {
			continue
		}
		switch instant, isKnown := history.getPlayInstant(frame, plays[0].At); {
		case isKnown:
			s.checkWindow(frame, plays, instant, referenceError)
		case plays[0].At >= forcedLimit:
			continue
		default:
			s.window.expect(false, "band %d played frame %d of epoch %d, which no hub reports", s.bandIDs[plays[0].Band], frame.number, frame.epoch)
		}
		s.releaseFrame(frame)
	}
}

func (s *frameScorer) markIneligibleBands(instant int64) {
	clear(s.isIneligible)
	s.ineligible = slices.DeleteFunc(s.ineligible, func(interval ineligibility) bool { return interval.until < instant })
	for _, interval := range s.ineligible {
		if interval.from <= instant+playTolerance {
			s.isIneligible[interval.band] = true
		}
	}
}

func getPlayError(play Play, instant, referenceError int64) int64 {
	return max(play.At-instant, instant-play.At) + referenceError
}

func (s *frameScorer) checkWindow(frame frameID, plays []Play, instant, referenceError int64) {
	s.window.Checked += int64(len(plays))
	s.spread.reset()
	for _, play := range plays {
		playError := getPlayError(play, instant, referenceError)
		s.result.MaxError = max(s.result.MaxError, playError)
		s.spread.add(play.At - instant)
		if playError > playTolerance {
			s.window.addViolation("band %d played frame %d at %v into the show, %v from its play-at time",
				s.bandIDs[play.Band], frame.number, time.Duration(play.At-s.start), time.Duration(play.At-instant))
		}
	}
}

// scoreColors sets isOnTime for the bands that played the newest revision on time and in the right colour.
func (s *frameScorer) scoreColors(frame frameID, plays []Play, newestRevision uint32, instant int64, source colorSource, referenceError int64) {
	clear(s.isOnTime)
	var colors []radio.Color
	var superseded *supersededPlays
	scratch := s.colors[s.result.NewestRevision]
	clear(s.colors)
	supersededByRevision := map[uint32]*supersededPlays{}
	isHeld := source.isHeld(frame.number)
	for index, play := range plays {
		if index == 0 || play.Revision != plays[index-1].Revision {
			var isCached bool
			if colors, isCached = s.colors[play.Revision]; !isCached {
				colors, scratch = slices.Grow(scratch[:0], len(s.bandIDs))[:len(s.bandIDs)], nil
				if !source.getColors(play.Revision, frame.number, colors) {
					colors = nil
				}
				s.colors[play.Revision] = colors
				if _, exists := s.result.FirstFrames[play.Revision]; !exists {
					s.result.FirstFrames[play.Revision] = frame.number
				}
				if play.Revision < newestRevision {
					supersededByRevision[play.Revision] = s.result.addSuperseded(frame.number, play.Revision, instant-s.start)
				}
			}
			superseded = supersededByRevision[play.Revision]
		}
		isCorrect := colors != nil && colors[play.Band] == play.Color
		if !isCorrect {
			s.result.WrongColors++
		} else if !isHeld {
			s.revisions[play.Band] = play.Revision
		}
		isCorrect = isCorrect && getPlayError(play, instant, referenceError) <= playTolerance
		if superseded == nil {
			s.isOnTime[play.Band] = s.isOnTime[play.Band] || isCorrect
			continue
		}
		superseded.Count++
		if isCorrect && !s.isIneligible[play.Band] {
			superseded.SectionCounts[s.sections[play.Band]]++
		}
	}
	s.result.NewestRevision = newestRevision
}

func (s *frameScorer) countMisses(secondIndex int64) {
	s.result.ExpectedUnexcluded += int64(len(s.bandIDs))
	for band, isOnTime := range s.isOnTime {
		if !isOnTime {
			s.result.MissedUnexcluded++
		}
		if s.isIneligible[band] {
			continue
		}
		series := &s.result.Sections[s.sections[band]]
		series.Expected[secondIndex]++
		if !isOnTime {
			series.Missed[secondIndex]++
			s.missCounts[band]++
		}
	}
}

// trackRollouts records how many eligible bands have yet to show each recent revision.
func (s *frameScorer) trackRollouts(plays []Play, revision uint32, instant int64) {
	rollouts := &s.result.Rollouts
	if len(*rollouts) == 0 || (*rollouts)[len(*rollouts)-1].Revision < revision {
		*rollouts = append(*rollouts, rollout{Revision: revision, StartAt: instant - s.start})
	}
	for index := len(*rollouts) - 1; index >= 0 && instant-s.start < (*rollouts)[index].StartAt+maxRolloutAge; index-- {
		current := &(*rollouts)[index]
		if current.isComplete() {
			continue
		}
		step := rolloutStep{At: instant - s.start}
		for _, play := range plays {
			step.At = max(step.At, play.At-s.start)
		}
		for band, shownRevision := range s.revisions {
			if !s.isIneligible[band] {
				step.Eligible++
				if shownRevision < current.Revision {
					step.Waiting++
				}
			}
		}
		current.addStep(step)
	}
}
