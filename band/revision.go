package band

import "github.com/serinth-live/serinth/radio"

// revisionFloor is the lowest revision that each frame can have, as far as the
// band has heard. Revisions never fall from one frame to the next, so every
// tile is a boundary too.
type revisionFloor [radio.MaxBoundaries]radio.RevisionBoundary

// add records boundary unless a known one implies it. It overwrites one that
// boundary implies, or else the one with the lowest revision.
func (f *revisionFloor) add(boundary radio.RevisionBoundary) {
	for _, known := range f {
		if isImplied(boundary, known) {
			return
		}
	}
	replacedIndex := 0
	for index, known := range f {
		if isImplied(known, boundary) {
			replacedIndex = index
			break
		}
		if known.Revision < f[replacedIndex].Revision {
			replacedIndex = index
		}
	}
	if f[replacedIndex].Revision <= boundary.Revision {
		f[replacedIndex] = boundary
	}
}

// isReplaced reports whether frame is known to have a higher revision.
func (f *revisionFloor) isReplaced(frame, revision uint32) bool {
	for _, known := range f {
		if known.Frame <= frame && known.Revision > revision {
			return true
		}
	}
	return false
}

// isImplied reports whether weaker follows from stronger.
func isImplied(weaker, stronger radio.RevisionBoundary) bool {
	return stronger.Frame <= weaker.Frame && stronger.Revision >= weaker.Revision
}
