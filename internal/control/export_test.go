package control

import "time"

// SetEvacuationQueryTimeout makes a test independent of the machine's load.
func (m *Machine) SetEvacuationQueryTimeout(timeout time.Duration) {
	m.evacuationQueryTimeout = timeout
}
