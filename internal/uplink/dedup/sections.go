package dedup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// UnboundSection is the section under which a band without a seat counts.
const UnboundSection = "(unbound)"

// unboundSectionIndex is the index of UnboundSection in every section table.
const unboundSectionIndex = 0

// Section is one row of a [SectionTable].
type Section struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// IsRetired is true if the current venue has no section of this name.
	IsRetired bool
}

// SectionTable names the sections that a shard has known. A name never changes its index,
// so that totals keep their names when the venue is replaced. A table is immutable.
type SectionTable struct {
	Sections []Section
	// Digest identifies the content, so that a reader fetches the table only when it has changed.
	Digest uint64
}

func newSectionTable(sections []Section) *SectionTable {
	hash := sha256.New()
	for _, section := range sections {
		fmt.Fprintf(hash, "%q %t\n", section.Name, section.IsRetired)
	}
	return &SectionTable{sections, binary.LittleEndian.Uint64(hash.Sum(nil))}
}

// SectionList is the totals of each section. It encodes as varints, because a hub
// at a million bands decodes half a million sections a second, which reflection makes slow.
type SectionList []SectionCounts

// MarshalBinary implements [encoding.BinaryMarshaler].
func (l SectionList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, 4*len(l))
	for _, counts := range l {
		data = binary.AppendUvarint(binary.AppendUvarint(data, counts.Shakes), counts.Reports)
	}
	return data, nil
}

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (l *SectionList) UnmarshalBinary(data []byte) error {
	*l = make(SectionList, 0, len(data)/4)
	for len(data) > 0 {
		shakes, shakesSize := binary.Uvarint(data)
		reports, reportsSize := binary.Uvarint(data[max(shakesSize, 0):])
		if shakesSize <= 0 || reportsSize <= 0 {
			return fmt.Errorf("totals of section %d are truncated", len(*l))
		}
		*l, data = append(*l, SectionCounts{shakes, reports}), data[shakesSize+reportsSize:]
	}
	return nil
}

// addSections returns a table that also has names, and the index of each of them in it.
func (t *SectionTable) addSections(names []string, retiresOthers bool) (*SectionTable, []int32) {
	sections := slices.Clone(t.Sections)
	known := make(map[string]int32, len(sections))
	for index := range sections {
		known[sections[index].Name] = int32(index)
		sections[index].IsRetired = sections[index].IsRetired || retiresOthers
	}
	indexes := make([]int32, len(names))
	for position, name := range names {
		if _, exists := known[name]; !exists {
			known[name] = int32(len(sections))
			sections = append(sections, Section{Name: name})
		}
		indexes[position] = known[name]
		sections[known[name]].IsRetired = false
	}
	return newSectionTable(sections), indexes
}
