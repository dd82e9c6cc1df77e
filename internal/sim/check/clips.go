package check

import (
	"context"
	"crypto/sha256"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

// clipSet holds the media that cues have used, by the hash of the bytes that the API returned.
type clipSet map[control.Hash]*media.Clip

// GetClip implements [render.MediaSource].
func (s clipSet) GetClip(hash control.Hash) *media.Clip { return s[hash] }

// download fetches the clips of entry that the set lacks.
func (s clipSet) download(ctx context.Context, hub *client.Client, entry *show.Entry) error {
	for _, cue := range entry.Cues {
		for name, hash := range cue.Look.Media {
			if s[hash] != nil {
				continue
			}
			data, err := hub.GetMedia(ctx, name)
			if err != nil {
				return err
			}
			if s[sha256.Sum256(data)], err = media.ParseClip(data); err != nil {
				return err
			}
		}
	}
	return nil
}
