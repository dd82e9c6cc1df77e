package contest

import (
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
	"github.com/serinth-live/serinth/radio"
)

const (
	// Lead is the time from a command to the opening or closing of a window. It covers a shard's failover.
	Lead = 500 * time.Millisecond
	// MinDuration is the shortest [OpenRequest.Duration].
	MinDuration = time.Second
	// MaxDuration is the longest.
	MaxDuration = 24 * time.Hour
	// Latest is the ID that selects the current event's last contest.
	Latest = 0

	// settleReportCount is how many reports a band may send after the end to deliver its last shakes: one may be lost.
	settleReportCount = 2
	// settleSlack covers jitter in a band's reporting.
	settleSlack = time.Second
)

// State is the stage of a contest.
type State string

// The stages of a contest, in order.
const (
	StateScheduled State = "scheduled"
	StateOpen      State = "open"
	// StateSettling means that the window has closed, but bands are still reporting its last shakes.
	StateSettling State = "settling"
	// StateFinal means that every shard has sealed the contest, so its result can no longer change.
	StateFinal State = "final"
)

// Contest is a named window. IDs rise from 1 over all events. IsSealed is set only once all shards have sealed it.
type Contest struct {
	dedup.Contest
	Name string
	// SettleFrameCount is how long after EndFrame the bands need to report the window's last shakes.
	SettleFrameCount uint32
}

// HasEnd reports whether the end of the window is decided.
func (c Contest) HasEnd() bool { return c.EndFrame != dedup.OpenEndFrame }

// GetState returns the stage at frame. The start of a later event ends a contest, since bands then report for that one.
func (c Contest) GetState(frame, currentEvent uint32) State {
	switch {
	case c.IsSealed:
		return StateFinal
	case frame >= c.EndFrame || c.Event != currentEvent:
		return StateSettling
	case frame >= c.StartFrame:
		return StateOpen
	default:
		return StateScheduled
	}
}

// isDue reports whether the bands have had the time to send everything that can score.
func (c Contest) isDue(frame, currentEvent uint32) bool {
	return c.Event != currentEvent || uint64(frame) >= uint64(c.EndFrame)+uint64(c.SettleFrameCount)
}

func countFrames(duration time.Duration) uint32 {
	return uint32(duration.Round(radio.FrameInterval) / radio.FrameInterval)
}

// OpenRequest starts a contest in the current event.
type OpenRequest struct {
	Name string `json:"name"`
	// Duration is zero for a contest that runs until it is closed.
	Duration time.Duration `json:"duration"`
}

// history is the replicated state: every contest, with ID n at index n-1. It is immutable.
type history []Contest

// getOfEvent returns the contests of one event, oldest first.
func (h history) getOfEvent(event uint32) history {
	findStart := func(event uint32) int {
		index, _ := slices.BinarySearchFunc(h, event, func(contest Contest, event uint32) int { return int(int64(contest.Event) - int64(event)) })
		return index
	}
	return h[findStart(event):findStart(event+1)]
}

func (h history) find(id, currentEvent uint32) (Contest, error) {
	if id == Latest {
		if contests := h.getOfEvent(currentEvent); len(contests) > 0 {
			return contests[len(contests)-1], nil
		}
		return Contest{}, fmt.Errorf("%w: event %d has no contest", control.ErrNotFound, currentEvent)
	} else if uint64(id) > uint64(len(h)) {
		return Contest{}, fmt.Errorf("%w: there is no contest %d", control.ErrNotFound, id)
	}
	return h[id-1], nil
}

// getEffectiveFrame returns the frame at which a command takes effect.
func getEffectiveFrame(meta control.Meta) (uint32, error) {
	if meta.Epoch == 0 {
		return 0, fmt.Errorf("%w: the leader's venue clock is not synchronised", control.ErrTryAgain)
	}
	return radio.GetFrameAt(meta.ReceivedAt) + countFrames(Lead), nil
}

func (h history) open(request OpenRequest, event control.Event, meta control.Meta) (history, Contest, error) {
	if err := control.ValidateName(request.Name); err != nil {
		return h, Contest{}, err
	} else if request.Duration != 0 && (request.Duration < MinDuration || request.Duration > MaxDuration) {
		return h, Contest{}, fmt.Errorf("duration is %v, expected %v to %v", request.Duration, MinDuration, MaxDuration)
	}
	startFrame, err := getEffectiveFrame(meta)
	if err != nil {
		return h, Contest{}, err
	}
	if earlier := h.getOfEvent(event.Number); len(earlier) == dedup.MaxContestCount {
		return h, Contest{}, fmt.Errorf("%w: event %d has %d contests, which is the limit", control.ErrConflict, event.Number, len(earlier))
	} else if len(earlier) > 0 && earlier[len(earlier)-1].EndFrame > startFrame {
		return h, Contest{}, fmt.Errorf("%w: contest %d is still open", control.ErrConflict, earlier[len(earlier)-1].ID)
	}
	opened := Contest{Name: request.Name, Contest: dedup.Contest{
		ID: uint32(len(h)) + 1, Event: event.Number, StartFrame: startFrame, EndFrame: dedup.OpenEndFrame,
	}, SettleFrameCount: countFrames(settleReportCount*event.ReportInterval + settleSlack)}
	if request.Duration != 0 {
		opened.EndFrame = startFrame + countFrames(request.Duration)
	}
	return append(slices.Clip(h), opened), opened, nil
}

// close leaves a contest that has ended unchanged, so a second press does no harm.
func (h history) close(id uint32, event control.Event, meta control.Meta) (history, Contest, error) {
	closed, err := h.find(id, event.Number)
	if err != nil || closed.Event != event.Number {
		return h, closed, err
	}
	endFrame, err := getEffectiveFrame(meta)
	if err != nil {
		return h, closed, err
	}
	closed.EndFrame = min(closed.EndFrame, max(endFrame, closed.StartFrame))
	h = slices.Clone(h)
	h[closed.ID-1] = closed
	return h, closed, nil
}

func (h history) markSealed(id uint32) (history, struct{}, error) {
	if id == 0 || uint64(id) > uint64(len(h)) {
		return h, struct{}{}, fmt.Errorf("%w: there is no contest %d", control.ErrNotFound, id)
	}
	h = slices.Clone(h)
	h[id-1].IsSealed = true
	return h, struct{}{}, nil
}
