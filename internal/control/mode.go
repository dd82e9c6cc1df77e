package control

import (
	"context"
	"fmt"

	"github.com/serinth-live/serinth/radio"
)

// ModeState is what operators have told all bands to do: play the show, sleep or end.
type ModeState struct {
	// Index is the log index of the last change, or 0.
	Index uint64     `json:"index"`
	Mode  radio.Mode `json:"mode"`
}

func (m *Machine) registerMode() {
	m.Mode = NewSection(m, "mode", ModeState{})
	m.setMode = NewCommand(m.Mode, "set", func(state ModeState, mode radio.Mode, meta Meta) (ModeState, struct{}, error) {
		if mode > radio.ModeEnded {
			return state, struct{}{}, fmt.Errorf("mode is %d, expected at most %d", mode, radio.ModeEnded)
		}
		return ModeState{meta.Index, mode}, struct{}{}, nil
	})
}

// SetMode changes the mode that beacons carry.
func (m *Machine) SetMode(ctx context.Context, idempotencyKey string, mode radio.Mode) error {
	_, err := m.setMode.Submit(ctx, idempotencyKey, mode)
	return err
}
