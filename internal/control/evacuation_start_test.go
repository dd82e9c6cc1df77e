package control_test

import (
	"context"
	"testing"
	"time"
)

// No view stream runs here, so hub/0 hears nothing unless it asks, like a hub that has just resumed.
func TestDelayedStartDoesNotUndoItsRelease(t *testing.T) {
	for name, ids := range map[string][]string{"last evacuation": {"a"}, "earlier evacuation": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			_, _, hubs := startHubs(t)
			paused, active := hubs[0].machine, hubs[1].machine
			paused.SetEvacuationQueryTimeout(time.Minute)
			for _, id := range ids {
				active.StartEvacuation(t.Context(), id)
				if _, err := active.Evacuation.Release(id); err != nil {
					t.Fatal(err)
				}
			}
			abandonedCtx, cancel := context.WithCancel(t.Context())
			cancel()
			if state := paused.StartEvacuation(abandonedCtx, "a"); state != active.Evacuation.Get() {
				t.Errorf("delayed start gave %+v, expected the release %+v", state, active.Evacuation.Get())
			}
			if state := paused.StartEvacuation(t.Context(), "new"); !state.IsOn || state.Version <= active.Evacuation.Get().Version {
				t.Errorf("new start gave %+v, expected it to prevail over %+v", state, active.Evacuation.Get())
			}
		})
	}
}

func TestStartNeedsNoReplyFromOtherHubs(t *testing.T) {
	_, _, hubs := startHubs(t)
	hubs[1].stopEndpoint()
	hubs[2].stopEndpoint()
	if state := hubs[0].machine.StartEvacuation(t.Context(), "a"); !state.IsOn {
		t.Errorf("start gave %+v, expected the evacuation to be on", state)
	}
}
