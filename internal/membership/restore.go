package membership

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/venueclock"
	"github.com/serinth-live/serinth/radio"
)

// Bands and gateways accept only rising epochs, frames, revisions and events, and the lost cluster may have
// run on since the backup. A restored cluster therefore starts each of them beyond what it can have reached.
const (
	// DefaultEventGap exceeds the events that an operator starts between a backup and a loss.
	DefaultEventGap = 100
	// timeMargin covers wrong wall clocks, and the 220 s by which each new epoch advances venue time.
	timeMargin = 24 * time.Hour
	// controlEntriesPerSecond exceeds the control log's sustained rate.
	controlEntriesPerSecond = 8
)

// RestoreOptions describes the cluster that continues from a backup.
type RestoreOptions struct {
	Authority *config.Authority
	// Cluster must have the backup's shard count.
	Cluster config.Cluster
	// Event is the restored cluster's first event. The backup's events keep their results.
	Event uint32
	Now   time.Time
	// Directory gets the operator's files and one directory for each node.
	Directory string
}

// NewConfiguration returns the node.yaml form of membership's target, in which voters come first.
func NewConfiguration(membership control.Membership) config.Cluster {
	target := membership.GetTarget()
	learners := slices.DeleteFunc(slices.Clone(target.Hubs), func(hub config.Member) bool { return target.IsVoter(hub.Name) })
	return config.Cluster{Hubs: append(target.GetVoters(), learners...), Aggregators: target.Aggregators, VoterCount: len(target.Voters), ShardCount: len(target.Shards)}
}

// Restore writes the directories of a new cluster that has the backup's state. It never replaces a file.
func (b *Backup) Restore(options RestoreOptions) error {
	switch err := options.Cluster.Validate(); {
	case err != nil:
		return err
	case getKeyID(options.Authority.Secrets()) != b.KeyID:
		return errors.New("the backup belongs to a cluster with other keys")
	case options.Cluster.ShardCount != len(b.Shards):
		return fmt.Errorf("shard count is %d, but the backup has %d", options.Cluster.ShardCount, len(b.Shards))
	case options.Event <= b.Event || options.Event > math.MaxUint16:
		return fmt.Errorf("event is %d, expected %d to %d", options.Event, b.Event+1, math.MaxUint16)
	}
	membership, state, err := b.advanceControlState(options)
	if err != nil {
		return err
	}
	if err := options.Authority.WriteOperatorFiles(options.Directory, options.Cluster); err != nil {
		return err
	}
	members := slices.Concat(membership.Hubs, membership.Aggregators)
	for index := range b.GatewayCount {
		members = append(members, config.Member{Name: config.NewName(config.RoleGateway, index)})
	}
	for _, member := range members {
		directory := filepath.Join(options.Directory, member.Name.DirectoryName())
		err := options.Authority.WriteNode(directory, options.Cluster, member, false)
		if fileSystem := platform.DirectoryFS(filepath.Join(directory, config.DataDirectoryName)); err == nil && member.Name.Role() == config.RoleHub {
			err = b.writeHub(fileSystem, membership, state)
		} else if err == nil && member.Name.Role() == config.RoleAggregator {
			err = b.writeAggregator(fileSystem, membership, member.Name)
		}
		if err != nil {
			return fmt.Errorf("restore %s: %w", member.Name, err)
		}
	}
	return nil
}

func (b *Backup) advanceControlState(options RestoreOptions) (control.Membership, consensus.Backup, error) {
	// Gaps grow with the backup's age, so that a second restore of one backup also passes the first.
	age := max(0, options.Now.Sub(b.CreatedAt))
	seconds := uint64(age / time.Second)
	state := consensus.Backup{Position: consensus.Position{
		Term: b.Control.Term + termGap + seconds, Index: b.Control.Index + controlIndexGap + seconds*controlEntriesPerSecond,
	}}
	membership := control.NewInitialMembership(options.Cluster)
	membership.Index = state.Position.Index
	membership.Removed = slices.DeleteFunc(slices.Clone(b.Membership.Removed), func(name config.Name) bool {
		_, isMember := membership.GetMember(name)
		return isMember
	})
	var leaseFrame uint64
	data, err := control.EditSection(b.control, "clock", func(clock *venueclock.State) {
		leaseFrame = uint64(clock.LeaseFrame) + uint64((age+timeMargin)/time.Second)*radio.FrameRate
		clock.LeaseFrame = uint32(leaseFrame)
	})
	if err == nil {
		data, err = control.EditSection(data, "membership", func(section *control.Membership) { *section = membership })
	}
	if err == nil {
		state.Data, err = control.EditSection(data, "event", func(event *control.Event) { event.Index, event.Number = membership.Index, options.Event })
	}
	if err == nil && max(leaseFrame, state.Position.Index) > math.MaxUint32/2 {
		err = fmt.Errorf("the backup is %v old, which would use up over half of the frame numbers or revisions; check this machine's clock", age)
	}
	return membership, state, err
}

func (b *Backup) writeHub(fileSystem platform.FS, membership control.Membership, state consensus.Backup) error {
	for i, hash := range b.Blobs {
		if err := control.WriteBlob(fileSystem, hash, b.blobs[i]); err != nil {
			return err
		}
	}
	groups := map[consensus.GroupID]consensus.RestoredGroup{ControlGroup: {Backup: state, Membership: GetControlReplicas(membership)}}
	return consensus.WriteRestoredGroups(fileSystem, groups)
}

func (b *Backup) writeAggregator(fileSystem platform.FS, membership control.Membership, name config.Name) error {
	groups := map[consensus.GroupID]consensus.RestoredGroup{}
	for shard, replicas := range membership.Shards {
		if slices.Contains(replicas, name) {
			position := consensus.Position{Term: b.Shards[shard].Term + termGap, Index: b.Shards[shard].Index + shardIndexGap}
			groups[consensus.GroupID(shard)] = consensus.RestoredGroup{
				Backup: consensus.Backup{Position: position, Data: b.shards[shard]}, Membership: consensus.Membership{Voters: replicas},
			}
		}
	}
	return consensus.WriteRestoredGroups(fileSystem, groups)
}
