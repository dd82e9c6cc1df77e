package mediastore

import (
	"context"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	// retention keeps a clip between its upload and the command that names it.
	retention = time.Minute
	// syncInterval separates two comparisons with the library, which scan the whole timeline.
	syncInterval = 250 * time.Millisecond
	loadTimeout  = 2 * time.Minute
	// largeClipSize is the size from which a clip is worth a collection of its own.
	largeClipSize = 4 << 20
)

// Store is one hub's copy of the library. It is safe for concurrent use.
type Store struct {
	env      *platform.Environment
	endpoint *transport.Endpoint
	machine  *control.Machine
	playback *show.Playback
	// conversionSlot admits one conversion at a time, which leaves a two-core hub a core for frames.
	conversionSlot chan struct{}

	mutex   sync.Mutex
	clips   map[control.Hash]loadedClip
	uploads map[*Upload]struct{}
}

type loadedClip struct {
	*media.Clip
	loadedAt time.Duration
}

// New returns an empty store, and registers its calls on endpoint.
func New(env *platform.Environment, endpoint *transport.Endpoint, machine *control.Machine, playback *show.Playback) *Store {
	s := &Store{
		env: env, endpoint: endpoint, machine: machine, playback: playback, conversionSlot: make(chan struct{}, 1),
		clips: map[control.Hash]loadedClip{}, uploads: map[*Upload]struct{}{},
	}
	roles := []config.Role{config.RoleHub}
	transport.HandleCall(endpoint, loadMethod, roles, func(ctx context.Context, _ config.Name, hash control.Hash) (struct{}, error) {
		return struct{}{}, s.loadClip(ctx, hash)
	})
	transport.HandleCall(endpoint, statusMethod, roles, func(context.Context, config.Name, struct{}) (hubStatus, error) {
		return s.getLocalStatus(), nil
	})
	return s
}

// GetClip returns the clip with the given hash, or nil if this hub has not loaded it.
func (s *Store) GetClip(hash control.Hash) *media.Clip {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clips[hash].Clip
}

// CountMissing returns the number of the library's items that this hub has not loaded.
func (s *Store) CountMissing() (count int) {
	for _, item := range s.playback.Get().Media {
		if s.GetClip(item.Hash) == nil {
			count++
		}
	}
	return count
}

// Run loads what the library and the timeline name, and releases the rest, until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	hasFailed := map[control.Hash]bool{}
	for {
		state, changed := s.playback.Watch()
		if s.syncClips(ctx, state, hasFailed) {
			select {
			case <-ctx.Done():
			case <-changed:
			}
		}
		if async.Sleep(ctx, syncInterval) != nil {
			return nil
		}
	}
}

// syncClips reports whether the store now holds exactly what state names. It logs each failure once.
func (s *Store) syncClips(ctx context.Context, state show.State, hasFailed map[control.Hash]bool) (isSettled bool) {
	needed := state.ListMediaHashes()
	maps.DeleteFunc(hasFailed, func(hash control.Hash, _ bool) bool { return !needed[hash] })
	isSettled = true
	// What the output shows now comes first, for a hub that restarts during a show.
	var hashes []control.Hash
	for _, cue := range state.Timeline.GetNewestEntry().Cues {
		hashes = slices.AppendSeq(hashes, maps.Values(cue.Look.Media))
	}
	for _, hash := range slices.AppendSeq(hashes, maps.Keys(needed)) {
		if s.GetClip(hash) != nil {
			continue
		}
		err := s.loadClip(ctx, hash)
		if err != nil && !hasFailed[hash] && ctx.Err() == nil {
			s.env.Logger.Warn("cannot load media", "hash", hash, "error", err)
		}
		hasFailed[hash], isSettled = err != nil, isSettled && err == nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.clips, func(hash control.Hash, clip loadedClip) bool {
		return !needed[hash] && s.env.Clock.Now()-clip.loadedAt > retention
	})
	s.tuneCollector()
	return isSettled && len(s.clips) == len(needed)
}

// loadClip makes the store hold a clip for at least the retention time.
func (s *Store) loadClip(ctx context.Context, hash control.Hash) error {
	clip := s.GetClip(hash)
	if clip == nil {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		data, err := s.machine.Blobs.Get(ctx, hash)
		if err != nil {
			return err
		}
		if clip, err = media.ParseClip(data); err != nil {
			return err
		}
	}
	s.retainClip(hash, clip)
	return nil
}

func (s *Store) retainClip(hash control.Hash, clip *media.Clip) {
	if len(clip.GetBytes()) >= largeClipSize {
		debug.FreeOSMemory() // The copies of the transfer are garbage now, and would otherwise set the next heap limit.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clips[hash] = loadedClip{clip, s.env.Clock.Now()}
	s.tuneCollector()
}

// tuneCollector requires the mutex.
func (s *Store) tuneCollector() {
	size := 0
	for _, clip := range s.clips {
		size += len(clip.GetBytes())
	}
	excludeFromHeapGrowth(size)
}
