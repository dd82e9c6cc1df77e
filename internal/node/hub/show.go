package hub

import (
	"context"
	"fmt"

	"github.com/serinth-live/serinth/internal/downlink/mediastore"
	"github.com/serinth-live/serinth/radio"
)

func init() { registerService(addShowService) }

// addShowService adds the venue check, the cue list with its follows, and the media library.
func addShowService(n *node) error {
	store := mediastore.New(n.env, n.endpoint, n.machine, n.playback)
	n.renderers.Sources.Media = store
	n.api.AddVenueCheckOperations()
	n.api.AddShowOperations(n.playback)
	n.api.AddPlaybackOperations(n.playback, &n.renderers, n.clock)
	n.api.AddMediaOperations(n.playback, store)
	n.addWorker("media", store.Run)
	n.addStatus("media", func() (any, []string) {
		if count := store.CountMissing(); count > 0 {
			return nil, []string{fmt.Sprintf("has not loaded %d items of the media library", count)}
		}
		return nil, nil
	})
	n.addLeaderWorker("follows", func(ctx context.Context) {
		n.playback.RunFollows(ctx, func() (radio.VenueTime, bool) {
			reading := n.clock.Read()
			return reading.Time, reading.IsSynchronized
		})
	})
	n.addLeaderWorker("standings", n.runStandings)
	return nil
}
