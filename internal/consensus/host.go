package consensus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/consensus/logstore"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
)

const defaultCompactionSize = 16 << 20

// Host runs a node's replicas. Its methods are safe for concurrent use.
type Host struct {
	env      *platform.Environment
	endpoint *transport.Endpoint
	options  Options
	store    *logstore.Store
	metrics  *metrics
	id       core.NodeID

	// ctx ends when the host stops. workers are the goroutines that Run waits for.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	writeSignal, taskSignal async.Signal
	captures                chan capture
	// storageMutex orders snapshot writes with the addition and removal of groups. It is taken before mutex.
	storageMutex sync.Mutex

	mutex     sync.Mutex
	node      *core.Node
	isRunning bool
	isStopped bool
	groups    map[GroupID]*Group
	peers     map[core.NodeID]*peer
	// learnedMembers are addresses that other peers announced.
	learnedMembers map[config.Name]config.Member
	tasks          []groupTask
}

// Open reads the data directory, creates the state machines and registers the host's services on endpoint.
func Open(env *platform.Environment, endpoint *transport.Endpoint, options Options) (*Host, error) {
	h := &Host{
		env: env, endpoint: endpoint, options: options, id: getNodeID(env.Config.Name),
		writeSignal: async.NewSignal(), taskSignal: async.NewSignal(), captures: make(chan capture, 1),
		groups: map[GroupID]*Group{}, peers: map[core.NodeID]*peer{}, learnedMembers: map[config.Name]config.Member{},
	}
	h.node = core.NewNode(core.Config{
		ID: h.id, Seed: rand.Uint64(), CompactionSize: cmp.Or(options.CompactionSize, defaultCompactionSize), IsCommitDeferred: options.IsCommitDeferred,
		SchedulingDelay: options.SchedulingDelay,
	})
	initial, groupOptions := map[GroupID]core.Membership{}, map[GroupID]GroupOptions{}
	for _, group := range options.Groups {
		membership, err := h.parseMembership(group.Membership)
		if err != nil {
			return nil, fmt.Errorf("group %d: %w", group.ID, err)
		}
		if groupOptions[group.ID] = group; membership.HasMember(h.id) {
			initial[group.ID] = membership
		}
	}
	store, contents, err := logstore.Open(env.FS, initial)
	if err != nil {
		return nil, err
	}
	h.store, h.metrics = store, newMetrics(h)
	for _, damage := range contents.Damage {
		h.metrics.damagedFiles.Inc()
		env.Logger.Error("Raft data is damaged and will be recovered from other nodes", "error", damage)
	}
	for id := range contents.Groups {
		if _, isListed := groupOptions[id]; !isListed {
			groupOptions[id] = GroupOptions{ID: id}
		}
	}
	h.ctx, h.stop = context.WithCancelCause(context.Background())
	for _, id := range slices.Sorted(maps.Keys(groupOptions)) {
		h.startGroup(groupOptions[id], contents.Groups[id])
	}
	roles := []config.Role{env.Config.Name.Role()}
	endpoint.HandleStream(messageService, roles, h.receiveEnvelopes)
	endpoint.HandleStream(snapshotService, roles, h.receiveSnapshot)
	return h, nil
}

// Run replicates until ctx ends, and then returns nil. It fails only if a state machine cannot encode or restore its state.
func (h *Host) Run(ctx context.Context) error {
	h.updateNode(func() {
		h.isRunning = true
		h.workers.Go(h.writeLog)
		h.workers.Go(h.storeCaptures)
		h.workers.Go(h.runTasks)
	})
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for h.ctx.Err() == nil {
		select {
		case <-ticker.C:
			h.updateNode(func() { h.node.Tick(h.env.Clock.Now()) })
		case <-ctx.Done():
			h.stop(nil)
		}
	}
	h.updateNode(func() {
		h.isRunning = false
		for id := range h.groups {
			h.node.RemoveGroup(id)
		}
		h.dispatchOutput()
		h.isStopped = true
	})
	h.workers.Wait()
	for _, task := range h.tasks {
		task.cancelTask()
	}
	h.storageMutex.Lock() // Wait for an incoming snapshot, so that nothing writes after Run.
	defer h.storageMutex.Unlock()
	if err := h.store.Close(); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(h.ctx)
}

// updateNode runs update under the mutex and dispatches the output. It returns false, without running it, once the host has stopped.
func (h *Host) updateNode(update func()) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStopped {
		return false
	}
	update()
	h.dispatchOutput()
	return true
}

func (h *Host) dispatchOutput() {
	output := h.node.TakeOutput()
	if h.isRunning {
		for _, envelope := range output.Envelopes {
			h.enqueueEnvelope(envelope)
		}
		for _, transfer := range output.Transfers {
			h.workers.Go(func() { h.transferSnapshot(transfer) })
		}
		if h.node.HasWrite() {
			h.writeSignal.Notify()
		}
	}
	for _, task := range output.Tasks {
		h.enqueueTask(groupTask{Task: task})
	}
	clear(output.Envelopes)
	clear(output.Tasks)
}

// writeLog commits everything that all groups have appended since the previous sync.
func (h *Host) writeLog() {
	var previousErr error
	for h.writeSignal.Wait(h.ctx) {
		var write core.Write
		hasWrite, startedAt := false, h.env.Clock.Now()
		h.updateNode(func() {
			if hasWrite = h.isRunning && h.node.HasWrite(); hasWrite {
				write = h.node.TakeWrite(startedAt)
			}
		})
		if !hasWrite {
			continue
		}
		err := h.store.Write(write)
		now := h.env.Clock.Now()
		h.updateNode(func() { h.node.FinishWrite(now, err == nil) })
		h.metrics.syncSeconds.Observe((now - startedAt).Seconds())
		if err != nil {
			h.metrics.failedWrites.Inc()
		}
		if err != nil && previousErr == nil {
			h.env.Logger.Error("this node acknowledges nothing until its disk works again", "error", err)
		} else if err == nil && previousErr != nil {
			h.env.Logger.Info("the Raft log is writable again")
		}
		previousErr = err
	}
}

// Propose submits proposals without blocking. Those of one call share a sync, and a packet to each peer.
// Once the host has stopped, it calls their Done itself, with [ErrStopped].
func (h *Host) Propose(proposals ...Proposal) {
	isAccepted := h.updateNode(func() {
		for _, proposal := range proposals {
			h.node.Propose(proposal.Group, proposal.Term, proposal.Data, proposal.Done)
		}
	})
	if !isAccepted {
		for _, proposal := range proposals {
			proposal.Done(nil, ErrStopped)
		}
	}
}

// ReadBarrier returns once the state machine of each group has applied every entry that was committed
// before the call. It works on any replica, and keeps trying through elections until ctx ends.
func (h *Host) ReadBarrier(ctx context.Context, groups ...GroupID) error {
	results := make(chan error, len(groups))
	isCanceled := func() bool { return ctx.Err() != nil }
	done := func(_ any, err error) { results <- err }
	isAccepted := h.updateNode(func() {
		for _, id := range groups {
			h.node.Read(id, isCanceled, done)
		}
	})
	if !isAccepted {
		return ErrStopped
	}
	for range groups {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("wait for a quorum of groups %v: %w", groups, ctx.Err())
		}
	}
	return nil
}
