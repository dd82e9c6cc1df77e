package control

import (
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/radio"
)

// View is the part of the control state that gateways and aggregators follow. It is immutable.
// Its size does not depend on the number of gateways or bands.
type View struct {
	// Version rises with every change. It is 0 for a view made from the configuration.
	Version uint64 `json:"version"`
	Membership
	// Event is the current event's number, or 0 in a view made from the configuration.
	Event          uint32        `json:"event"`
	ReportInterval time.Duration `json:"report_interval"`
	Mode           radio.Mode    `json:"mode"`
}

// NewInitialView returns the view of a node that has not heard from a hub.
func NewInitialView(cluster config.Cluster) *View {
	return &View{Membership: NewInitialMembership(cluster), ReportInterval: DefaultReportInterval}
}

// GetView returns this hub's current view. It must not be called from an apply function.
func (m *Machine) GetView() *View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	membership, event, mode := m.Membership.Get(), m.Event.Get(), m.Mode.Get()
	return &View{
		Version:        1 + max(membership.Index, event.Index, mode.Index),
		Membership:     membership,
		Event:          event.Number,
		ReportInterval: event.ReportInterval,
		Mode:           mode.Mode,
	}
}

// GetNewestEvent returns the number of the newest event that this hub has applied, or that another hub or an aggregator
// has named. It stays current on a hub that cannot follow the log, for as long as that hub can read the shards.
func (m *Machine) GetNewestEvent() uint32 { return max(m.Event.Get().Number, m.observedEvent.Load()) }

func (m *Machine) observeEvent(number uint32) {
	for known := m.observedEvent.Load(); number > known && !m.observedEvent.CompareAndSwap(known, number); {
		known = m.observedEvent.Load()
	}
}
