package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	confirmMethod  = "feed.confirm"
	announceMethod = "feed.announce"

	// promptReplyTime is the longest reply time that shows that neither hub has a slow link.
	promptReplyTime = 20 * time.Millisecond
	// confirmTimeout covers one TCP retransmission to the hub that is last to get a revision.
	confirmTimeout = 250 * time.Millisecond
	// callTimeout limits the calls in flight to a hub that does not answer. A call that outlives its
	// purpose keeps its connection for the next.
	callTimeout = time.Second
)

// agreement makes all hubs start to send a revision at the same frame. If some gateways sent the
// new revision of a frame and others the old, the picture would tear.
//
// A hub first asks the others to confirm that they have the revision, and meanwhile keeps sending
// its previous program. It then chooses an onset and announces it. Every hub uses the earliest.
type agreement struct {
	endpoint *transport.Endpoint
	clock    Clock
	getHubs  func() []config.Member
	// revision is the newest that this hub has, and announced the newest that another is sending.
	revision, announced *control.Value[uint32]
	program             *control.Value[scheduledProgram]

	mutex  sync.Mutex // Guards onsets, and serialises the writers of announced and program.
	onsets onsetTracker
}

func newAgreement(endpoint *transport.Endpoint, clock Clock, getHubs func() []config.Member) *agreement {
	a := &agreement{
		endpoint: endpoint, clock: clock, getHubs: getHubs,
		revision: control.NewValue(uint32(0)), announced: control.NewValue(uint32(0)), program: control.NewValue(scheduledProgram{}),
	}
	transport.HandleCall(endpoint, confirmMethod, []config.Role{config.RoleHub}, a.handleConfirm)
	transport.HandleCall(endpoint, announceMethod, []config.Role{config.RoleHub}, a.handleAnnounce)
	return a
}

func (a *agreement) setProgram(ctx context.Context, program *Program) {
	isRevised := program != nil && program.getNewestRevision() != a.revision.Get()
	var replyTime time.Duration
	if isRevised {
		a.revision.Set(program.getNewestRevision())
	}
	if isRevised && a.program.Get().Program != nil {
		replyTime = a.confirmRevision(ctx, program.getNewestRevision())
	}
	a.mutex.Lock()
	a.onsets.setProgram(program, a.clock.Read(), replyTime)
	chosen := a.onsets.current
	a.program.Set(chosen)
	a.mutex.Unlock()
	if isRevised {
		a.callOtherHubs(ctx, announceMethod, chosen.onset) // A retry would come too late to help.
	}
}

func (a *agreement) addSubscribers(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.onsets.subscriberCount += count
}

// callOtherHubs returns a channel that receives each call's error. Its capacity is the number of calls.
func (a *agreement) callOtherHubs(ctx context.Context, method string, request any) <-chan error {
	hubs := slices.DeleteFunc(slices.Clone(a.getHubs()), func(hub config.Member) bool { return hub.Name == a.endpoint.Name() })
	results := make(chan error, len(hubs))
	for _, hub := range hubs {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			_, err := transport.Call[struct{}](ctx, a.endpoint, hub, method, request)
			results <- err
		}()
	}
	return results
}

// confirmRevision waits until enough hubs have revision, or one has started to send it. It returns
// the time to the first confirmation, which is long if this hub's own link is slow.
func (a *agreement) confirmRevision(ctx context.Context, revision uint32) time.Duration {
	if a.announced.Get() >= revision {
		return 0
	}
	return waitForConfirmations(a.callOtherHubs(ctx, confirmMethod, revision), a.announced, revision)
}

// waitForConfirmations does not wait for the last hub if all others reply promptly: every gateway
// has two feeds, so it gets the revision from one of those.
func waitForConfirmations(results <-chan error, announced control.Watchable[uint32], revision uint32) (firstReplyTime time.Duration) {
	startedAt, timeout := time.Now(), time.After(confirmTimeout)
	for pendingCount, promptCount := cap(results), 0; pendingCount > 0 && promptCount < cap(results)-1; {
		announcedRevision, changed := announced.Watch()
		if announcedRevision >= revision {
			break
		}
		select {
		case err := <-results:
			pendingCount--
			if elapsed := time.Since(startedAt); err == nil {
				firstReplyTime = cmp.Or(firstReplyTime, elapsed)
				if elapsed < promptReplyTime {
					promptCount++
				}
			}
		case <-changed:
		case <-timeout:
			return cmp.Or(firstReplyTime, confirmTimeout/2)
		}
	}
	return firstReplyTime
}

func (a *agreement) handleConfirm(ctx context.Context, _ config.Name, revision uint32) (struct{}, error) {
	for {
		current, changed := a.revision.Watch()
		if current >= revision {
			return struct{}{}, nil
		}
		select {
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		case <-changed:
		}
	}
}

func (a *agreement) handleAnnounce(_ context.Context, _ config.Name, announced onset) (struct{}, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.onsets.addAnnouncement(announced) {
		a.program.Set(a.onsets.current)
	}
	a.announced.Set(a.onsets.announced.Revision)
	return struct{}{}, nil
}
