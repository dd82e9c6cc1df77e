package control

import (
	"cmp"
	"slices"

	"github.com/serinth-live/serinth/internal/config"
)

// shardMap holds each shard's replicas. The first is the preferred leader.
type shardMap [][]config.Name

// assignShards returns shards spread evenly over aggregators, with few replicas moved.
// If both removed and added are set, added takes exactly the replicas of removed.
func assignShards(shards [][]config.Name, aggregators []config.Member, removed, added config.Name) [][]config.Name {
	var names []config.Name
	for _, aggregator := range aggregators {
		names = append(names, aggregator.Name)
	}
	next := make(shardMap, len(shards))
	for shard, replicas := range shards {
		next[shard] = removeName(replicas, removed)
		if rank := slices.Index(replicas, removed); rank >= 0 && added != "" && !slices.Contains(replicas, added) {
			next[shard] = slices.Insert(next[shard], rank, added)
		}
	}
	for shard := range next {
		for len(next[shard]) < min(ReplicaCount, len(names)) {
			counts := next.countReplicas()
			candidates := slices.DeleteFunc(slices.Clone(names), func(name config.Name) bool { return slices.Contains(next[shard], name) })
			next[shard] = append(next[shard], slices.MinFunc(candidates, compareCounts(counts)))
		}
	}
	for isMoved := true; isMoved; {
		isMoved = next.moveReplica(names)
	}
	for isMoved := true; isMoved; {
		isMoved = next.moveLeader(names)
	}
	return next
}

func compareCounts(counts map[config.Name]int) func(a, b config.Name) int {
	return func(a, b config.Name) int { return cmp.Compare(counts[a], counts[b]) }
}

func (s shardMap) countReplicas() map[config.Name]int {
	counts := map[config.Name]int{}
	for _, name := range slices.Concat(s...) {
		counts[name]++
	}
	return counts
}

// moveReplica moves one replica from the fullest aggregator to the emptiest, unless they are within one of each other.
func (s shardMap) moveReplica(names []config.Name) bool {
	counts := s.countReplicas()
	from, to := slices.MaxFunc(names, compareCounts(counts)), slices.MinFunc(names, compareCounts(counts))
	if counts[from] <= counts[to]+1 {
		return false
	}
	shard := slices.IndexFunc(s, func(replicas []config.Name) bool {
		return slices.Contains(replicas, from) && !slices.Contains(replicas, to)
	})
	s[shard][slices.Index(s[shard], from)] = to
	return true
}

// moveLeader passes leadership along a chain of shards, to an aggregator that leads at least two fewer than the first.
func (s shardMap) moveLeader(names []config.Name) bool {
	counts := map[config.Name]int{}
	for _, replicas := range s {
		counts[replicas[0]]++
	}
	var passOn func(from config.Name, maxCount int, isVisited map[config.Name]bool) bool
	passOn = func(from config.Name, maxCount int, isVisited map[config.Name]bool) bool {
		isVisited[from] = true
		for _, replicas := range s {
			for rank, to := range replicas {
				if replicas[0] == from && !isVisited[to] && (counts[to] <= maxCount || passOn(to, maxCount, isVisited)) {
					replicas[0], replicas[rank] = to, from
					return true
				}
			}
		}
		return false
	}
	return slices.ContainsFunc(names, func(name config.Name) bool { return passOn(name, counts[name]-2, map[config.Name]bool{}) })
}
