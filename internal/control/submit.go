package control

import (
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
	// reproposeInterval is how long a proposal to an unchanged leader may stay without an outcome.
	// A second copy costs one log entry, so the interval need only exceed an ordinary commit.
	reproposeInterval = 200 * time.Millisecond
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.FormatVersion = formatVersion
	ticker := time.NewTicker(reproposeInterval)
	defer ticker.Stop()
	attemptErrors := make(chan error, 1)
	cause, isDue := errNoLeader, true
	leader, leaderChanged := m.leader.Watch()
	for {
		applied := m.appliedIndex.Changed()
		recorded, deferralErr := m.findOutcome(e)
		if recorded != nil {
			return recorded, nil
		} else if deferralErr != nil {
			cause = deferralErr
		}
		if isDue && leader != "" {
			if errors.Is(cause, errNoLeader) {
				cause = fmt.Errorf("leader %s has not committed the command", leader)
			}
			go m.sendProposal(ctx, leader, e, attemptErrors)
			ticker.Reset(reproposeInterval)
		}
		isDue = false
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), cause)
		case <-applied:
		case cause = <-attemptErrors:
		case <-ticker.C:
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

func (m *Machine) sendProposal(ctx context.Context, leader config.Name, e entry, attemptErrors chan<- error) {
	var err error
	if leader == m.env.Config.Name {
		_, err = m.handleProposal(ctx, leader, e)
	} else if member, isKnown := m.GetView().GetMember(leader); isKnown {
		_, err = transport.Call[struct{}](ctx, m.endpoint, member, proposeMethod, e)
	} else {
		err = fmt.Errorf("address of leader %s is unknown", leader)
	}
	if err != nil && ctx.Err() == nil {
		select {
		case attemptErrors <- err:
		default: // One pending error is enough to explain a timeout.
		}
	}
}

// handleProposal runs on the leader. It stamps e with the venue time and appends it to the log.
func (m *Machine) handleProposal(ctx context.Context, _ config.Name, e entry) (struct{}, error) {
	if err := m.checkEntry(e); err != nil {
		return struct{}{}, err
	}
	if recorded, _ := m.findOutcome(e); recorded != nil {
		return struct{}{}, nil
	}
	e.ReceivedAt, e.Epoch = m.readClock()
	data, err := json.Marshal(e)
	if err == nil {
		_, err = m.log.Propose(ctx, data)
	}
	return struct{}{}, err
}
