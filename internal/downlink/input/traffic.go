package input

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/radio"
)

const (
	// activeTimeout exceeds the 4 s between the packets of an idle Art-Net source.
	activeTimeout = 5 * time.Second
	// minPollInterval limits ArtPoll replies, which are up to 255 packets, to each source.
	minPollInterval = time.Second
	rateInterval    = time.Second
)

// traffic counts the datagrams of one input.
type traffic struct {
	outcomes map[outcome]uint64
	// sources holds at most maxSourceCount; a new one replaces the longest silent.
	sources      map[netip.Addr]*sourceTraffic
	lastUnlisted netip.Addr
	ratedAt      radio.VenueTime
}

type sourceTraffic struct {
	client.InputSource
	seenAt, polledAt radio.VenueTime
	ratedPacketCount uint64
}

func newTraffic() traffic {
	return traffic{outcomes: map[outcome]uint64{}, sources: map[netip.Addr]*sourceTraffic{}}
}

func (t *traffic) getSource(address netip.Addr) *sourceTraffic {
	if source := t.sources[address]; source != nil {
		return source
	}
	if len(t.sources) == maxSourceCount {
		delete(t.sources, slices.MinFunc(slices.Collect(maps.Keys(t.sources)), func(a, b netip.Addr) int {
			return int(t.sources[a].seenAt - t.sources[b].seenAt)
		}))
	}
	t.sources[address] = &sourceTraffic{InputSource: client.InputSource{Address: address.String()}}
	return t.sources[address]
}

func (t *traffic) recordUnlisted(address netip.Addr) {
	t.outcomes[outcomeUnlistedSource]++
	t.lastUnlisted = address
}

// record counts a datagram. Those that a hub merely has no use for are not errors.
func (t *traffic) record(now radio.VenueTime, source *sourceTraffic, result outcome, cause error) {
	t.outcomes[result]++
	source.PacketCount++
	source.seenAt = now
	if result == outcomeMalformed || result == outcomeBadCommand || result == outcomeOutOfOrder || result == outcomeTooManySources {
		source.ErrorCount++
		source.LastError = string(result)
	}
	if cause != nil {
		source.LastError = cause.Error()
	}
}

func (s *sourceTraffic) describe(name []byte, priority uint8) {
	if s.Priority = int(priority); s.Name != string(name) {
		s.Name = string(name)
	}
}

func (s *sourceTraffic) admitPoll(now radio.VenueTime) bool {
	if s.polledAt != 0 && now.Sub(s.polledAt) < minPollInterval {
		return false
	}
	s.polledAt = now
	return true
}

// fillStatus adds the counts at now to status.
func (t *traffic) fillStatus(now radio.VenueTime, status *client.InputStatus) {
	for result, count := range t.outcomes {
		status.Packets[string(result)] = count
	}
	if t.lastUnlisted.IsValid() {
		status.LastUnlistedSource = t.lastUnlisted.String()
	}
	elapsed := now.Sub(t.ratedAt)
	if elapsed >= rateInterval {
		t.ratedAt = now
	}
	for _, address := range slices.SortedFunc(maps.Keys(t.sources), netip.Addr.Compare) {
		source := t.sources[address]
		if elapsed >= rateInterval {
			source.PacketsPerSecond = float64(source.PacketCount-source.ratedPacketCount) / elapsed.Seconds()
			source.ratedPacketCount = source.PacketCount
		}
		described := source.InputSource
		described.IsActive, described.Name = now.Sub(source.seenAt) < activeTimeout, strings.ToValidUTF8(source.Name, "\ufffd")
		status.Sources = append(status.Sources, described)
	}
}
