package hub

import "github.com/serinth-live/serinth/internal/downlink/playout"

func init() { registerService(addPlayoutService) }

// addPlayoutService adds the transmit plan and the feeds to the gateways.
func addPlayoutService(n *node) error {
	service := playout.NewService(n.env, n.endpoint, n.machine, n.playback, &n.renderers, n.clock)
	n.addWorker("playout", service.Run)
	n.addStatus("plan", func() (any, []string) { return service.Plan.Get(), service.GetProblems() })
	return nil
}
