package feed

import (
	"slices"

	"github.com/serinth-live/serinth/internal/config"
)

const (
	// feedCount is the number of hubs that feed a gateway when none is faulty.
	feedCount = 2
	// maxConnectionCount limits the feeds of a gateway whose own link is slow, to which every hub seems faulty.
	maxConnectionCount = 4
)

// feedState is a client's assessment of one hub.
type feedState uint8

const (
	feedStarting     feedState = iota // Not tried, or not for long enough to tell.
	feedHealthy                       // It recently delivered a frame in time.
	feedLate                          // Connected, but it has not.
	feedDisconnected                  // Not connected.
)

// selectHubs returns the hubs to subscribe to. Each hub is the first choice for one interval of
// regions and the second for the previous interval. Faulty hubs stay selected, so that their recovery is seen.
func selectHubs(hubs []config.Member, region uint16, getState func(config.Member) feedState) []config.Member {
	first := int(region) * len(hubs) >> 16
	ranked := slices.Concat(hubs[first:], hubs[:first])
	usableCount, connectionCount := 0, 0
	for rank, hub := range ranked {
		if usableCount == feedCount || connectionCount == maxConnectionCount {
			return ranked[:rank]
		}
		state := getState(hub)
		if state == feedStarting || state == feedHealthy {
			usableCount++
		}
		if state != feedDisconnected {
			connectionCount++
		}
	}
	return ranked
}
