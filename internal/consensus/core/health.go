package core

import (
	"slices"
	"time"
)

const (
	// maxDelay is the delay of a node whose writes fail, and the most that a delay extends a timeout by.
	maxDelay = 2 * time.Second
	// slowMargin is above the scheduling and sync noise of a healthy machine, and well below the lag budget.
	slowMargin = 30 * time.Millisecond
	// closeRoundTrip is the longest round trip of a healthy link.
	closeRoundTrip = slowMargin / 2
	// maxEchoInterval is the longest time between echoes on a healthy link, where the two ends' pings drift past each other.
	maxEchoInterval = 2 * heartbeatTicks * TickInterval
	// roundTripSmoothing is the time constant, in ticks, of a peer's mean round trip.
	roundTripSmoothing = 6
	// writeMemoryTicks is how long the duration of a write describes an idle disk.
	writeMemoryTicks = 250
	// pingMemoryTicks is how long a ping describes its sender.
	pingMemoryTicks = quorumTicks
)

// Ping measures the round trip between two voters and carries the sender's delay.
type Ping struct {
	SentAt time.Duration
	// Echo, unless zero, is the SentAt of the last ping received, plus the time for which the sender has held it.
	Echo time.Duration
	// Delay is the longer of the sender's sync time and its shortest round trip.
	Delay time.Duration
}

// recentMinimum is the least of the last three samples, so that one outlier changes nothing.
type recentMinimum [3]time.Duration

func (m *recentMinimum) addSample(sample time.Duration) { *m = recentMinimum{sample, m[0], m[1]} }

func (m *recentMinimum) getMinimum() time.Duration { return slices.Min(m[:]) }

type peerHealth struct {
	ping       Ping
	isEchoDue  bool
	receivedAt time.Duration
	heardAt    int
	// lastRoundTrip was measured at echoedAt. roundTrip is its moving mean, including the time for which
	// echoes were overdue: a lossy link has some short round trips, but stalls at each retransmission.
	echoedAt, lastRoundTrip, roundTrip time.Duration
}

// health estimates how long a commit would take with this node, or a peer, as the leader.
// Heartbeats cannot show that: they arrive regularly over a slow link and never touch the disk.
type health struct {
	peers       map[NodeID]*peerHealth
	writeTimes  recentMinimum
	lastWriteAt int
	// roundTrip is the shortest among the peers. delay is this node's Ping.Delay.
	roundTrip, delay     time.Duration
	droppedResponseCount uint64
}

func (h *health) recordWrite(tick int, duration time.Duration, isSynced bool) {
	if h.lastWriteAt = tick; isSynced {
		h.writeTimes.addSample(duration)
	} else {
		h.writeTimes = recentMinimum{maxDelay, maxDelay, maxDelay}
	}
}

func (n *Node) updateHealth(now time.Duration) {
	h := &n.health
	if n.tick-h.lastWriteAt > writeMemoryTicks && !n.disk.isWriting {
		h.writeTimes = recentMinimum{}
	}
	writeTime := h.writeTimes.getMinimum()
	if n.disk.isWriting {
		writeTime = max(writeTime, now-n.disk.startedAt)
	}
	roundTrip, isMeasured := maxDelay, false
	for _, peer := range h.peers {
		sample := min(peer.lastRoundTrip+max(0, now-peer.echoedAt-maxEchoInterval), maxDelay)
		peer.roundTrip += (sample - peer.roundTrip) / roundTripSmoothing
		if n.tick-peer.heardAt <= pingMemoryTicks {
			roundTrip, isMeasured = min(roundTrip, peer.roundTrip), true
		}
	}
	if h.roundTrip = 0; isMeasured {
		h.roundTrip = roundTrip
	}
	h.delay = max(writeTime, h.roundTrip)
	if n.tick%heartbeatTicks == 0 {
		n.sendPings(now)
	}
}

func (n *Node) sendPings(now time.Duration) {
	var voters []NodeID
	for _, r := range n.replicas {
		if r.log.membership.HasVoter(n.config.ID) {
			voters = append(voters, r.log.membership.Voters...)
		}
	}
	for _, id := range mergeNodes(voters) {
		if id == n.config.ID {
			continue
		}
		ping := &Ping{SentAt: now, Delay: n.health.delay}
		if peer := n.health.peers[id]; peer != nil && peer.isEchoDue {
			ping.Echo, peer.isEchoDue = peer.ping.SentAt+now-peer.receivedAt, false
		}
		n.sendEnvelope(Envelope{Peer: id, Ping: ping})
	}
}

func (n *Node) receivePing(now time.Duration, id NodeID, ping *Ping) {
	peer := n.health.peers[id]
	if peer == nil {
		peer = &peerHealth{echoedAt: now}
		n.health.peers[id] = peer
	}
	peer.ping, peer.isEchoDue, peer.receivedAt, peer.heardAt = *ping, true, now, n.tick
	if ping.Echo != 0 {
		peer.echoedAt, peer.lastRoundTrip = now, max(0, now-ping.Echo)
	}
}

// getPeerDelay returns the delay that id last reported, if that was recently.
func (n *Node) getPeerDelay(id NodeID) (time.Duration, bool) {
	if peer := n.health.peers[id]; peer != nil && n.tick-peer.heardAt <= pingMemoryTicks {
		return peer.ping.Delay, true
	}
	return 0, false
}

// isSlowerThan compares delays, so that a cluster that is slow throughout keeps its leaders.
func (n *Node) isSlowerThan(id NodeID) bool {
	delay, isKnown := n.getPeerDelay(id)
	return isKnown && n.health.delay > 2*delay+slowMargin+n.config.SchedulingDelay
}

// isSlowerThanQuorum reports whether the group could commit much faster without this node.
// If it could not, a handover would only add an election. A voter that has not answered in this
// term does not count: the last ping of a leader that has just failed still shows a short delay.
func (r *replica) isSlowerThanQuorum() bool {
	return r.log.membership.hasQuorum(func(id NodeID) bool {
		_, isHeard := r.election.heardAt[id]
		return isHeard && r.node.isSlowerThan(id)
	})
}

// Measurements are a node's gauges and counters.
type Measurements struct {
	// Delay is the longer of the node's sync time and its shortest round trip to a voter.
	Delay time.Duration
	// DroppedResponseCount counts the responses dropped because too many were waiting for the disk.
	DroppedResponseCount uint64
}

// GetMeasurements returns the values as of the last tick.
func (n *Node) GetMeasurements() Measurements {
	return Measurements{Delay: n.health.delay, DroppedResponseCount: n.health.droppedResponseCount}
}
