package forward

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
)

// relayInterval is how often the need for a relay is reviewed. A need must last that long, which a failover does not.
const relayInterval = 500 * time.Millisecond

// maintainRelay reaches target through another aggregator while the direct link is down and one of its shards
// has no route, as when only some paths of the network have failed. The next direct connection replaces the relay.
func (f *Forwarder) maintainRelay(ctx context.Context, target config.Name) {
	for wasNeeded := false; ; {
		// Reviews of all targets coincide, so that they share one wakeup.
		if async.Sleep(ctx, relayInterval-f.getElapsed()%relayInterval) != nil {
			return
		}
		relay, isNeeded := f.chooseRelay(target)
		if isNeeded && wasNeeded {
			err := f.runRelay(ctx, relay, target)
			f.env.Logger.Debug("relayed stream is down", "peer", target, "relay", relay.Name, "error", err)
			isNeeded = false
		}
		wasNeeded = isNeeded
	}
}

// chooseRelay returns a random connected aggregator, if target needs a relay.
func (f *Forwarder) chooseRelay(target config.Name) (relay config.Member, isNeeded bool) {
	view := f.views.GetView()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.router.links[target.Index()] != nil {
		return relay, false
	}
	for shard, replicas := range view.Shards {
		isNeeded = isNeeded || f.router.shards[shard].leader == nil && slices.Contains(replicas, target)
	}
	candidates := slices.DeleteFunc(slices.Clone(view.Aggregators), func(member config.Member) bool { return f.router.links[member.Name.Index()] == nil })
	if !isNeeded || len(candidates) == 0 {
		return relay, false
	}
	return candidates[rand.IntN(len(candidates))], true
}

func (f *Forwarder) runRelay(ctx context.Context, relay config.Member, target config.Name) error {
	conn, err := f.endpoint.Dial(ctx, relay, ingest.RelayService)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.Send(ingest.KindRelayName, []byte(target)); err != nil {
		return err
	}
	return f.runConnection(ctx, conn, target)
}
