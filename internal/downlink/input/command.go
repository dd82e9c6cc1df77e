package input

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

const (
	// faderInterval is the least time between two commands from a moving fader. Each one makes every
	// hub render and send its buffered frames again.
	faderInterval = 100 * time.Millisecond
	// maxQueuedCommandCount bounds the commands that wait for an OSC time tag or for the control log.
	maxQueuedCommandCount = 256
)

// Desk is what commands from a lighting desk act on.
type Desk struct {
	Playback *show.Playback
	// OpenContest and CloseContest take effect once for each idempotencyKey.
	OpenContest  func(ctx context.Context, idempotencyKey, name string) error
	CloseContest func(ctx context.Context, idempotencyKey string) error
	// ReadScores supplies the OSC feedback.
	ReadScores func(ctx context.Context) (Scores, error)
}

// command is one request of a desk.
type command struct {
	trigger
	// isFader says that a newer command of the same kind makes this one unnecessary.
	isFader bool
	run     func(ctx context.Context, desk Desk, idempotencyKey string) error
}

// newSubmitCommand returns a command that submits request.
func newSubmitCommand[C any](t trigger, getSubmitter func(*show.Playback) show.Submitter[C, show.Status], request C) command {
	return command{trigger: t, run: func(ctx context.Context, desk Desk, key string) error {
		_, err := getSubmitter(desk.Playback)(ctx, key, request)
		return err
	}}
}

func newGoCommand() command {
	return newSubmitCommand(trigger{Kind: "go"}, func(p *show.Playback) show.Submitter[show.GoRequest, show.Status] { return p.Go }, show.GoRequest{})
}

func newBackCommand() command {
	return newSubmitCommand(trigger{Kind: "back"}, func(p *show.Playback) show.Submitter[show.BackRequest, show.Status] { return p.Back }, show.BackRequest{})
}

func newStopCommand() command {
	return newSubmitCommand(trigger{Kind: "stop"}, func(p *show.Playback) show.Submitter[struct{}, show.Status] { return p.Stop }, struct{}{})
}

func newGoToCommand(request show.GoToRequest) command {
	return newSubmitCommand(trigger{Kind: "go_to", Value: request.Number}, func(p *show.Playback) show.Submitter[show.GoToRequest, show.Status] { return p.GoTo }, request)
}

// newMasterCommand sets the level whenever it differs, instead of once for each key. If the two input
// hubs' commands overtake each other, the last one of either therefore restores the right level.
func newMasterCommand(level float64) command {
	return command{trigger: trigger{Kind: "master", Value: fmt.Sprint(level), IsState: true}, isFader: true, run: func(ctx context.Context, desk Desk, _ string) error {
		if desk.Playback.Get().GetStatus().Master == show.NewLevel(level).GetShare() {
			return nil
		}
		_, err := desk.Playback.SetMaster(ctx, "", show.MasterRequest{Level: level, FadeSeconds: show.Seconds(faderInterval.Seconds())})
		return err
	}}
}

// newBlackoutCommand ignores the key for the same reason as newMasterCommand.
func newBlackoutCommand(isOn bool) command {
	return command{trigger: trigger{Kind: "blackout", Value: fmt.Sprint(isOn), IsState: true}, run: func(ctx context.Context, desk Desk, _ string) error {
		if desk.Playback.Get().GetStatus().IsBlackout == isOn {
			return nil
		}
		_, err := desk.Playback.SetBlackout(ctx, "", show.SwitchRequest{IsOn: isOn})
		return err
	}}
}

// commandQueue holds commands until they are due, and thins out those of faders.
type commandQueue struct {
	// waiting is ordered by ReceivedAt.
	waiting      []command
	faderTakenAt radio.VenueTime
	droppedCount uint64
}

// add queues c to take effect at venue time at. A full queue drops it.
func (q *commandQueue) add(at radio.VenueTime, c command) {
	if c.ReceivedAt = at; c.Anchor == 0 {
		c.Anchor = at
	}
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].ReceivedAt > at {
		index--
	}
	// A fader's command replaces its predecessor, unless another kind of command or a time tag separates them.
	for before := index - 1; c.isFader && before >= 0 && q.waiting[before].isFader; before-- {
		if q.waiting[before].Kind == c.Kind && at.Sub(q.waiting[before].ReceivedAt) < faderInterval {
			c.IsInitial = c.IsInitial && q.waiting[before].IsInitial
			q.waiting, index = slices.Delete(q.waiting, before, before+1), index-1
			break
		}
	}
	if len(q.waiting) == maxQueuedCommandCount {
		q.droppedCount++
		return
	}
	q.waiting = slices.Insert(q.waiting, index, c)
}

// takeDue removes and returns the commands that are due. Faders wait for faderInterval, but never delay another command.
func (q *commandQueue) takeDue(now radio.VenueTime) []command {
	count, hasFader, hasOther := 0, false, false
	for ; count < len(q.waiting) && q.waiting[count].ReceivedAt <= now; count++ {
		hasFader, hasOther = hasFader || q.waiting[count].isFader, hasOther || !q.waiting[count].isFader
	}
	if !hasOther && (!hasFader || now.Sub(q.faderTakenAt) < faderInterval) {
		return nil
	}
	if hasFader {
		q.faderTakenAt = now
	}
	due := slices.Clone(q.waiting[:count])
	q.waiting = slices.Delete(q.waiting, 0, count)
	return due
}
