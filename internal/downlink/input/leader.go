package input

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/serinth-live/serinth/internal/downlink/input/protocol"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/radio"
)

const feedbackInterval = 500 * time.Millisecond

// Scores is what OSC feedback tells a desk. The leader's fields are zero until someone shakes.
type Scores struct {
	Shakes, Reports, Worn                uint64
	LeaderBandID                         uint32
	LeaderShakes                         uint64
	LeaderSection, LeaderRow, LeaderSeat string
}

// runFallback fires the fallback cue once for each loss of the live source, when its hold time ends, until ctx ends.
func (s *Service) runFallback(ctx context.Context) {
	var handledLoss radio.VenueTime
	for ctx.Err() == nil {
		frame, changed := s.live.newestFrame.Watch()
		current := s.layout.Get()
		stored, _ := s.live.getFrame(frame)
		if p := stored.picture; p != nil && current.Settings.FallbackCue != "" && p.lostAt != handledLoss && getSampleTime(frame).Sub(p.lostAt) > current.getHold() {
			handledLoss = p.lostAt
			if err := s.fireFallback(ctx, current, stored); err != nil {
				s.commandCounts.WithLabelValues("failed").Inc()
				s.env.Logger.Warn("fallback cue was not fired", "cue", current.Settings.FallbackCue, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// fireFallback leaves alone a cue that was fired since the loss, so a live cue without a source waits in black.
func (s *Service) fireFallback(ctx context.Context, current *layout, lost liveFrame) error {
	state := s.desk.Playback.Get()
	if getSampleTime(state.GetStatus().StartFrame) > lost.picture.lostAt || !state.Timeline.GetEntry(lost.frame).HasEffect(lost.frame, show.EffectLive) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxStateAge)
	defer cancel()
	request := show.GoToRequest{Number: current.Settings.FallbackCue, FadeSeconds: new(show.Seconds(current.getFade().Seconds()))}
	_, err := s.desk.Playback.GoTo(ctx, fmt.Sprint("input/fallback/", lost.picture.lostAt), request)
	return err
}

// runFeedback sends the scores to each OSC input's feedback address until ctx ends.
func (s *Service) runFeedback(ctx context.Context) {
	for ctx.Err() == nil {
		current, changed := s.layout.Watch()
		var next <-chan time.Time
		for _, p := range current.patches {
			if p.Feedback != "" {
				next = time.After(feedbackInterval)
				if err := s.sendFeedback(ctx, netip.MustParseAddrPort(p.Feedback)); err != nil {
					s.env.Logger.Debug("OSC feedback was not sent", "address", p.Feedback, "error", err)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-next:
		}
	}
}

func (s *Service) sendFeedback(ctx context.Context, destination netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(ctx, feedbackInterval)
	defer cancel()
	scores, err := s.desk.ReadScores(ctx)
	if err != nil {
		return err
	}
	conn, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, message := range encodeFeedback(scores, s.desk.Playback.Get().Position) {
		if _, err := conn.WriteToUDPAddrPort(message, destination); err != nil {
			return err
		}
	}
	return nil
}

// encodeFeedback saturates counts at 32 bits, the only integer that every OSC receiver knows.
func encodeFeedback(scores Scores, position show.Position) [][]byte {
	saturate := func(count uint64) int32 { return int32(min(count, math.MaxInt32)) }
	return [][]byte{
		protocol.EncodeOSC(oscPrefix+"out/shakes", saturate(scores.Shakes)),
		protocol.EncodeOSC(oscPrefix+"out/reports", saturate(scores.Reports)),
		protocol.EncodeOSC(oscPrefix+"out/worn", saturate(scores.Worn)),
		protocol.EncodeOSC(oscPrefix+"out/leader", fmt.Sprint(scores.LeaderBandID), scores.LeaderSection, scores.LeaderRow, scores.LeaderSeat, saturate(scores.LeaderShakes)),
		protocol.EncodeOSC(oscPrefix+"out/cue", position.Current, position.Next),
	}
}
