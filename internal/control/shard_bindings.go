package control

import (
	"context"
	"fmt"
)

// ShardBindings records how far the shards know each band's section. A report counts
// for good under the section that its shard knows when it arrives.
type ShardBindings struct {
	// SyncedIndex is the log index of the last change of bindings that every shard has committed.
	SyncedIndex uint64 `json:"synced_index"`
}

func (m *Machine) registerShardBindings() {
	m.ShardBindings = NewSection(m, "bindings", ShardBindings{})
	m.markBindingsSynced = NewCommand(m.ShardBindings, "mark_synced", func(state ShardBindings, index uint64, _ Meta) (ShardBindings, struct{}, error) {
		return ShardBindings{max(state.SyncedIndex, index)}, struct{}{}, nil
	})
}

// MarkBindingsSynced records that every shard has committed the bindings as of the log index.
func (m *Machine) MarkBindingsSynced(ctx context.Context, index uint64) error {
	_, err := m.markBindingsSynced.Submit(ctx, "", index)
	return err
}

// WaitForShardBindings returns once every shard has committed the bindings as of the log index.
func (m *Machine) WaitForShardBindings(ctx context.Context, index uint64) error {
	for {
		state, changed := m.ShardBindings.Watch()
		if state.SyncedIndex >= index {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the change is stored, but not every shard has it yet: %w", ctx.Err())
		case <-changed:
		}
	}
}
