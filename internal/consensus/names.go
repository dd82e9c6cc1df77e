package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus/core"
)

// getNodeID returns zero for the empty name.
func getNodeID(name config.Name) core.NodeID { return core.NodeID(name.Index() + 1) }

func getNodeIDs(names []config.Name) (ids []core.NodeID) {
	for _, name := range names {
		ids = append(ids, getNodeID(name))
	}
	slices.Sort(ids)
	return ids
}

func (h *Host) getName(id core.NodeID) config.Name {
	if id == 0 {
		return ""
	}
	return config.NewName(h.env.Config.Name.Role(), int(id-1))
}

func (h *Host) getNames(ids []core.NodeID) (names []config.Name) {
	for _, id := range ids {
		names = append(names, h.getName(id))
	}
	return names
}

func (h *Host) checkName(name config.Name) error {
	if name == "" || h.getName(getNodeID(name)) != name {
		return fmt.Errorf("%q is not the name of a %s", name, h.env.Config.Name.Role())
	}
	return nil
}

func (h *Host) parseMembership(membership Membership) (core.Membership, error) {
	for _, name := range slices.Concat(membership.Voters, membership.Learners) {
		if err := h.checkName(name); err != nil {
			return core.Membership{}, err
		}
	}
	parsed := core.Membership{Voters: getNodeIDs(membership.Voters), Learners: getNodeIDs(membership.Learners), Version: membership.Version}
	if parsed.Validate() != nil {
		return core.Membership{}, fmt.Errorf("membership has voters %v and learners %v, expected distinct nodes and at least one voter",
			membership.Voters, membership.Learners)
	}
	return parsed, nil
}

// translateError replaces the node ID in an error of package core with a name.
func (h *Host) translateError(err error) error {
	if notLeader, isNotLeader := errors.AsType[core.NotLeaderError](err); isNotLeader {
		return &NotLeaderError{Leader: h.getName(notLeader.Leader)}
	}
	return err
}

// resolveMember returns the address of name. It must be called without the mutex, because ResolvePeer may take the caller's locks.
func (h *Host) resolveMember(name config.Name) (config.Member, bool) {
	if h.options.ResolvePeer != nil {
		if member, isKnown := h.options.ResolvePeer(name); isKnown {
			return member, true
		}
	}
	for _, member := range slices.Concat(h.env.Config.Cluster.Hubs, h.env.Config.Cluster.Aggregators) {
		if member.Name == name {
			return member, true
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	member, isKnown := h.learnedMembers[name]
	return member, isKnown
}
