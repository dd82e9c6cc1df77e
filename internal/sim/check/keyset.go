package check

import (
	"slices"
	"sort"
)

// maxRangeCount bounds a keySet's memory. A report would have to be older than this
// many gaps in its band's sequence to be overlooked, which is far outside the hub's window.
const maxRangeCount = 256

type keyRange struct{ first, last uint64 }

// keySet counts distinct report keys. It stores runs, since a band's keys are nearly consecutive.
// It shares no code or algorithm with the hub's sequence window.
type keySet struct {
	ranges []keyRange
	count  int64
	floor  uint64 // Keys below floor have been forgotten and are ignored.
}

// add inserts key and reports whether it was new.
func (s *keySet) add(key uint64) bool {
	if key < s.floor {
		return false
	}
	index := len(s.ranges)
	if index > 0 && key <= s.ranges[index-1].last {
		index = sort.Search(index, func(i int) bool { return key <= s.ranges[i].last })
		if key >= s.ranges[index].first {
			return false
		}
	}
	s.count++
	joinsPrevious := index > 0 && s.ranges[index-1].last+1 == key
	joinsNext := index < len(s.ranges) && s.ranges[index].first-1 == key
	switch {
	case joinsPrevious && joinsNext:
		s.ranges[index-1].last = s.ranges[index].last
		s.ranges = slices.Delete(s.ranges, index, index+1)
	case joinsPrevious:
		s.ranges[index-1].last = key
	case joinsNext:
		s.ranges[index].first = key
	default:
		s.ranges = slices.Insert(s.ranges, index, keyRange{key, key})
		if len(s.ranges) > maxRangeCount {
			s.floor = s.ranges[0].last + 1
			s.ranges = slices.Delete(s.ranges, 0, 1)
		}
	}
	return true
}
