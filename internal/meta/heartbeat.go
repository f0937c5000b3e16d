package meta

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	heartbeatWait = 200 * time.Millisecond
	failureDelay  = time.Second
	// heartbeatTimeout limits the age of the report that a retry carries.
	heartbeatTimeout = 3 * time.Second
)

// runHeartbeats registers the node, reports the groups that it leads, and moves
// them to the nodes that the cluster map names.
func (n *Node) runHeartbeats(ctx context.Context) {
	n.registeredNodeID = readRegisteredNodeID(n.options)
	for ctx.Err() == nil {
		err := errors.Join(n.sendHeartbeat(ctx), n.createSplitTarget(ctx), n.updateMembers(ctx))
		if err != nil && ctx.Err() == nil {
			n.options.Logger.Warn("metadata heartbeat failed", "error", err)
			ctxtime.Sleep(ctx, failureDelay)
		}
	}
}

func (n *Node) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	// Any node can supply the first map, so shards serve without a control leader.
	current, err := n.client.WaitForMap(ctx, 0)
	if err != nil {
		return n.explainMissingCluster(err)
	}
	nodeID, err := n.getVerifiedNodeID(ctx)
	if err != nil {
		return err
	}
	if nodeID != 0 {
		n.setRegisteredNodeID(0)
	}
	response, err := controlclient.Poll(ctx, n.client, controlpb.MetadataHeartbeat, &controlpb.MetadataHeartbeatRequest{
		NodeId:          uint32(nodeID),
		Name:            n.options.Name,
		Address:         n.options.Address,
		FailureDomain:   n.options.FailureDomain,
		Groups:          n.buildGroupReports(func(status multiraft.Status) bool { return status.IsLeader }),
		FollowedGroups:  n.buildGroupReports(n.isFollowing),
		SettledGroupIds: n.listSettledGroups(),
		NewestFormat:    uint32(version.NewestFormat),
		Disk:            n.buildDiskReport(),
		RevokedNames:    n.listUnloggedRevocations(current.Record()),
		KnownMapVersion: uint64(current.Version()),
		WaitNanoseconds: int64(heartbeatWait),

		RegisteredNodeId: n.registeredNodeID,
		DiskId:           n.host.GetDiskID(),
		HighestGroupId:   n.getHighestGroupID(),
		ConfirmedNs:      n.control.Confirmation.GetTimeNs(),
	})
	if fserr.Is(err, fserr.Invalid) {
		// A removed node still needs the map, to transfer the leadership of its groups.
		_, refreshErr := n.client.RefreshMap(ctx)
		return errors.Join(err, refreshErr)
	} else if err != nil {
		return err
	}
	n.control.Confirmation.RecordTimeNs(response.ConfirmedNs)
	n.shards.SetOverloadedShards(response.OverloadedShardIds)
	defer n.hasMapOfLeader.Store(true)
	if err := n.client.ApplyMap(response.Map); err != nil || nodeID != 0 {
		return err
	}
	// The last record at this address is the one that has accepted the heartbeat, even if it is removed by now.
	for _, node := range slices.Backward(n.client.GetMap().Record().GetMetadata().GetNodes()) {
		if node.Address == n.options.Address && node.Name == n.options.Name {
			n.setRegisteredNodeID(node.Id)
			break
		}
	}
	return nil
}

func (n *Node) buildDiskReport() *controlpb.MetadataDiskReport {
	disk := n.host.GetDiskStatus()
	membershipFileError, _ := n.membershipFileError.Load().(string)
	waits := n.host.GetWaitStatus()
	report := &controlpb.MetadataDiskReport{
		AvailableBytes: disk.AvailableBytes, IsLow: disk.IsLow, IsFull: disk.Fullness >= multiraft.Full,
		IsStalled: disk.IsStalled, DamagedDirectories: disk.DamagedDirectories,
		MembershipFileError: cmp.Or(membershipFileError, disk.HighWaterMarkError),
		ReplicaWait:         n.describeReplicaWait(n.host.GetWaitStatus()),
		LacksWitnesses:      waits.LacksWitnesses, WitnessAddresses: waits.WitnessAddresses,
	}
	for _, group := range waits.ConflictingGroups {
		report.ConflictingGroupIds = append(report.ConflictingGroupIds, uint32(group))
	}
	return report
}

func (n *Node) listUnloggedRevocations(clusterMap *controlpb.ClusterMap) []string {
	return slices.DeleteFunc(n.options.Endpoint.ListRevokedNames(), func(name string) bool {
		_, isLogged := slices.BinarySearch(clusterMap.RevokedNames, name)
		return isLogged
	})
}

func (n *Node) listSettledGroups() (groups []uint32) {
	for _, group := range n.host.ListGroups() {
		if group.GetStatus().IsSettled {
			groups = append(groups, uint32(group.GetID()))
		}
	}
	return groups
}

func (n *Node) isFollowing(status multiraft.Status) bool {
	return status.IsSettled && status.Leader.Node != 0 && status.Leader.Node != n.host.GetNodeID()
}

func (n *Node) buildGroupReports(isSelected func(multiraft.Status) bool) []*controlpb.GroupReport {
	var reports []*controlpb.GroupReport
	for _, group := range n.host.ListGroups() {
		status := group.GetStatus()
		if !isSelected(status) {
			continue
		}
		report := &controlpb.GroupReport{
			GroupId: uint32(group.GetID()), Term: status.Term, LeaderId: uint32(status.Leader.Node),
			IsSettled: status.IsSettled, NeedsRecovery: n.shards.NeedsRecovery(group.GetID()),
		}
		report.RequestCount, report.Split = group.GetRequestCount(), n.shards.GetSplitProgress(group.GetID())
		for _, member := range status.Members {
			report.MemberIds = append(report.MemberIds, uint32(member.Node))
		}
		for _, voter := range status.Voters {
			report.VoterIds = append(report.VoterIds, uint32(voter))
		}
		reports = append(reports, report)
	}
	return reports
}

// updateMembers logs the map's members in each led group that has others.
func (n *Node) updateMembers(ctx context.Context) error {
	current := n.client.GetMap()
	if current == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	layout := current.Record().Metadata
	var err error
	for _, group := range n.host.ListGroups() {
		planned := layout.ListPlannedMembers(uint32(group.GetID()))
		if planned == nil || !group.GetStatus().IsLeader {
			continue
		}
		members := make([]multiraft.Member, len(planned))
		for index, node := range planned {
			members[index] = multiraft.Member{Node: ids.NodeID(node), Address: layout.FindNode(node).GetAddress()}
		}
		if status := group.GetStatus(); status.MembersVersion < layout.ChangedVersion &&
			!slices.Equal(status.Members, members) {
			err = errors.Join(err, group.SetMembers(ctx, layout.ChangedVersion, members))
		}
	}
	return err
}
