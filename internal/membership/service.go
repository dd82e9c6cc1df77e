package membership

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/transport"
)

// DescribeMethod is the call that returns a [consensus.Description] of each replica of a node.
const DescribeMethod = "membership.describe"

const (
	overrideMethod = "membership.override"
	backupPath     = "/membership/backup/"
	termHeader     = "Raft-Term"
	indexHeader    = "Raft-Index"

	// describeTimeout is how long a node may take to answer before it counts as unreachable.
	describeTimeout = 1500 * time.Millisecond
)

// override tells a replica to stop waiting for missing voters or, with Rebuild, to become its group's only voter.
type override struct {
	Group         consensus.GroupID
	SkippedVoters []config.Name
	// Rebuild has the highest term and the highest index of the reachable replicas.
	Rebuild *consensus.Position
}

// Serve lets hubs inspect, override and back up the replicas that getGroups returns.
func Serve(endpoint *transport.Endpoint, getGroups func() []*consensus.Group, rebuild Rebuilder) {
	roles := []config.Role{config.RoleHub}
	findGroup := func(id consensus.GroupID) (*consensus.Group, error) {
		groups := getGroups()
		if index := slices.IndexFunc(groups, func(group *consensus.Group) bool { return group.ID() == id }); index >= 0 {
			return groups[index], nil
		}
		return nil, fmt.Errorf("group %d: %w", id, consensus.ErrUnknownGroup)
	}
	transport.HandleCall(endpoint, DescribeMethod, roles, func(context.Context, config.Name, struct{}) (descriptions []consensus.Description, _ error) {
		for _, group := range getGroups() {
			descriptions = append(descriptions, group.Describe())
		}
		return descriptions, nil
	})
	transport.HandleCall(endpoint, overrideMethod, roles, func(_ context.Context, _ config.Name, request override) (struct{}, error) {
		group, err := findGroup(request.Group)
		if err == nil && request.Rebuild != nil {
			err = rebuild(group, *request.Rebuild)
		} else if err == nil {
			group.SkipVoters(request.SkippedVoters)
		}
		return struct{}{}, err
	})
	endpoint.HandleHTTP("GET "+backupPath+"{group}", roles, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, parseErr := strconv.ParseUint(r.PathValue("group"), 10, 32)
		group, err := findGroup(consensus.GroupID(id))
		var backup consensus.Backup
		if err = errors.Join(parseErr, err); err == nil {
			backup, err = group.TakeBackup(r.Context())
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set(termHeader, strconv.FormatUint(backup.Position.Term, 10))
		w.Header().Set(indexHeader, strconv.FormatUint(backup.Position.Index, 10))
		_, _ = w.Write(backup.Data) // The receiver sees a truncated response as an error.
	}))
}

func fetchBackup(ctx context.Context, endpoint *transport.Endpoint, node config.Member, group consensus.GroupID) (consensus.Backup, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(backupPath, group), nil)
	if err != nil {
		return consensus.Backup{}, err
	}
	response, err := endpoint.DoHTTP(node, request)
	if err != nil {
		return consensus.Backup{}, err
	}
	defer response.Body.Close()
	term, termErr := strconv.ParseUint(response.Header.Get(termHeader), 10, 64)
	index, indexErr := strconv.ParseUint(response.Header.Get(indexHeader), 10, 64)
	data, err := io.ReadAll(response.Body)
	return consensus.Backup{Position: consensus.Position{Term: term, Index: index}, Data: data}, errors.Join(termErr, indexErr, err)
}

// replica is one node's description of one group.
type replica struct {
	node config.Member
	consensus.Description
}

// survey is the replicas of the nodes of one role that answered, by group, in the order of the nodes.
type survey struct {
	replicas    map[consensus.GroupID][]replica
	unreachable []config.Name
}

func surveyNodes(ctx context.Context, endpoint *transport.Endpoint, nodes []config.Member) survey {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	answers, errs := make([][]consensus.Description, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			answers[i], errs[i] = transport.Call[[]consensus.Description](ctx, endpoint, node, DescribeMethod, struct{}{})
		})
	}
	calls.Wait()
	result := survey{replicas: map[consensus.GroupID][]replica{}}
	for i, node := range nodes {
		if errs[i] != nil {
			result.unreachable = append(result.unreachable, node.Name)
		}
		for _, description := range answers[i] {
			result.replicas[description.Group] = append(result.replicas[description.Group], replica{node, description})
		}
	}
	return result
}

// findLeader returns the replica of group that leads the highest term.
func (s survey) findLeader(group consensus.GroupID) (leader replica, isFound bool) {
	for _, candidate := range s.replicas[group] {
		if candidate.IsLeader && candidate.Term > leader.Term {
			leader, isFound = candidate, true
		}
	}
	return leader, isFound
}
