package show

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// followLead is how long before its play-at time a follow is submitted. It is one frame more than
	// necessary, and within maxLeadFrameCount, so that a late timer still starts the cue on its frame.
	followLead = CueDelay + radio.FrameInterval*3/2
	// followPollInterval bounds a sleep, because a new clock epoch moves venue time, and separates retries.
	followPollInterval = 250 * time.Millisecond
	followRetryDelay   = 10 * time.Millisecond
	followTimeout      = 2 * time.Second
)

// RunFollows fires each automatic cue when it is due, until ctx ends. It is for the leader to run, but
// is harmless on two hubs at once: a follow names its frame, and applies only once.
func (p *Playback) RunFollows(ctx context.Context, readClock func() (now radio.VenueTime, isSynchronized bool)) {
	for {
		state, changed := p.Watch()
		var wakeUp <-chan time.Time
		if frame, isPending := state.GetFollowFrame(); isPending {
			now, isSynchronized := readClock()
			delay := time.Duration(radio.GetPlayTime(frame)-now) - followLead
			if !isSynchronized {
				delay = followPollInterval
			} else if delay <= 0 {
				submitCtx, cancel := context.WithTimeout(ctx, followTimeout)
				_, _ = p.follow(submitCtx, "", frame) // After a failure the follow is still pending, and is retried.
				cancel()
				delay = followRetryDelay
			}
			wakeUp = time.After(min(delay, followPollInterval))
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-wakeUp:
		}
	}
}
