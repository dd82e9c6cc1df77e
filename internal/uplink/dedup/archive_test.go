package dedup

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// newArchivedState returns a state with eventCount archived events, in each of which band 7 has as many shakes as the event's number.
func newArchivedState(t *testing.T, eventCount uint32) *State {
	state := NewState()
	for number := uint32(FirstEvent); number <= eventCount; number++ {
		report := newReport(7, 1, 1, number)
		report.Event = uint16(number)
		if _, err := state.Apply(encodeEntry(number, report)); err != nil {
			t.Fatal(err)
		}
	}
	mustApplyCommand(t, state, eventCount+OpenEventCount, *NewNoOpCommand())
	return state
}

func TestArchiveStaysDecodedWhileItIsRead(t *testing.T) {
	state := newArchivedState(t, 1)
	synctest.Test(t, func(t *testing.T) {
		var previous *eventState
		for index, step := range []struct {
			idleTime time.Duration
			isCached bool
		}{{0, false}, {cacheIdleTimeout - 1, true}, {cacheIdleTimeout - 1, true}, {cacheIdleTimeout + 1, false}} {
			time.Sleep(step.idleTime)
			event, err := state.loadEvent(FirstEvent)
			if err != nil || (event == previous) != step.isCached {
				t.Errorf("step %d had error %v, expected isCached = %t", index, err, step.isCached)
			}
			previous = event
		}
	})
}

func TestFullCacheEvictsTheLeastRecentlyReadArchive(t *testing.T) {
	var cache archiveCache
	bands := make([]bandState, maxCachedBandCount/2)
	var decodedNumbers []uint32
	for _, number := range []uint32{1, 1, 2, 1, 3, 1, 2, 3} {
		event, err := cache.load(number, func() (*eventState, error) {
			decodedNumbers = append(decodedNumbers, number)
			return &eventState{number: number, bands: bands}, nil
		})
		if err != nil || event.number != number {
			t.Fatalf("loading event %d gave error %v or another event", number, err)
		}
	}
	if expected := []uint32{1, 2, 3, 2, 3}; !slices.Equal(decodedNumbers, expected) {
		t.Errorf("the events %v were decoded, expected %v", decodedNumbers, expected)
	}
}

func TestConcurrentReadersOfArchivesGetTheirOwnEvents(t *testing.T) {
	state := newArchivedState(t, 4)
	var readers sync.WaitGroup
	for readerIndex := range uint32(8) {
		readers.Go(func() {
			for iteration := range uint32(50) {
				number := FirstEvent + (readerIndex+iteration/5)%4
				rows, err := state.GetBands(number, 0, []uint32{7})
				bands, decodeErr := rows.AppendBands(nil, state.GetSectionTable())
				if err != nil || decodeErr != nil || len(bands) != 1 || bands[0].Shakes != uint64(number) {
					t.Errorf("event %d has the bands %+v with errors %v and %v, expected one with %d shakes", number, bands, err, decodeErr, number)
				}
			}
		})
	}
	readers.Wait()
}
