package client

import (
	"context"
	"net/http"
)

// Show is a cue list. docs/shows.md describes its keys.
type Show struct {
	Name string `json:"name"`
	// Version rises with each load. If it is not 0, [Client.PutShow] fails unless it is the current one.
	Version              uint32            `json:"version,omitempty"`
	MinGoIntervalSeconds *float64          `json:"min_go_interval,omitempty"`
	MediaFiles           map[string]string `json:"media,omitempty"`
	Cues                 []ShowCue         `json:"cues"`
}

// ShowCue is one cue of a [Show].
type ShowCue struct {
	Number string `json:"number,omitempty"`
	Label  string `json:"label,omitempty"`
	CueRequest
	FollowSeconds       *float64 `json:"follow,omitempty"`
	AutoContinueSeconds *float64 `json:"auto_continue,omitempty"`
	Next                string   `json:"next,omitempty"`
	Timecode            string   `json:"timecode,omitempty"`
}

// Playback is the position in the show and the state of the output.
type Playback struct {
	Revision     uint32        `json:"revision"`
	ShowName     string        `json:"show_name"`
	ShowVersion  uint32        `json:"show_version"` // 0 while no show is loaded.
	Current      *CueReference `json:"current,omitempty"`
	IsOverridden bool          `json:"overridden,omitempty"` // A single cue for the whole venue has replaced the current cue's look.
	Next         *CueReference `json:"next,omitempty"`
	Frame        uint32        `json:"frame"`
	StartFrame   uint32        `json:"start_frame"`
	FadeEndFrame uint32        `json:"fade_end_frame,omitempty"`
	FollowFrame  uint32        `json:"follow_frame,omitempty"` // When the next cue starts by itself, or 0.
	IsStopped    bool          `json:"stopped"`
	Master       float64       `json:"master"`
	IsBlackout   bool          `json:"blackout"`
	IsLimiterOn  bool          `json:"flash_limiter"`
	IsLimiting   bool          `json:"flash_limiting"`
	IsRepeat     bool          `json:"repeated,omitempty"` // The command repeated an earlier press, and changed nothing.
}

// CueReference identifies a cue of the show.
type CueReference struct {
	Index  int    `json:"index"`
	Number string `json:"number"`
	Label  string `json:"label"`
}

// GetShow reads the show, linearizably. Without one, the error is a [Problem] with status 404.
func (c *Client) GetShow(ctx context.Context) (Show, error) {
	return doJSON[Show](ctx, c, Request{Path: "/v1/show"})
}

// GetShowFile reads the show as YAML.
func (c *Client) GetShowFile(ctx context.Context) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/show.yaml"})
}

// PutShow replaces the show. A show of the same name keeps its position.
func (c *Client) PutShow(ctx context.Context, show Show) (Playback, error) {
	return doJSON[Playback](ctx, c, Request{Method: http.MethodPut, Path: "/v1/show", Body: show})
}

// PutShowFile is [Client.PutShow] for a YAML file.
func (c *Client) PutShowFile(ctx context.Context, file []byte) (Playback, error) {
	return doJSON[Playback](ctx, c, Request{Method: http.MethodPut, Path: "/v1/show.yaml", Body: file})
}

// GetPlayback reads the playback, linearizably.
func (c *Client) GetPlayback(ctx context.Context) (Playback, error) {
	return doJSON[Playback](ctx, c, Request{Path: "/v1/playback"})
}

func (c *Client) sendPlaybackCommand(ctx context.Context, method, name, idempotencyKey string, body map[string]any) (Playback, error) {
	return doJSON[Playback](ctx, c, Request{Method: method, Path: "/v1/playback/" + name, Body: body, IdempotencyKey: idempotencyKey})
}

// Go fires the next cue, or resumes after [Client.Stop]. If expectedNext is not empty, it fires only the
// cue of that number. Calls with the same idempotencyKey take effect once; an empty key is replaced with a random one.
func (c *Client) Go(ctx context.Context, idempotencyKey, expectedNext string) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPost, "go", idempotencyKey, map[string]any{"expected_next": expectedNext})
}

// Resume is [Client.Go] after [Client.Stop], but never fires a cue.
func (c *Client) Resume(ctx context.Context, idempotencyKey string) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPost, "go", idempotencyKey, map[string]any{"resume_only": true})
}

// Back restores the cue before the current one. If expectedCurrent is not empty, it goes back only from the cue of that number,
// which must be current or have just been left by a chain of automatic cues.
func (c *Client) Back(ctx context.Context, idempotencyKey, expectedCurrent string) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPost, "back", idempotencyKey, map[string]any{"expected_current": expectedCurrent})
}

// Stop freezes the running fades and the wait for the next cue.
func (c *Client) Stop(ctx context.Context, idempotencyKey string) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPost, "stop", idempotencyKey, map[string]any{})
}

// GoToCue restores a cue's complete look, over fadeSeconds or, if that is nil, the cue's own fade time.
func (c *Client) GoToCue(ctx context.Context, idempotencyKey, number string, fadeSeconds *float64) (Playback, error) {
	body := map[string]any{"number": number}
	if fadeSeconds != nil {
		body["fade"] = *fadeSeconds
	}
	return c.sendPlaybackCommand(ctx, http.MethodPost, "goto", idempotencyKey, body)
}

// SetMaster fades the grand master to level, from 0 to 1.
func (c *Client) SetMaster(ctx context.Context, level, fadeSeconds float64) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPut, "master", "", map[string]any{"level": level, "fade": fadeSeconds})
}

// SetBlackout switches blackout. Cues keep running beneath it.
func (c *Client) SetBlackout(ctx context.Context, isOn bool) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPut, "blackout", "", map[string]any{"on": isOn})
}

// SetFlashLimiter switches the flash limiter, which is on in a new cluster.
func (c *Client) SetFlashLimiter(ctx context.Context, isOn bool) (Playback, error) {
	return c.sendPlaybackCommand(ctx, http.MethodPut, "flash-limiter", "", map[string]any{"on": isOn})
}
