package check

import (
	"fmt"
	"maps"

	"github.com/serinth-live/serinth/client"
)

type counterKey struct {
	event         uint32
	section, name string
}

// counters holds every total that must never decrease. A value is never modified once it is shared.
type counters map[counterKey]uint64

func listCounters(totals client.Totals) counters {
	values := make(counters, 5+2*len(totals.Sections))
	values[counterKey{name: "event"}] = uint64(totals.Event)
	for name, value := range map[string]uint64{"shakes": totals.Shakes, "reports": totals.Reports, "dropped": totals.Dropped, "refused": totals.Refused} {
		values[counterKey{event: totals.Event, name: name}] = value
	}
	for _, section := range totals.Sections {
		values[counterKey{totals.Event, section.Section, "shakes"}] = section.Shakes
		values[counterKey{totals.Event, section.Section, "reports"}] = section.Reports
	}
	return values
}

// getMaximum returns the greater of c and other for each counter.
func (c counters) getMaximum(other counters) counters {
	maximum := maps.Clone(other)
	for key, value := range c {
		maximum[key] = max(maximum[key], value)
	}
	return maximum
}

// findDecrease describes a counter of current's event that is below floor, or returns "".
func findDecrease(floor, current counters) string {
	event := uint32(current[counterKey{name: "event"}])
	for key, minimum := range floor {
		if (key.event == event || key.name == "event") && current[key] < minimum {
			return fmt.Sprintf("%s fell from %d to %d (event %d, section %q)", key.name, minimum, current[key], event, key.section)
		}
	}
	return ""
}
