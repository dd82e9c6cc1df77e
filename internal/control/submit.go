package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

const (
	proposeMethod = "control.propose"
	// reproposeDelay is the time from the failure of an attempt to the next one, if the leader is unchanged.
	reproposeDelay = 50 * time.Millisecond
	// deferralDelay is the same after the leader has applied the entry, which was then deferred or has yet to reach this hub.
	deferralDelay = 200 * time.Millisecond
	// proposalTimeout ends an attempt at a leader that is silent but has not been replaced.
	proposalTimeout = time.Second
)

var errNoLeader = errors.New("the control log has no known leader")

// deferral is the reason for which the entry with key was not decided.
type deferral struct {
	key digest
	err error
}

// submit proposes e until its outcome appears in this hub's own state. It never waits for one
// attempt: a paused leader answers nothing, so a change of leader starts the next attempt at once.
func (m *Machine) submit(ctx context.Context, e entry) (*outcome, error) {
	e.FormatVersion = formatVersion
	var attemptResult chan error
	var retry <-chan time.Time
	cause, isDue := errNoLeader, true
	leader, leaderChanged := m.leader.Watch()
	for {
		applied := m.appliedIndex.Changed()
		recorded, deferralErr := m.findOutcome(e)
		if recorded != nil {
			return recorded, nil
		}
		if isDue && leader != "" && ctx.Err() == nil {
			if errors.Is(cause, errNoLeader) {
				cause = fmt.Errorf("leader %s has not committed the command", leader)
			}
			attemptResult, retry = make(chan error, 1), nil
			go m.sendProposal(ctx, leader, e, attemptResult)
		}
		cause, isDue = cmp.Or(deferralErr, cause), false
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), cause)
		case <-applied:
		case err := <-attemptResult:
			if cause, retry = cmp.Or(err, cause), time.After(reproposeDelay); err == nil {
				retry = time.After(deferralDelay)
			}
		case <-retry:
			isDue = true
		case <-leaderChanged:
			leader, leaderChanged = m.leader.Watch()
			isDue = true
		}
	}
}

func (m *Machine) findOutcome(e entry) (*outcome, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if recorded := m.getOutcomeTable(e).byKey[e.Key]; recorded != nil || m.lastDeferral.key != e.Key {
		return recorded, nil
	}
	return nil, m.lastDeferral.err
}

// sendProposal outlives its command: cancelling a call closes its connection, and the next would need a TLS handshake.
func (m *Machine) sendProposal(ctx context.Context, leader config.Name, e entry, result chan<- error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proposalTimeout)
	defer cancel()
	var err error
	if leader == m.env.Config.Name {
		_, err = m.handleProposal(ctx, leader, e)
	} else if member, isKnown := m.GetView().GetMember(leader); isKnown {
		_, err = transport.Call[struct{}](ctx, m.endpoint, member, proposeMethod, e)
	} else {
		err = fmt.Errorf("address of leader %s is unknown", leader)
	}
	result <- err
}

// handleProposal runs on the leader. It stamps e with the venue time and appends it to the log.
func (m *Machine) handleProposal(ctx context.Context, _ config.Name, e entry) (struct{}, error) {
	if recorded, _ := m.findOutcome(e); recorded != nil {
		return struct{}{}, nil
	}
	if err := m.checkEntry(e); err != nil {
		return struct{}{}, err
	}
	e.ReceivedAt, e.Epoch = m.readClock.Get()()
	data, err := json.Marshal(e)
	if err == nil {
		_, err = m.log.Get().Propose(ctx, data)
	}
	return struct{}{}, err
}
