package control

import "sync/atomic"

// Value holds an immutable value and announces its replacement. It has one writer and any number of readers.
type Value[T any] struct {
	current atomic.Pointer[valueVersion[T]]
}

type valueVersion[T any] struct {
	value   T
	changed chan struct{}
}

// NewValue returns a Value that holds initial.
func NewValue[T any](initial T) *Value[T] {
	v := &Value[T]{}
	v.current.Store(&valueVersion[T]{initial, make(chan struct{})})
	return v
}

// Get returns the current value, which the caller must not modify.
func (v *Value[T]) Get() T { return v.current.Load().value }

// Changed returns a channel that is closed at the next change. Call it before Get, or use Watch.
func (v *Value[T]) Changed() <-chan struct{} { return v.current.Load().changed }

// Watch returns the current value and a channel that is closed when that value is replaced.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	current := v.current.Load()
	return current.value, current.changed
}

// Set replaces the value.
func (v *Value[T]) Set(value T) {
	close(v.current.Swap(&valueVersion[T]{value, make(chan struct{})}).changed)
}

// Watchable is the read side of a [Value].
type Watchable[T any] interface {
	Get() T
	Changed() <-chan struct{}
	Watch() (T, <-chan struct{})
}
