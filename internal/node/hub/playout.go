package hub

import (
	"context"

	"github.com/serinth-live/serinth/internal/downlink/playout"
	"github.com/serinth-live/serinth/radio"
)

func init() { registerService(addPlayoutService) }

// addPlayoutService adds the transmit plan and the feeds to the gateways.
func addPlayoutService(n *node) error {
	service := playout.NewService(n.env, n.endpoint, n.machine, n.playback, &n.renderers, n.clock)
	n.addWorker("playout", service.Run)
	n.addWorker("address broadcast", func(ctx context.Context) error { return n.broadcastPendingAddresses(ctx, service) })
	n.addStatus("plan", func() (any, []string) { return service.Plan.Get(), service.GetProblems() })
	return nil
}

func (n *node) broadcastPendingAddresses(ctx context.Context, service *playout.Service) error {
	for {
		pending, changed := n.tracker.Pending.Watch()
		service.SetPendingAddresses(func(yield func(radio.Assignment, int32) bool) {
			for _, binding := range pending {
				if !yield(binding.Assignment, binding.Seat) {
					return
				}
			}
		})
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}
