package check

import (
	"math"
	"testing"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	testBandCount = 200
	testStart     = 100 * second
	// The cue of testRevision starts at testCueFrame, 0.5 s into the show.
	testRevision, testCueFrame = 9, 3015
)

// testLog has colour 1 until its cue, and then colour 2.
type testLog struct{ heldUntilFrame uint32 }

func (l testLog) isHeld(frame uint32) bool { return frame >= testCueFrame && frame < l.heldUntilFrame }

func (testLog) getRevision(frame uint32) uint32 {
	if frame >= testCueFrame {
		return testRevision
	}
	return 0
}

func (testLog) getColors(revision, _ uint32, colors []radio.Color) bool {
	for band := range colors {
		colors[band] = radio.Color(1 + revision/testRevision)
	}
	return true
}

// scoreShow plays a 2 s show of 60 frames in which edit may change or, by returning false, omit each play.
func scoreShow(log testLog, ineligible []ineligibility, edit func(*Play) bool) *Summary {
	sections := make([]int32, testBandCount)
	for band := range sections {
		sections[band] = int32(band / 100)
	}
	scorer := newFrameScorer(make([]uint32, testBandCount), sections, []string{"A", "B"})
	scorer.ineligible = ineligible
	scorer.setShow(testStart-1, testStart+2*second-1)
	for frame := uint32(3000); frame < 3060; frame++ {
		revision := log.getRevision(frame)
		for band := range int32(testBandCount) {
			play := Play{band, radio.Color(1 + revision/testRevision), 1, frame, revision, int64(radio.GetPlayTime(frame))}
			if edit(&play) {
				scorer.addPlays([]Play{play})
			}
		}
	}
	history := clockHistory{{epoch: 1, getVenueTime: func(reference int64) radio.VenueTime { return radio.VenueTime(reference) }}}
	for isScoring := true; isScoring; {
		isScoring = scorer.scoreNextFrame(history, log, math.MaxInt64, 0, 0)
	}
	scorer.checkStrayFrames(history, math.MaxInt64, math.MaxInt64, 0)

	r := newTestRun()
	r.observer.Scenario.Duration = 2 * time.Second
	r.observer.Cues = []*firedCue{{IsAcknowledged: true, SubmittedAt: 4 * second / 10, AcknowledgedAt: 41 * second / 100, StartFrame: testCueFrame, Revision: testRevision}}
	r.observer.FinalTotals = nil
	r.regions[0].Frames, r.regions[0].Promises = scorer.result, map[string]Tally{PlayWindow: scorer.window, FrameOrder: scorer.order}
	return r.summarize()
}

func editOnePlay(change func(*Play)) func(*Play) bool {
	return func(play *Play) bool {
		if play.Band == 150 && play.Frame == 3040 {
			change(play)
		}
		return true
	}
}

// delayCue makes the first bandCount bands show the old revision until endFrame.
func delayCue(bandCount int32, endFrame uint32) func(*Play) bool {
	return func(play *Play) bool {
		if play.Band < bandCount && play.Frame < endFrame {
			play.Revision, play.Color = 0, 1
		}
		return true
	}
}

func TestFrameScores(t *testing.T) {
	type scores struct{ missed, stale, window, order, goToLightMS int64 }
	for _, test := range []struct {
		name     string
		edit     func(*Play) bool
		expected scores
	}{
		{"perfect", editOnePlay(func(*Play) {}), scores{0, 0, 0, 0, 100}},
		{"exactly 20 ms late", editOnePlay(func(p *Play) { p.At += playTolerance }), scores{0, 0, 0, 0, 100}},
		{"just over 20 ms late", editOnePlay(func(p *Play) { p.At += playTolerance + 1 }), scores{1, 0, 1, 0, 100}},
		{"just over 20 ms early", editOnePlay(func(p *Play) { p.At -= playTolerance + 1 }), scores{1, 0, 1, 0, 100}},
		{"wrong colour", editOnePlay(func(p *Play) { p.Color++ }), scores{1, 0, 0, 0, 100}},
		{"frame repeated", editOnePlay(func(p *Play) { p.Frame-- }), scores{1, 0, 1, 1, 100}},
		{"unknown epoch", editOnePlay(func(p *Play) { p.Epoch++ }), scores{1, 0, 1, 1, 100}},
		{"frame never produced", func(p *Play) bool { return p.Frame != 3040 }, scores{testBandCount, 0, 0, 0, 100}},
		{"cue three frames late everywhere", delayCue(testBandCount, testCueFrame+3), scores{0, 0, 0, 0, 200}},
		{"cue three frames late at ten seats", delayCue(10, testCueFrame+3), scores{30, 30, 0, 0, 200}},
		{"cue 1 s after its acknowledgement", delayCue(testBandCount, testCueFrame+30), scores{2 * testBandCount, 2 * testBandCount, 0, 0, 1100}},
	} {
		s := scoreShow(testLog{}, nil, test.edit)
		actual := scores{
			int64(math.Round((1 - s.Frames.OnTimeShare) * 60 * testBandCount)), s.Frames.Stale,
			s.Promises[PlayWindow].Violations, s.Promises[FrameOrder].Violations, int64(math.Round(s.Cues.GoToLightMaxMS)),
		}
		if actual != test.expected {
			t.Errorf("%s: got %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}

func TestWorstSectionSecondAndEligibility(t *testing.T) {
	skipBand := func(play *Play) bool { return play.Band != 150 || play.Frame < 3030 }
	if frames := scoreShow(testLog{}, nil, skipBand).Frames; frames.WorstSectionSecondShare != 0.99 || frames.WorstSection != "B" || frames.WorstSecond != 1 {
		t.Errorf("eligible band: %+v", frames)
	}
	frames := scoreShow(testLog{}, []ineligibility{{150, testStart + second, testStart + 3*second}}, skipBand).Frames
	if frames.OnTimeShare != 1 || frames.OnTimeShareUnexcluded != 0.9975 {
		t.Errorf("ineligible band: %+v", frames)
	}
}

func TestSpreadEnclosesEarlyAndLateBands(t *testing.T) {
	spread := scoreShow(testLog{}, nil, func(play *Play) bool {
		play.At += int64(play.Band%3-1) * int64(2*time.Millisecond)
		return true
	}).Frames.SpreadMS
	if spread < 4 || spread > 4.1 {
		t.Errorf("spread is %v ms, expected 4", spread)
	}
}

func TestNextFrameFollowsANewEpoch(t *testing.T) {
	newTerm := func(epoch uint32, start, offset int64) clockTerm {
		return clockTerm{epoch, radio.VenueTime(start), func(reference int64) radio.VenueTime { return radio.VenueTime(reference + offset) }}
	}
	history := clockHistory{newTerm(1, 0, 0), newTerm(5, 110*second, 100*second)}
	for instant, expected := range map[int64]frameID{9 * second: {1, 271}, 10 * second: {5, 3301}} {
		if next, _ := history.getNextFrame(frameID{1, 270}, instant); next != expected {
			t.Errorf("at %d: next frame is %v, expected %v", instant, next, expected)
		}
	}
}

func TestCueIsNotLitWhileTheFlashLimiterHolds(t *testing.T) {
	s := scoreShow(testLog{heldUntilFrame: testCueFrame + 6}, nil, editOnePlay(func(*Play) {}))
	if math.Round(s.Cues.GoToLightMaxMS) != 300 || s.Frames.OnTimeShare != 1 {
		t.Errorf("got %+v and %+v, expected 300 ms and no miss", s.Cues, s.Frames)
	}
}
