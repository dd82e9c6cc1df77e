package control

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/serinth-live/serinth/radio"
)

// MaxCommandSize is the largest encoded command. Larger data belongs in [Blobs].
const MaxCommandSize = 1 << 20

// Meta describes the log entry that carries a command.
type Meta struct {
	Index uint64
	// ReceivedAt is the venue time at which the leader received the command. It need not rise with Index.
	ReceivedAt radio.VenueTime
	// Epoch is the clock epoch of ReceivedAt, or 0 if the leader's clock was not synchronised.
	Epoch uint32
	// IssuedAt is the venue time at which the submitting hub got the command, before any wait for a leader, or that of [WithIssueTime].
	// It equals ReceivedAt if that hub's clock was not synchronised.
	IssuedAt radio.VenueTime
}

type issueTimeKey struct{}

// WithIssueTime sets [Meta.IssuedAt] for the commands submitted with the returned context, which have been queued or retried since issuedAt.
func WithIssueTime(ctx context.Context, issuedAt radio.VenueTime) context.Context {
	return context.WithValue(ctx, issueTimeKey{}, issuedAt)
}

func (m *Machine) getIssueTime(ctx context.Context) radio.VenueTime {
	if issuedAt, isSet := ctx.Value(issueTimeKey{}).(radio.VenueTime); isSet {
		return issuedAt
	}
	now, _ := m.readClock.Get()()
	return now
}

// Command is a registered kind of state change, with argument C and result R.
type Command[C, R any] struct {
	machine *Machine
	kind    string
}

// NewCommand registers a command on s. Every hub calls apply with the same arguments, in log order.
// It may read other sections. If it returns an error, the state is unchanged and Submit returns a [RejectionError].
func NewCommand[S, C, R any](s *Section[S], kind string, apply func(S, C, Meta) (S, R, error)) *Command[C, R] {
	kind = s.name + "/" + kind
	s.machine.mutex.Lock()
	defer s.machine.mutex.Unlock()
	if s.machine.commands[kind] != nil {
		panic(fmt.Sprintf("control: command %q is registered twice", kind))
	}
	s.machine.commands[kind] = func(data json.RawMessage, meta Meta) (json.RawMessage, error) {
		var argument C
		if err := json.Unmarshal(data, &argument); err != nil {
			return nil, fmt.Errorf("decode command %s: %w", kind, err)
		}
		state, result, err := apply(s.Get(), argument, meta)
		if err != nil {
			return nil, err
		}
		encodedResult, err := json.Marshal(result)
		if err != nil {
			return nil, fmt.Errorf("encode result of %s: %w", kind, err)
		}
		s.value.Set(state)
		return encodedResult, nil
	}
	return &Command[C, R]{s.machine, kind}
}

// Submit commits the command through the leader and returns its result once this hub has applied it.
// It retries until ctx ends; in that case the command may still be applied later.
// A repeated idempotencyKey returns the first outcome. An empty one is replaced with a random key.
func (c *Command[C, R]) Submit(ctx context.Context, idempotencyKey string, command C) (R, error) {
	var result R
	argument, err := json.Marshal(command)
	if err != nil {
		return result, fmt.Errorf("encode command %s: %w", c.kind, err)
	}
	if len(argument) > MaxCommandSize {
		return result, Reject(fmt.Errorf("command %s has %d bytes, limit %d", c.kind, len(argument), MaxCommandSize))
	}
	proposal := entry{Kind: c.kind, Argument: argument, IsInternal: idempotencyKey == "", IssuedAt: c.machine.getIssueTime(ctx)}
	if proposal.IsInternal {
		idempotencyKey = rand.Text()
	}
	proposal.Key = newDigest([]byte(idempotencyKey))
	outcome, err := c.machine.submit(ctx, proposal)
	switch {
	case err != nil:
		return result, fmt.Errorf("submit %s: %w", c.kind, err)
	case outcome.Fingerprint != proposal.getFingerprint():
		return result, Reject(ErrKeyReused)
	case outcome.Rejection != nil:
		return result, outcome.Rejection
	}
	err = json.Unmarshal(outcome.Result, &result)
	return result, err
}

// FindResult returns the result of the command with idempotencyKey, whatever its argument was, if this hub
// has applied it without a rejection. The caller must use that key for no other kind of command.
func (c *Command[C, R]) FindResult(idempotencyKey string) (result R, isFound bool) {
	recorded, _ := c.machine.findOutcome(entry{Key: newDigest([]byte(idempotencyKey))})
	isFound = recorded != nil && recorded.Rejection == nil && json.Unmarshal(recorded.Result, &result) == nil
	return result, isFound
}

// entry is the content of one log entry.
type entry struct {
	FormatVersion int             `json:"format_version"`
	Kind          string          `json:"kind"`
	Key           digest          `json:"key"`
	IsInternal    bool            `json:"is_internal,omitempty"`
	ReceivedAt    radio.VenueTime `json:"received_at"`
	Epoch         uint32          `json:"epoch"`
	IssuedAt      radio.VenueTime `json:"issued_at,omitempty"`
	Argument      json.RawMessage `json:"argument"`
}

func (e entry) getFingerprint() digest {
	return newDigest(append([]byte(e.Kind+"\x00"), e.Argument...))
}

// digest is the first 128 bits of a SHA-256 hash, in hexadecimal.
type digest string

func newDigest(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(fmt.Sprintf("%x", sum[:16]))
}
