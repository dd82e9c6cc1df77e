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
	for shard := range len(replies) {
		shardCounts, table := getCounts(replies[shard]), replies[shard].SectionTable
		if table == nil || len(shardCounts) > len(table.Sections) {
			return nil, fmt.Errorf("shard %d gave counts that do not match its section table", shard)
		}
		for index, section := range table.Sections {
			counts := zero
			if index < len(shardCounts) {
				counts = shardCounts[index]
			}
			if section.IsRetired && counts == zero {
				continue
			}
			position, exists := positions[section.Name]
			if !exists {
				position, positions[section.Name] = len(sums), len(sums)
				sums = append(sums, sectionSum[C]{name: section.Name})
			}
			add(&sums[position].counts, counts)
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
