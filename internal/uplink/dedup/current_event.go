package dedup

// GetCurrentEvent returns the newest event that any applied entry has named.
func (s *State) GetCurrentEvent() uint32 { return s.currentEvent }

// NewNoOpCommand returns a command that changes nothing, so that only the event in its entry's header takes effect.
func NewNoOpCommand() *Command { return &Command{Bindings: &Bindings{}} } // A shard ignores version 0.
