package dedup

import (
	"errors"
	"fmt"
)

// ErrStaleBase means that a shard lacks the version of the bindings to which a change applies.
var ErrStaleBase = errors.New("shard does not have the base version of the bindings")

// Bindings assigns bands to sections. Shakes and reports stay with the section in which they were counted.
type Bindings struct {
	// Version rises with every change. A shard ignores a version that is not above its own.
	Version uint64
	// BaseVersion is zero if Entries replaces all bindings. Otherwise, Entries holds every change since that version.
	BaseVersion uint64
	Sections    []string
	Entries     []Binding
}

// Binding is the section of one band.
type Binding struct {
	_      struct{} `cbor:",toarray"`
	BandID uint32
	// Section is an index into [Bindings.Sections]. A negative one unbinds the band.
	Section int32
}

// Validate reports the first entry that names no section.
func (b *Bindings) Validate() error {
	for _, entry := range b.Entries {
		if int(entry.Section) >= len(b.Sections) {
			return fmt.Errorf("band %d has section index %d, but there are %d sections", entry.BandID, entry.Section, len(b.Sections))
		}
	}
	return nil
}

// HasBindings reports whether the shard has applied any version of the bindings, even an empty one.
func (s *State) HasBindings() bool { return s.bindingsVersion > 0 }

func (s *State) applyBindings(bindings *Bindings) error {
	if err := bindings.Validate(); err != nil {
		return err
	}
	if bindings.Version <= s.bindingsVersion {
		return nil
	}
	if bindings.BaseVersion > s.bindingsVersion {
		return ErrStaleBase
	}
	s.bindingsVersion = bindings.Version
	var sectionIndexes []int32
	s.sections, sectionIndexes = s.sections.addSections(bindings.Sections, bindings.BaseVersion == 0)
	if bindings.BaseVersion == 0 {
		previous := s.bandSections
		s.bandSections = make(map[uint32]int32, len(bindings.Entries))
		for bandID := range previous {
			s.bindBand(bandID, unboundSectionIndex)
		}
	}
	for _, entry := range bindings.Entries {
		if entry.Section < 0 {
			s.bindBand(entry.BandID, unboundSectionIndex)
		} else {
			s.bindBand(entry.BandID, sectionIndexes[entry.Section])
		}
	}
	return nil
}

// bindBand moves a band in the current and later events. Earlier events keep the seating that they had.
func (s *State) bindBand(bandID uint32, section int32) {
	if section == unboundSectionIndex {
		delete(s.bandSections, bandID)
	} else {
		s.bandSections[bandID] = section
	}
	for _, event := range s.events {
		if index, exists := event.bandIndex.find(bandID); exists && event.number >= s.currentEvent {
			event.bands[index].section = section
		}
	}
}
