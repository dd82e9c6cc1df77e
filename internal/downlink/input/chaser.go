package input

import (
	"cmp"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

const (
	// preRollCount consecutive labels must agree before the chaser locks, so one bad label moves nothing.
	preRollCount = 3
	// jumpThreshold separates network jitter from a jump, and a repeated label from a paused source.
	jumpThreshold = 100 * time.Millisecond
	// dropoutThreshold is the silence that is reported as free-running, and maxFreeRun the longest that cues fire through.
	dropoutThreshold = 250 * time.Millisecond
	maxFreeRun       = 10 * time.Second
	// offsetSmoothing is the number of labels over which jitter is averaged.
	offsetSmoothing = 8
	// cueLead is how early a cue is submitted, so that it can start on its exact frame. It is between
	// show.CueDelay plus one frame and the two frames beyond that delay that show.GoToRequest allows.
	cueLead = show.CueDelay + 60*time.Millisecond
)

type timedCue struct {
	position time.Duration
	number   string
}

// chaser follows one source of timecode, and says which cue of the show belongs to the present.
type chaser struct {
	source    netip.Addr
	label     protocol.Timecode
	labeledAt radio.VenueTime

	// While the chaser is locked, the timecode's position is venue time plus offset.
	isLocked bool
	offset   time.Duration
	// candidateOffset is that of the last candidateCount labels, which disagree with offset.
	candidateOffset time.Duration
	candidateCount  int

	// firedPosition is that of the last cue fired since the chaser locked, or negative.
	firedPosition time.Duration
	// cues are those of show at rate, by position.
	cues []timedCue
	show *show.Show
	rate protocol.TimecodeRate
}

func (c *chaser) addTimecode(now radio.VenueTime, source netip.Addr, label protocol.Timecode) outcome {
	if source != c.source && c.source.IsValid() && now.Sub(c.labeledAt) < dropoutThreshold {
		return outcomeTooManySources
	}
	if label == c.label && source == c.source {
		c.isLocked = c.isLocked && now.Sub(c.labeledAt) <= jumpThreshold
		return outcomeAccepted
	}
	isRising := label.GetPosition() > c.label.GetPosition()
	c.source, c.label, c.labeledAt = source, label, now
	offset := label.GetPosition() - time.Duration(now)
	switch {
	case c.isLocked && (offset-c.offset).Abs() <= jumpThreshold:
		c.offset, c.candidateCount = c.offset+(offset-c.offset)/offsetSmoothing, 0
	case c.candidateCount == 0 || !isRising || (offset-c.candidateOffset).Abs() > jumpThreshold:
		c.candidateOffset, c.candidateCount = offset, 1
	case c.candidateCount+1 < preRollCount:
		c.candidateCount++
	default:
		c.isLocked, c.offset, c.candidateCount, c.firedPosition = true, offset, 0, -1
	}
	return outcomeAccepted
}

// findDueCue returns the command for the cue that is current cueLead from now, once. After a jump that
// cue is joined in progress.
func (c *chaser) findDueCue(now radio.VenueTime, current *show.Show) (command, bool) {
	if c.isLocked = c.isLocked && now.Sub(c.labeledAt) <= maxFreeRun; !c.isLocked || current == nil {
		return command{}, false
	}
	c.indexCues(current)
	frame := radio.GetFrameAt(now.Add(cueLead))
	// A cue starts on the frame nearest to its position.
	horizon := time.Duration(radio.GetPlayTime(frame)) + c.offset + radio.FrameInterval/2
	index := sort.Search(len(c.cues), func(i int) bool { return c.cues[i].position > horizon }) - 1
	if index < 0 || c.cues[index].position <= c.firedPosition {
		return command{}, false
	}
	cue := c.cues[index]
	c.firedPosition = cue.position
	request := show.GoToRequest{Number: cue.number, StartFrame: frame, ElapsedFrameCount: uint32((horizon - cue.position) * radio.FrameRate / time.Second)}
	due := newGoToCommand(request)
	due.Kind, due.IsState, due.Anchor = "timecode", true, radio.VenueTime(cue.position-c.offset)
	return due, true
}

func (c *chaser) indexCues(current *show.Show) {
	if c.show == current && c.rate == c.label.Rate {
		return
	}
	c.show, c.rate, c.cues = current, c.label.Rate, c.cues[:0]
	for _, cue := range current.Cues {
		if label, err := protocol.ParseTimecode(cue.Timecode, c.rate); err == nil {
			c.cues = append(c.cues, timedCue{label.GetPosition(), cue.Number})
		}
	}
	slices.SortStableFunc(c.cues, func(a, b timedCue) int { return cmp.Compare(a.position, b.position) })
}

func (c *chaser) getState(now radio.VenueTime) string {
	switch {
	case !c.isLocked:
		return "stopped"
	case now.Sub(c.labeledAt) > dropoutThreshold:
		return "free_running"
	}
	return "locked"
}
