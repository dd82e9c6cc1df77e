package mediastore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/show"
)

const (
	statusMethod  = "media.status"
	statusTimeout = 500 * time.Millisecond
)

// Listing is the library, and the uploads in progress on any hub, each in order of name.
type Listing struct {
	Media    []ListedItem `json:"media"`
	Uploads  []Upload     `json:"uploads"`
	HubCount int          `json:"hub_count"`
}

// ListedItem is an item of the library.
type ListedItem struct {
	show.MediaItem
	LoadedHubs []config.Name `json:"loaded_hubs" doc:"The hubs that answered and have the clip in memory."`
}

type hubStatus struct {
	Loaded  []control.Hash
	Uploads []Upload
}

func (s *Store) getLocalStatus() hubStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := hubStatus{Loaded: slices.Collect(maps.Keys(s.clips))}
	for upload := range s.uploads {
		status.Uploads = append(status.Uploads, *upload)
	}
	return status
}

// ListMedia reads the library linearizably, and asks every hub what it has loaded.
func (s *Store) ListMedia(ctx context.Context) (Listing, error) {
	if err := s.machine.ReadBarrier(ctx); err != nil {
		return Listing{}, err
	}
	library := s.playback.Get().Media
	listing := Listing{Media: []ListedItem{}, Uploads: []Upload{}, HubCount: len(s.machine.Membership.Get().Hubs)}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	loadedHubs := map[control.Hash][]config.Name{}
	callAllHubs(ctx, s, statusMethod, struct{}{}, func(hub config.Name, status hubStatus, _ int) {
		for _, hash := range status.Loaded {
			loadedHubs[hash] = append(loadedHubs[hash], hub)
		}
		listing.Uploads = append(listing.Uploads, status.Uploads...)
	})
	for _, name := range slices.Sorted(maps.Keys(library)) {
		hubs := append([]config.Name{}, loadedHubs[library[name].Hash]...)
		slices.Sort(hubs)
		listing.Media = append(listing.Media, ListedItem{library[name], hubs})
	}
	slices.SortFunc(listing.Uploads, func(a, b Upload) int { return cmp.Compare(a.Name, b.Name) })
	return listing, nil
}
