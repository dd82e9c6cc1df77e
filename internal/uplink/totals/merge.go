package totals

import (
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

type sectionSum[C any] struct {
	name   string
	counts C
}

// sumSections adds up the counts of all shards by section name. It lists the venue's sections,
// and any other whose counts are not zero. UnboundSection comes last.
func sumSections[C comparable](replies map[int]shardReply, getCounts func(shardReply) []C, add func(*C, C)) ([]sectionSum[C], error) {
	var sums []sectionSum[C]
	var zero C
	positions := map[string]int{}
	// Shards normally have equal tables, so each name is looked up once for all of them. Zero means not yet.
	ordinalsByTable := map[uint64][]int{}
	for shard := range len(replies) {
		shardCounts, table := getCounts(replies[shard]), replies[shard].SectionTable
		if table == nil || len(shardCounts) > len(table.Sections) {
			return nil, fmt.Errorf("shard %d gave counts that do not match its section table", shard)
		}
		if ordinalsByTable[table.Digest] == nil {
			ordinalsByTable[table.Digest] = make([]int, len(table.Sections))
		}
		ordinals := ordinalsByTable[table.Digest]
		for index, section := range table.Sections {
			counts := zero
			if index < len(shardCounts) {
				counts = shardCounts[index]
			}
			if section.IsRetired && counts == zero {
				continue
			}
			if ordinals[index] == 0 {
				if _, exists := positions[section.Name]; !exists {
					positions[section.Name] = len(sums)
					sums = append(sums, sectionSum[C]{name: section.Name})
				}
				ordinals[index] = positions[section.Name] + 1
			}
			add(&sums[ordinals[index]-1].counts, counts)
		}
	}
	if position, exists := positions[UnboundSection]; exists {
		unbound := sums[position]
		sums = append(slices.Delete(sums, position, position+1), unbound)
	}
	return sums, nil
}

func decodeBands(replies map[int]shardReply) (bands []Band, err error) {
	bands = []Band{}
	for shard, reply := range replies {
		if reply.SectionTable == nil {
			return nil, fmt.Errorf("shard %d gave no section table", shard)
		}
		if bands, err = reply.Bands.AppendBands(bands, reply.SectionTable); err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return bands, nil
}

// selectLeaders sorts bands and returns the best limit of them.
func selectLeaders(bands []Band, limit int) []Band {
	slices.SortFunc(bands, dedup.CompareBands)
	return bands[:min(limit, len(bands))]
}
