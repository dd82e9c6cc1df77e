package mediastore

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/downlink/media"
	"github.com/serinth-live/serinth/internal/downlink/show"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	loadMethod = "media.load"
	// An upload waits for a hub to load it for this time, plus the transfer at minTransferRate bytes a second.
	minLoadWait     = 2 * time.Second
	minTransferRate = 10 << 20
)

// Upload is the progress of a file that is not yet in the library.
type Upload struct {
	Name     string  `json:"name"`
	Stage    string  `json:"stage" doc:"waiting, converting or replicating."`
	Progress float64 `json:"progress" doc:"Share of the stage that is done."`
}

// AddFile converts file and adds it to the library under name. A file that cannot be converted gives
// a [control.RejectionError].
func (s *Store) AddFile(ctx context.Context, idempotencyKey, name string, file io.Reader) (show.MediaItem, error) {
	if err := show.ValidateMediaName(name); err != nil {
		return show.MediaItem{}, control.Reject(err)
	}
	upload := &Upload{Name: name}
	s.setProgress(upload, "waiting", 0)
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.uploads, upload)
	}()
	clip, err := s.convertFile(ctx, upload, file)
	if err != nil {
		return show.MediaItem{}, err
	}
	s.setProgress(upload, "replicating", 0)
	hash, err := s.machine.Blobs.Put(ctx, clip.GetBytes())
	if err != nil {
		return show.MediaItem{}, err
	}
	s.retainClip(hash, clip)
	s.loadOnAllHubs(ctx, upload, hash, len(clip.GetBytes()))
	return s.playback.AddMedia(ctx, idempotencyKey, show.NewMediaItem(name, hash, clip))
}

func (s *Store) setProgress(upload *Upload, stage string, progress float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	upload.Stage, upload.Progress, s.uploads[upload] = stage, progress, struct{}{}
}

func (s *Store) convertFile(ctx context.Context, upload *Upload, file io.Reader) (*media.Clip, error) {
	select {
	case s.conversionSlot <- struct{}{}:
		defer func() { <-s.conversionSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	options := media.Options{SeatCount: media.MaxPixelCount, ReportProgress: func(share float64) { s.setProgress(upload, "converting", share) }}
	if loaded, err := s.machine.WaitForVenue(ctx); err == nil {
		options.SeatCount = len(loaded.Venue.Seats)
	}
	options.ReportProgress(0)
	clip, err := media.Convert(ctx, file, options)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return nil, control.Reject(errors.New("the conversion timed out; upload the file with serinth media upload, which converts it on the client"))
	} else if err != nil {
		return nil, control.Reject(err)
	}
	return clip, nil
}

// loadOnAllHubs waits only briefly for a hub that is down or slow, which loads the clip later by itself.
func (s *Store) loadOnAllHubs(ctx context.Context, upload *Upload, hash control.Hash, size int) {
	ctx, cancel := context.WithTimeout(ctx, minLoadWait+time.Duration(size)*time.Second/minTransferRate)
	defer cancel()
	loadedCount := 0
	callAllHubs(ctx, s, loadMethod, hash, func(_ config.Name, _ struct{}, hubCount int) {
		loadedCount++
		s.setProgress(upload, "replicating", float64(loadedCount)/float64(hubCount))
	})
}

// callAllHubs calls method on every hub, this one included, and passes each successful reply to handle, one at a time.
func callAllHubs[R any](ctx context.Context, s *Store, method string, request any, handle func(hub config.Name, reply R, hubCount int)) {
	hubs := s.machine.Membership.Get().Hubs
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, hub := range hubs {
		calls.Go(func() {
			if reply, err := transport.Call[R](ctx, s.endpoint, hub, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				handle(hub.Name, reply, len(hubs))
			}
		})
	}
	calls.Wait()
}
