package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (e *execution) retireVersion(inode *shardpb.InodeRecord, retired *shardpb.VersionRecord, q queue) error {
	if q == queueTransient {
		return e.retireTransientVersion(inode, retired)
	}
	retired.IsReplacedAfterUpgrade = e.isAtLeast(version.Format2)
	e.addHistoryItem(inode, &shardpb.RetiredItem{Version: retired.Number}, inode.Attributes.AllocatedBytes)
	return e.writeRetiredVersion(inode, retired)
}
