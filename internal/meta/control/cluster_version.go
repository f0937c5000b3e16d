package control

import (
	"context"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// runUpgrade raises the cluster version once every server supports the newest
// format. The shards log it before the map does, so a process that reads a
// version in the map can rely on it at every shard.
func (l *leader) runUpgrade() {
	for l.getMap().GetClusterVersion() < version.NewestFormat && ctxtime.Sleep(l.ctx, tickInterval) {
		if len(l.nodes.ListOutdatedNodes(l.getMap())) == 0 {
			l.logFailure("raise the cluster version", l.raiseClusterVersion(version.NewestFormat))
		}
	}
}

func (l *leader) raiseClusterVersion(format version.Format) error {
	if err := l.shards.listCurrent().raiseFormat(l.ctx, format); err != nil {
		return err
	}
	err := l.editMap(l.ctx, func(editor *membership.Editor) error {
		editor.Next.ClusterFormat, editor.IsChanged = uint32(format), true
		return nil
	})
	if err == nil {
		l.logger.Info("raised the cluster version", "version", format)
	}
	return err
}

// raiseFormat returns once every shard has logged format.
func (c shardSet) raiseFormat(ctx context.Context, format version.Format) error {
	return c.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		request := &namespacepb.RaiseFormatRequest{Group: uint32(shard), FormatVersion: uint32(format)}
		_, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.RaiseFormat, request)
		return err
	})
}

// makeMapCommand returns the log entry that applies delta to the map current.
func makeMapCommand(current, delta *controlpb.ClusterMap) *controlpb.Command {
	if delta.GetClusterVersion() > current.GetClusterVersion() {
		return &controlpb.Command{Operation: &controlpb.Command_RaiseClusterVersion{RaiseClusterVersion: delta}}
	}
	return &controlpb.Command{Operation: &controlpb.Command_UpdateMap{UpdateMap: delta}}
}

// checkNewestFormat refuses a server whose release is too old for the cluster.
func checkNewestFormat(clusterMap *controlpb.ClusterMap, name string, field uint32) error {
	newest := version.DecodeFormat(field)
	if newest < version.OldestPeerFormat {
		return fserr.New(fserr.Invalid,
			"node %q supports only format version %d; upgrade it to release %s and keep its data directory",
			name, newest, version.Release)
	}
	if newest < clusterMap.GetClusterVersion() {
		return fserr.New(fserr.Invalid,
			"node %q supports format version %d, but the cluster version is %d; upgrade it and keep its data directory",
			name, newest, clusterMap.GetClusterVersion())
	}
	return nil
}

func (l *leader) checkClusterVersion(problems *problem.List, clusterMap *controlpb.ClusterMap) {
	if clusterMap.GetClusterVersion() < version.NewestFormat {
		subject := fmt.Sprintf("the cluster version stays %d until these nodes report version %d",
			clusterMap.GetClusterVersion(), version.NewestFormat)
		problem.ReportNames(problems.AddWarning, subject, l.nodes.ListOutdatedNodes(clusterMap),
			"upgrade and restart them one at a time, and then the mounts")
	}
}
