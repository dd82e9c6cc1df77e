package control

import (
	"encoding/json"
	"fmt"
)

// Section is one named part of the replicated state. Its value is immutable.
type Section[S any] struct {
	Watchable[S]
	machine *Machine
	name    string
	initial S
	value   *Value[S]
}

// section is a [Section] without its type parameter.
type section interface {
	Changed() <-chan struct{}
	encode() (json.RawMessage, error)
	// decode returns a function that installs data, or the initial value if data is nil.
	decode(data json.RawMessage) (func(), error)
}

// NewSection registers a section. S must survive a JSON round trip, and initial must be the same on every hub.
func NewSection[S any](m *Machine, name string, initial S) *Section[S] {
	if m.sections[name] != nil {
		panic(fmt.Sprintf("control: section %q is registered twice", name))
	}
	value := NewValue(initial)
	s := &Section[S]{Watchable: value, machine: m, name: name, initial: initial, value: value}
	m.sections[name] = s
	return s
}

func (s *Section[S]) encode() (json.RawMessage, error) { return json.Marshal(s.Get()) }

func (s *Section[S]) decode(data json.RawMessage) (func(), error) {
	if data == nil {
		return func() { s.value.Set(s.initial) }, nil
	}
	var state S
	return func() { s.value.Set(state) }, json.Unmarshal(data, &state)
}
