package check

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/world"
)

const (
	// readTimeout exceeds the lag limit, so that a slow read is measured instead of abandoned.
	readTimeout = 3 * time.Second
	// finalReadTimeout is how long the cluster may take to answer once the run has drained.
	finalReadTimeout = 60 * time.Second
)

// hubs is the checker's access to the public API.
type hubs struct {
	*client.Client
	world *world.World
}

func connectHubs(w *world.World) (hubs, error) {
	options := client.Options{Token: w.APIToken, CertificatePEM: w.CertificatePEM, Timeout: finalReadTimeout}
	for _, hub := range w.Cluster.Hubs {
		options.URLs = append(options.URLs, hub.APIURL())
	}
	api, err := client.New(options)
	return hubs{api, w}, err
}

func (h hubs) isHealthy(index int) bool {
	return !h.world.GetState().IsFaulty(h.world.Cluster.Hubs[index].Name, h.world.Now())
}

// selectHealthy returns a single-attempt client of the first healthy hub from index on, or of any if none is.
func (h hubs) selectHealthy(index int) *client.Client {
	count := h.GetHubCount()
	for range count {
		if h.isHealthy(index % count) {
			break
		}
		index++
	}
	return h.ForHub(index % count)
}

// repeatEvery calls action, one call at a time, at each interval until ctx ends.
func repeatEvery(ctx context.Context, interval time.Duration, action func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		action()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}
