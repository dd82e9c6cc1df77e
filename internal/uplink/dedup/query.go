package dedup

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Summary is one shard's part of an event's totals.
type Summary struct {
	Counts Counts
	// Sections is indexed like the shard's section table, and may be shorter than it.
	Sections []SectionCounts
}

// Band is the result of one band in one event.
type Band struct {
	BandID  uint32 `json:"band_id"`
	Section string `json:"section"`
	Shakes  uint64 `json:"shakes"`
	Reports uint64 `json:"reports"`
	// BootCount and Sequence identify the newest report counted.
	BootCount uint32 `json:"boot_count"`
	Sequence  uint32 `json:"sequence"`
	Telemetry
}

// GetSectionTable returns the table that the section indexes of all results refer to.
func (s *State) GetSectionTable() *SectionTable { return s.sections }

// GetSummary returns a copy of an event's totals.
func (s *State) GetSummary(eventNumber uint32) Summary {
	if event := s.events[eventNumber]; event != nil {
		return Summary{event.counts, slices.Clone(event.sections)}
	}
	return Summary{}
}

// GetLeaderboard returns up to limit bands that have shaken, best first.
func (s *State) GetLeaderboard(eventNumber uint32, limit int) (rows BandRows, err error) {
	event, err := s.loadEvent(eventNumber)
	if err != nil {
		return nil, err
	}
	for _, rank := range event.leaderboard.getTop(event.bands, limit) {
		rows = appendBandRow(rows, &event.bands[rank.index])
	}
	return rows, nil
}

// GetBands returns those of bandIDs that have reported.
func (s *State) GetBands(eventNumber uint32, bandIDs []uint32) (rows BandRows, err error) {
	event, err := s.loadEvent(eventNumber)
	if err != nil {
		return nil, err
	}
	for _, bandID := range bandIDs {
		if index, exists := event.bandIndex.find(bandID); exists {
			rows = appendBandRow(rows, &event.bands[index])
		}
	}
	return rows, nil
}

// ExportBands returns the bands of the named sections that have reported, or all of them if sectionNames is empty.
func (s *State) ExportBands(eventNumber uint32, sectionNames []string) (rows BandRows, err error) {
	event, err := s.loadEvent(eventNumber)
	if err != nil {
		return nil, err
	}
	if len(sectionNames) == 0 {
		rows = make(BandRows, 0, len(event.bands)*bandRowSize)
	}
	sortedNames := slices.Sorted(slices.Values(sectionNames))
	isSelected := make([]bool, len(s.sections.Sections))
	for index, section := range s.sections.Sections {
		_, isNamed := slices.BinarySearch(sortedNames, section.Name)
		isSelected[index] = isNamed || len(sectionNames) == 0
	}
	for index := range event.bands {
		if band := &event.bands[index]; isSelected[band.section] {
			rows = appendBandRow(rows, band)
		}
	}
	return rows, nil
}

// BandRows is a sequence of encoded bands, little-endian:
//
//	0    4         8        16        24     26         30      34      35        36       37                38
//	| ID | section | shakes | reports | boot | sequence | frame | flags | battery | played | address version |
type BandRows []byte

const (
	bandRowSize    = 38
	rowWornFlag    = 1
	rowLockedFlag  = 2
	rowFlagsOffset = 34
)

func appendBandRow(dst []byte, band *bandState) []byte {
	telemetry := &band.telemetry
	flags := byte(countIf(telemetry.IsWorn)*rowWornFlag | countIf(telemetry.IsClockLocked)*rowLockedFlag)
	dst = binary.LittleEndian.AppendUint32(dst, band.id)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(band.section))
	dst = binary.LittleEndian.AppendUint64(dst, band.shakes)
	dst = binary.LittleEndian.AppendUint64(dst, band.reports)
	dst = binary.LittleEndian.AppendUint16(dst, band.newestBoot.number)
	dst = binary.LittleEndian.AppendUint32(dst, band.newestBoot.highestSequence)
	dst = binary.LittleEndian.AppendUint32(dst, telemetry.Frame)
	return append(dst, flags, telemetry.BatteryPercent, telemetry.PlayedPercent, telemetry.AddressVersion)
}

// parseBandRow decodes the first bandRowSize bytes of row.
func parseBandRow(row []byte, table *SectionTable) (bandState, error) {
	band := bandState{
		id:      binary.LittleEndian.Uint32(row),
		section: int32(binary.LittleEndian.Uint32(row[4:])),
		shakes:  binary.LittleEndian.Uint64(row[8:]),
		reports: binary.LittleEndian.Uint64(row[16:]),
		newestBoot: bootState{
			number:          binary.LittleEndian.Uint16(row[24:]),
			highestSequence: binary.LittleEndian.Uint32(row[26:]),
		},
		telemetry: Telemetry{
			Frame:          binary.LittleEndian.Uint32(row[30:]),
			IsWorn:         row[rowFlagsOffset]&rowWornFlag != 0,
			IsClockLocked:  row[rowFlagsOffset]&rowLockedFlag != 0,
			BatteryPercent: row[35],
			PlayedPercent:  row[36],
			AddressVersion: row[37],
		},
	}
	if band.section < 0 || int(band.section) >= len(table.Sections) {
		return band, fmt.Errorf("band %d has section index %d, but there are %d sections", band.id, band.section, len(table.Sections))
	}
	return band, nil
}

// AppendBands decodes the rows, which refer to table, and appends them to dst.
func (r BandRows) AppendBands(dst []Band, table *SectionTable) ([]Band, error) {
	if len(r)%bandRowSize != 0 {
		return dst, fmt.Errorf("band rows have %d bytes, expected a multiple of %d", len(r), bandRowSize)
	}
	dst = slices.Grow(dst, len(r)/bandRowSize)
	for row := range slices.Chunk(r, bandRowSize) {
		band, err := parseBandRow(row, table)
		if err != nil {
			return dst, err
		}
		dst = append(dst, Band{
			BandID: band.id, Section: table.Sections[band.section].Name, Shakes: band.shakes, Reports: band.reports,
			BootCount: uint32(band.newestBoot.number), Sequence: band.newestBoot.highestSequence, Telemetry: band.telemetry,
		})
	}
	return dst, nil
}
