package client

import (
	"context"
	"net/http"
	"net/url"
)

// Media is one item of the media library.
type Media struct {
	Name            string   `json:"name"`
	Hash            string   `json:"sha256"`
	Kind            string   `json:"kind"` // image, video or sequence.
	Width           int      `json:"width"`
	Height          int      `json:"height"`
	FrameCount      int      `json:"frame_count"`
	DurationSeconds float64  `json:"duration_s"`
	Size            int      `json:"size"`
	LoadedHubs      []string `json:"loaded_hubs,omitempty"` // Only in a [MediaList].
}

// MediaUpload is the progress of a file that is not yet in the library.
type MediaUpload struct {
	Name     string  `json:"name"`
	Stage    string  `json:"stage"` // waiting, converting or replicating.
	Progress float64 `json:"progress"`
}

// MediaList is the library and the uploads in progress.
type MediaList struct {
	Media    []Media       `json:"media"`
	Uploads  []MediaUpload `json:"uploads"`
	HubCount int           `json:"hub_count"`
}

// ListMedia reads the media library.
func (c *Client) ListMedia(ctx context.Context) (MediaList, error) {
	return doJSON[MediaList](ctx, c, Request{Path: "/v1/media"})
}

// PutMedia adds or replaces an image, GIF, video or FSEQ file. It returns once cues can use it, which
// for a long video takes more than [Options.Timeout]: give ctx a deadline of its own.
func (c *Client) PutMedia(ctx context.Context, name string, file []byte) (Media, error) {
	return doJSON[Media](ctx, c, Request{Method: http.MethodPut, Path: "/v1/media/" + url.PathEscape(name), Body: file, IsBulk: true})
}

// GetMedia downloads an item in its converted form, which [Client.PutMedia] accepts unchanged.
func (c *Client) GetMedia(ctx context.Context, name string) ([]byte, error) {
	return doJSON[[]byte](ctx, c, Request{Path: "/v1/media/" + url.PathEscape(name), IsBulk: true})
}

// DeleteMedia removes an item that the show does not use.
func (c *Client) DeleteMedia(ctx context.Context, name string) (Media, error) {
	return doJSON[Media](ctx, c, Request{Method: http.MethodDelete, Path: "/v1/media/" + url.PathEscape(name)})
}
