package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
)

// GroupID identifies a Raft group among the nodes of one role.
type GroupID = core.GroupID

// MaxProposalSize is the largest Data of a [Proposal], in bytes.
const MaxProposalSize = core.MaxProposalSize

// StateMachine is the replicated state of one group. A host calls all its state machines
// and all callbacks from one goroutine, so none of them may wait for the host.
type StateMachine interface {
	// Apply executes the entry at index and returns the proposer's result.
	// It must be deterministic. It may keep data, but must not modify it.
	Apply(index uint64, data []byte) any
	// Snapshot encodes the state. The host owns the returned slice and stores it in the background.
	Snapshot() ([]byte, error)
	// Restore replaces the state with the result of Snapshot. It may keep data.
	Restore(data []byte) error
}

// StatusObserver is optionally implemented by a [StateMachine].
type StatusObserver interface {
	// ObserveStatus is called for each change of [Status], in order with Apply.
	// [Group.GetStatus] already returns the new status.
	ObserveStatus(Status)
}

// Membership lists the replicas of a group.
type Membership struct {
	Voters   []config.Name `json:"voters"`
	Learners []config.Name `json:"learners,omitempty"`
	// Version orders the arguments of [Group.SetTargetMembership]. It is 0 until the first change.
	Version uint64 `json:"membership_version,omitempty"`
}

// GroupOptions describes one group.
type GroupOptions struct {
	ID GroupID
	// Membership is the initial membership, which must be identical on all nodes that bootstrap.
	// At any other time it only names nodes to ask for the current membership.
	// It must list a single voter only for a group that was created with one; that voter is never changed.
	Membership
	// PreferredLeader, if set, takes the leadership whenever it is healthy.
	PreferredLeader config.Name
}

// Options configures a [Host].
type Options struct {
	// Groups are the groups to replicate on this node. Groups found in the data directory are opened too.
	Groups []GroupOptions
	// NewStateMachine returns the initial state of group. It is called from Open and AddGroup.
	NewStateMachine func(group *Group) StateMachine
	// ResolvePeer returns the current address of a node. It may be nil. When it returns false,
	// the host uses the initial membership, or an address that it learned from another peer.
	ResolvePeer func(config.Name) (config.Member, bool)
	// CompactionSize is the number of log bytes after which the host takes snapshots.
	// It grows with the size of the snapshots. Zero selects 16 MiB.
	CompactionSize int
	// IsCommitDeferred lets followers apply an entry up to 40 ms after the leader, which saves a packet for each
	// commit and follower. Read barriers are unaffected. Leave it off where followers act on entries at once.
	IsCommitDeferred bool
	// SchedulingDelay is how long other work may keep a healthy node from its messages. It extends
	// the timeouts for a silent peer, and a leader that is slower than its followers by no more stays.
	SchedulingDelay time.Duration
}

// Status is a replica's view of its group. Its slices must not be modified.
type Status struct {
	Term uint64 `json:"term"`
	// Leader is empty while no leader is known.
	Leader config.Name `json:"leader,omitempty"`
	// IsLeader is true once this node leads and has applied every entry of earlier terms.
	IsLeader bool `json:"is_leader"`
	// IsCaughtUp becomes true, and stays so, once the replica has applied all that was committed before it started.
	IsCaughtUp bool `json:"is_caught_up"`
	Membership
	// MissingVoters are the voters whose answers a starting replica waits for.
	MissingVoters []config.Name `json:"missing_voters,omitempty"`
	// IsBlocked is true while all voters have answered a starting replica, but too few have data to verify its state.
	IsBlocked bool `json:"is_blocked,omitempty"`
}

// Proposal is one entry to append to a group's log.
type Proposal struct {
	Group GroupID
	// Term, unless zero, restricts the proposal to that term.
	Term uint64
	// Data must not be empty. It is borrowed for the duration of the call.
	Data []byte
	// Done is called exactly once, on the goroutine that applies entries,
	// with the result of [StateMachine.Apply] or an error.
	Done func(result any, err error)
}

// Errors of proposals and reads. Only after ErrLeadershipLost, ErrStopped
// or the end of a context can a failed proposal still be applied.
var (
	ErrNotLeader      = errors.New("not the leader")
	ErrLeadershipLost = core.ErrLeadershipLost
	ErrOverloaded     = core.ErrOverloaded
	ErrUnknownGroup   = core.ErrUnknownGroup
	ErrStopped        = core.ErrStopped
)

// NotLeaderError matches [ErrNotLeader] and names the node to try next.
type NotLeaderError struct {
	// Leader is empty while no leader is known.
	Leader config.Name
}

func (e *NotLeaderError) Error() string {
	if e.Leader == "" {
		return fmt.Sprintf("%v: no leader is known", ErrNotLeader)
	}
	return fmt.Sprintf("%v: the leader is %s", ErrNotLeader, e.Leader)
}

// Unwrap returns [ErrNotLeader].
func (e *NotLeaderError) Unwrap() error { return ErrNotLeader }
