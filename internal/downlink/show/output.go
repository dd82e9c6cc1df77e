package show

import "errors"

// MaxStandingCount is the number of sections in a leaderboard snapshot.
const MaxStandingCount = 24

// MasterRequest moves the grand master.
type MasterRequest struct {
	Level       float64 `json:"level" doc:"0 to 1."`
	FadeSeconds Seconds `json:"fade,omitempty"`
}

// SwitchRequest sets a switch.
type SwitchRequest struct {
	IsOn bool `json:"on"`
}

// SetMaster scales the whole output. Cues keep running.
func (s State) SetMaster(request MasterRequest, stamp Stamp) (State, Status, error) {
	if err := errors.Join(checkRange("level", &request.Level, 0, 1), checkRange("fade", &request.FadeSeconds, 0, MaxSeconds)); err != nil {
		return State{}, Status{}, err
	}
	s.Timeline = s.Timeline.WithMaster(stamp, NewLevel(request.Level), request.FadeSeconds.GetFrameCount())
	return s, s.GetStatus(), nil
}

// SetBlackout switches the whole output off, or on again. Cues keep running.
func (s State) SetBlackout(request SwitchRequest, stamp Stamp) (State, Status, error) {
	s.Timeline = s.Timeline.WithBlackout(stamp, request.IsOn)
	return s, s.GetStatus(), nil
}

// SetLimiter switches the flash limiter.
func (s State) SetLimiter(request SwitchRequest, stamp Stamp) (State, Status, error) {
	s.Timeline = s.Timeline.WithLimiter(stamp, request.IsOn)
	return s, s.GetStatus(), nil
}

// SetStandings replaces the snapshot that the leaderboard and winner effects show.
func (s State) SetStandings(standings Standings, stamp Stamp) (State, struct{}, error) {
	standings.Sections = standings.Sections[:min(len(standings.Sections), MaxStandingCount)]
	s.Timeline = s.Timeline.WithStandings(stamp, standings)
	return s, struct{}{}, nil
}
