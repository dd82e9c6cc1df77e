package dedup

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxCachedBandCount bounds a shard's cache to 25 events of an arena, or 6 of a festival. The newest entry stays whatever its size.
	maxCachedBandCount = 1 << 18
	// cacheIdleTimeout returns the memory once an archive is no longer read.
	cacheIdleTimeout = 10 * time.Second
)

// archiveCache holds decoded archives, which never change. Without it, each read of one band would decode
// a whole shard, and a few readers could starve the current event. See journal/archived-reads.md.
type archiveCache struct {
	mutex sync.Mutex
	// entries has the most recently read one last.
	entries []cachedArchive
}

type cachedArchive struct {
	event     *eventState
	idleTimer *time.Timer
}

func (c *archiveCache) load(number uint32, decode func() (*eventState, error)) (event *eventState, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if event = c.remove(number); event == nil {
		if event, err = decode(); err != nil {
			return nil, err
		}
	}
	bandCount := len(event.bands)
	for _, entry := range c.entries {
		bandCount += len(entry.event.bands)
	}
	for bandCount > maxCachedBandCount && len(c.entries) > 0 {
		bandCount -= len(c.remove(c.entries[0].event.number).bands)
	}
	c.entries = append(c.entries, cachedArchive{event, time.AfterFunc(cacheIdleTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.remove(number)
	})})
	return event, nil
}

// remove returns nil if the event is not cached. It requires the mutex.
func (c *archiveCache) remove(number uint32) *eventState {
	index := slices.IndexFunc(c.entries, func(entry cachedArchive) bool { return entry.event.number == number })
	if index < 0 {
		return nil
	}
	removed := c.entries[index]
	removed.idleTimer.Stop()
	c.entries = slices.Delete(c.entries, index, index+1)
	return removed.event
}
