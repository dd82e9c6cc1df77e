package core_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/consensus/core"
	"github.com/serinth-live/serinth/internal/consensus/logstore"
	"github.com/serinth-live/serinth/internal/consensus/logstore/memoryfs"
)

// simulatedNode is a machine, which outlives its processes.
type simulatedNode struct {
	*simulation
	id      core.NodeID
	process *process
	disk    *memoryfs.FS
	backups []*memoryfs.FS
	// hasLostData is set from the loss of the disk until the node has caught up.
	hasLostData               bool
	syncTime, schedulingDelay time.Duration
	pausedUntil, fullUntil    time.Duration
}

// process is one start of a node. It is the simulation's counterpart of the host.
type process struct {
	node     *simulatedNode
	core     *core.Node
	store    *logstore.Store
	machines []machine
	// write is the write in progress.
	write *core.Write
}

func (n *simulatedNode) startProcess() {
	if n.process != nil {
		return
	}
	n.disk.FailAfter(-1)
	store, contents, err := logstore.Open(n.disk, nil)
	if err != nil || len(contents.Damage) > 0 && !n.hasLostData {
		panic(fmt.Sprintf("open store of node %d: error %v, damage %v", n.id, err, contents.Damage))
	}
	p := &process{node: n, store: store, core: core.NewNode(core.Config{
		ID: n.id, Seed: n.random.Uint64(), CompactionSize: n.compactionSize, IsCommitDeferred: n.isCommitDeferred, SchedulingDelay: n.schedulingDelay,
	})}
	n.process = p
	n.counts["starts"]++
	for _, group := range n.groups {
		history := n.history[group.ID]
		p.machines = append(p.machines, machine{countAtStart: history.getCount()})
		group.Contacts = slices.Concat(group.Contacts, history.initial.Voters)
		p.core.AddGroup(group, contents.Groups[group.ID])
	}
	p.scheduleCall(n.drawDuration(core.TickInterval), p.runTick)
}

func (p *process) runTick() {
	p.core.Tick(p.node.now)
	p.scheduleCall(core.TickInterval, p.runTick)
}

// stopProcess interrupts the write in progress at a random operation.
func (n *simulatedNode) stopProcess(isPowerLoss bool) {
	if p := n.process; p != nil && p.write != nil {
		n.disk.FailAfter(n.random.IntN(6))
		_ = p.store.Write(*p.write) // Either outcome is possible.
	}
	if isPowerLoss {
		n.disk = n.disk.CopyAfterPowerLoss(n.random)
	} else {
		for _, peer := range n.nodes[1:] {
			n.sendPacket(n.id, peer.id, func(p *process) { p.core.ReportDisconnected(n.id) })
		}
	}
	n.process, n.pausedUntil = nil, 0
}

func (p *process) scheduleCall(delay time.Duration, call func()) {
	p.node.schedule(delay, func() { p.runCall(call) })
}

// runCall runs call when the process is not paused, unless it has stopped, and then handles the output.
func (p *process) runCall(call func()) {
	n := p.node
	if n.process != p {
		return
	} else if n.now < n.pausedUntil {
		p.scheduleCall(n.pausedUntil-n.now, call)
		return
	}
	call()
	output := p.core.TakeOutput()
	envelopes, transfers, tasks := slices.Clone(output.Envelopes), slices.Clone(output.Transfers), slices.Clone(output.Tasks)
	n.sendEnvelopes(n.id, envelopes)
	for _, transfer := range transfers {
		p.scheduleCall(n.drawDuration(5*time.Millisecond), func() { p.sendSnapshot(transfer) })
	}
	for _, task := range tasks {
		p.runTask(task)
	}
	if p.core.HasWrite() {
		p.write = new(p.core.TakeWrite(n.now))
		p.scheduleDiskCall(func() {
			err := p.store.Write(*p.write)
			p.write = nil
			p.core.FinishWrite(n.now, err == nil)
		})
	}
	for _, envelope := range envelopes {
		if n.onSent != nil && n.process == p {
			n.onSent(n, envelope)
		}
	}
}

// scheduleDiskCall runs call after the time of a sync. While the disk is full, it fails at a random operation.
func (p *process) scheduleDiskCall(call func()) {
	n := p.node
	p.scheduleCall(n.syncTime+n.drawDuration(n.syncTime/4), func() {
		if n.disk.FailAfter(-1); n.now < n.fullUntil {
			n.disk.FailAfter(drawValue(n.simulation, 0, 0, 1, 2, 3, 4))
		}
		call()
	})
}

func (p *process) runTask(task core.Task) {
	m, history := &p.machines[task.Group], p.node.history[task.Group]
	var result any
	switch {
	case task.Data != nil:
		result = binary.LittleEndian.Uint64(task.Data)
		history.applyEntry(m, task.Index, result.(uint64))
	case task.Restore != nil:
		m.count, m.hash = binary.LittleEndian.Uint64(task.Restore.Data), binary.LittleEndian.Uint64(task.Restore.Data[8:])
		history.checkMachine(m)
	case task.Capture != nil:
		data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.count), m.hash)
		p.scheduleDiskCall(func() {
			err := p.store.SaveSnapshot(task.Group, core.Snapshot{SnapshotHeader: *task.Capture, Data: data})
			p.core.FinishSnapshot(task.Group, *task.Capture, len(data), err == nil)
		})
	case task.Status != nil:
		m.status = *task.Status
		history.checkStatus(p, m)
	}
	if task.Done != nil {
		task.Done(result, task.Err)
	}
}

func (p *process) sendSnapshot(transfer core.SnapshotTransfer) {
	n := p.node
	snapshot, _, err := p.store.LoadSnapshot(transfer.Group)
	if err != nil || snapshot.Position.Index > transfer.MaxIndex {
		p.core.FinishTransfer(transfer, core.TransferUnavailable)
		return
	}
	result := core.TransferFailed
	n.sendPacket(n.id, transfer.Peer, func(receiver *process) {
		receiver.scheduleDiskCall(func() {
			if receiver.store.SaveSnapshot(transfer.Group, snapshot) == nil {
				result = core.TransferDelivered
				n.counts["snapshots received"]++
				receiver.core.ReceiveSnapshot(n.id, transfer.Group, transfer.Term, snapshot)
			}
		})
	})
	p.scheduleCall(200*time.Millisecond, func() { p.core.FinishTransfer(transfer, result) })
}

// proposeValue calls onCommitted, which may be nil, if the proposal succeeds.
func (n *simulatedNode) proposeValue(group core.GroupID, onCommitted func()) {
	p, value := n.process, n.random.Uint64()
	if p == nil {
		return
	}
	p.runCall(func() {
		p.core.Propose(group, 0, binary.LittleEndian.AppendUint64(nil, value), func(result any, err error) {
			if err != nil {
				return
			} else if result != value {
				panic(fmt.Sprintf("proposal %d got the result of %v", value, result))
			}
			if n.counts["commits"]++; onCommitted != nil {
				onCommitted()
			}
		})
	})
}

// readState checks that a read sees every entry that any node had applied when it began.
func (n *simulatedNode) readState(group core.GroupID, onRead func()) {
	p, expectedCount, deadline := n.process, n.history[group].getCount(), n.now+time.Second
	if p == nil {
		return
	}
	p.runCall(func() {
		p.core.Read(group, func() bool { return n.now > deadline }, func(_ any, err error) {
			if count := p.machines[group].count; err != nil || count < expectedCount {
				panic(fmt.Sprintf("stale read on node %d: %d entries, expected at least %d; error %v", n.id, count, expectedCount, err))
			}
			if n.counts["reads"]++; onRead != nil {
				onRead()
			}
		})
	})
}
