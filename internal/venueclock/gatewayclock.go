package venueclock

import (
	"time"

	"github.com/serinth-live/serinth/radio"
)

const (
	// probeInterval is also the timeout of a probe. Bands need two probes to
	// confirm a beacon, so it sets how soon they lock.
	probeInterval = 100 * time.Millisecond
	// fastProbeInterval applies to the first fastProbeCount probes of a gateway
	// after it starts or is contradicted, until it is synchronised.
	fastProbeInterval = 20 * time.Millisecond
	fastProbeCount    = 25
	// probingTimeout is how long after a confirming probe beacons offer their time.
	probingTimeout = 5 * probeInterval

	// A smaller gap between a probe and the holdover interval is corrected
	// without interrupting transmission.
	contradictionThreshold = time.Millisecond
	// probeCountJump exceeds the largest advance that a band accepts as
	// confirmation, and is odd so that repeated jumps do not return to a recent count.
	probeCountJump = 4099
)

// probeOutcome is the effect of a reply, as a metric label.
type probeOutcome string

const (
	outcomeAccepted      probeOutcome = "accepted"
	outcomeUnmatched     probeOutcome = "unmatched" // Late, duplicated or replayed.
	outcomeUnusable      probeOutcome = "unusable"  // From an unsynchronised hub or an earlier epoch.
	outcomeContradiction probeOutcome = "contradiction"
)

// gatewayClock is the core of a [Client].
type gatewayClock struct {
	tracker tracker
	pending pendingProbe
	// confirming is the newest probe whose own error was at most MaxError.
	confirming sample
	probeCount uint16
	// isContradicted is true from a contradiction until a probe agrees again.
	isContradicted bool
	// probesSinceReset counts up to fastProbeCount.
	probesSinceReset int
}

// startProbe records a request sent at now and returns the time until the next.
func (g *gatewayClock) startProbe(now radio.LocalTime, nonce uint64) time.Duration {
	g.pending = pendingProbe{nonce: nonce, sentAt: now, isPending: true}
	if g.probesSinceReset < fastProbeCount && !g.read(now).IsSynchronized {
		g.probesSinceReset++
		return fastProbeInterval
	}
	return probeInterval
}

func (g *gatewayClock) handleReply(now radio.LocalTime, packet probePacket) probeOutcome {
	if !g.pending.complete(now, packet.nonce) {
		return outcomeUnmatched
	}
	if epoch := packet.reply.scale.epoch; epoch == 0 || epoch < g.tracker.current.scale.epoch {
		return outcomeUnusable
	}
	probe := newProbeSample(packet.reply, g.pending.sentAt, now)
	g.isContradicted = g.tracker.add(probe) > contradictionThreshold
	if g.isContradicted {
		g.probeCount += probeCountJump
		g.confirming, g.probesSinceReset = sample{}, 0
		return outcomeContradiction
	}
	if probe.getRadius() <= MaxError {
		g.confirming = probe
		g.probeCount++
	}
	return outcomeAccepted
}

func (g *gatewayClock) read(now radio.LocalTime) Reading {
	reading := g.tracker.read(now)
	reading.IsSynchronized = reading.IsSynchronized && !g.isContradicted
	reading.ProbeCount = g.probeCount
	age := now.Sub(g.confirming.at)
	if reading.IsSynchronized && g.confirming.scale.epoch == reading.Epoch && age >= 0 && age <= probingTimeout {
		proven, offset := g.confirming.extrapolate(now, g.tracker.current.scale), g.tracker.current.getMidpoint()
		reading.IsProbing, reading.probeError = true, max(proven.high-offset, offset-proven.low)
	}
	return reading
}
