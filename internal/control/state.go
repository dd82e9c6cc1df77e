package control

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// formatVersion is the version of log entries and snapshots. The log store adds their checksums.
// It also rises when a command is applied differently, so that an older hub stops instead of diverging.
// Version 2 added optional fields, whose absence gives the behaviour of version 1.
const formatVersion = 2

// fileFormatVersion is the version of the membership cache and of the evacuation file.
const fileFormatVersion = 1

type snapshot struct {
	FormatVersion    int                        `json:"format_version"`
	Index            uint64                     `json:"index"`
	Sections         map[string]json.RawMessage `json:"sections"`
	Outcomes         []*outcome                 `json:"outcomes"`
	InternalOutcomes []*outcome                 `json:"internal_outcomes"`
}

// Apply applies one committed entry. An entry that this version cannot read stops the machine:
// skipping it would make this hub diverge from those that can.
func (m *Machine) Apply(index uint64, data []byte) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.failure.Get() != nil {
		return nil
	}
	if err := m.applyEntry(index, data); err != nil {
		m.failure.Set(fmt.Errorf("apply control log entry %d: %w", index, err))
		return nil
	}
	m.appliedIndex.Set(index)
	return nil
}

func (m *Machine) applyEntry(index uint64, data []byte) error {
	var e entry
	if err := json.Unmarshal(data, &e); err != nil {
		return err
	}
	if err := m.checkEntry(e); err != nil {
		return err
	}
	table := m.getOutcomeTable(e)
	if table.byKey[e.Key] != nil {
		m.commandCounts.WithLabelValues("duplicate").Inc()
		return nil
	}
	result, err := m.commands[e.Kind](e.Argument, Meta{Index: index, ReceivedAt: e.ReceivedAt, Epoch: e.Epoch, IssuedAt: cmp.Or(e.IssuedAt, e.ReceivedAt)})
	switch {
	case errors.Is(err, ErrTryAgain):
		m.commandCounts.WithLabelValues("deferred").Inc()
		m.lastDeferral = deferral{e.Key, err}
	case err != nil:
		m.commandCounts.WithLabelValues("rejected").Inc()
		table.add(&outcome{Key: e.Key, Fingerprint: e.getFingerprint(), Rejection: Reject(err)})
	default:
		m.commandCounts.WithLabelValues("applied").Inc()
		table.add(&outcome{Key: e.Key, Fingerprint: e.getFingerprint(), Result: result})
	}
	return nil
}

func (m *Machine) checkEntry(e entry) error {
	if m.commands[e.Kind] == nil && checkFormatVersion(e.FormatVersion, formatVersion) == nil {
		return fmt.Errorf("command %q is unknown to this version of serinth", e.Kind)
	}
	return checkFormatVersion(e.FormatVersion, formatVersion)
}

func checkFormatVersion(version, newestVersion int) error {
	if version < 1 || version > newestVersion {
		return fmt.Errorf("format_version is %d, but this version of serinth reads 1 to %d", version, newestVersion)
	}
	return nil
}

func (m *Machine) getOutcomeTable(e entry) *outcomeTable {
	if e.IsInternal {
		return m.internalOutcomes
	}
	return m.outcomes
}

// Snapshot encodes the whole state.
func (m *Machine) Snapshot() ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.failure.Get(); err != nil {
		return nil, err
	}
	s := snapshot{formatVersion, m.appliedIndex.Get(), map[string]json.RawMessage{}, m.outcomes.ordered, m.internalOutcomes.ordered}
	for name, section := range m.sections {
		data, err := section.encode()
		if err != nil {
			return nil, fmt.Errorf("encode control section %s: %w", name, err)
		}
		s.Sections[name] = data
	}
	return json.Marshal(s)
}

// Restore replaces the whole state with a snapshot. After an error the state is unchanged.
func (m *Machine) Restore(data []byte) error {
	if err := m.restoreSnapshot(data); err != nil {
		return fmt.Errorf("restore control snapshot: %w", err)
	}
	return nil
}

func (m *Machine) restoreSnapshot(data []byte) error {
	var s snapshot
	if err := json.Unmarshal(data, &s); err != nil {
		return err
	}
	if err := checkFormatVersion(s.FormatVersion, formatVersion); err != nil {
		return err
	}
	if slices.Contains(s.Outcomes, nil) || slices.Contains(s.InternalOutcomes, nil) {
		return errors.New("an outcome is null")
	}
	for name := range s.Sections {
		if m.sections[name] == nil {
			return fmt.Errorf("section %q is unknown to this version of serinth", name)
		}
	}
	var installs []func()
	for name, section := range m.sections {
		install, err := section.decode(s.Sections[name])
		if err != nil {
			return fmt.Errorf("section %s: %w", name, err)
		}
		installs = append(installs, install)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, install := range installs {
		install()
	}
	m.outcomes = newOutcomeTable(MaxIdempotencyKeyCount, s.Outcomes)
	m.internalOutcomes = newOutcomeTable(maxInternalKeyCount, s.InternalOutcomes)
	m.appliedIndex.Set(s.Index)
	return nil
}

// ReadConsistently calls read while no entry is applied, so that it sees several sections at one log index.
// It must be brief and must not be called from an apply function.
func (m *Machine) ReadConsistently(read func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read()
}
