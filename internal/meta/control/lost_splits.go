package control

import (
	"context"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// restoreLostSplits adds the shards to the map whose splits only the control group has lost. It changes nothing unless
// the running groups have every slot exactly once.
func (l *leader) restoreLostSplits(ctx context.Context) error {
	layout, highestGroup := l.getMap().GetMetadata(), uint32(0)
	for _, node := range layout.Nodes {
		report, _ := l.nodes.GetMetadataReport(node.Id, l.getElapsed())
		highestGroup = max(highestGroup, report.GetHighestGroupId())
	}
	if int(highestGroup) <= layout.CountShards() {
		return nil
	}
	// The router knows only the shards of the map.
	shards, groups := make([]membership.RunningShard, highestGroup), make([]ids.GroupID, highestGroup)
	for index := range groups {
		groups[index] = ids.GroupID(index + 1)
	}
	callCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := controlclient.RunOnShards(callCtx, groups, func(ctx context.Context, group ids.GroupID) error {
		report := l.nodes.GetLeaderReport(uint32(group), l.getElapsed())
		node := layout.FindNode(report.GetLeaderId())
		if node == nil {
			return fmt.Errorf("group %d has no leader", group)
		}
		response, err := namespacepb.AdvanceEpoch.Call(ctx, l.shards.client.Endpoint().Pool, node.Address,
			&namespacepb.AdvanceEpochRequest{Group: uint32(group)})
		shards[group-1] = membership.RunningShard{SlotBitmap: response.GetSlotBitmap(), NodeIDs: report.MemberIds}
		return err
	})
	if err != nil {
		return err
	}
	err = l.editMap(ctx, func(editor *membership.Editor) error { return editor.RestoreSplits(shards) })
	if err == nil {
		l.logger.Warn("restored the shard splits that the control group had lost", "shard_count", highestGroup)
	}
	return err
}
