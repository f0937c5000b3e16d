package control

import (
	"errors"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const quotaCleanupInterval = 10 * time.Second

// runQuotaCleanup lifts the limits of removed directories. They have no path
// by which to remove them, and would still bind files that have other hard links.
// A limit stays on record, for a restore, until its directory is reclaimed.
// It also frees the quota that the incomplete copies of killed commands occupy.
func (l *leader) runQuotaCleanup() {
	for ctxtime.Sleep(l.ctx, quotaCleanupInterval) {
		l.logFailure("delete the quotas of removed directories", l.deleteOrphanedQuotas())
		l.logFailure("remove the incomplete copies of killed commands", l.cleanUpCopies())
	}
}

func (l *leader) deleteOrphanedQuotas() error {
	if l.getMap().CheckUnused() == nil {
		return nil // A backup may be half imported, so a missing directory may still arrive.
	}
	rootShard := l.shards.client.GetMap().GetShard(ids.RootInode.Slot())
	usage, err := l.shards.getUsage(l.ctx, rootShard)
	if err != nil {
		return err
	}
	for _, quota := range usage.Quotas {
		if quota.Limit.SizeVT() == 0 && quota.FormerLimit == nil {
			continue
		}
		directory, err := l.shards.getAttributes(l.ctx, ids.Inode(quota.Project))
		request := &namespacepb.SetQuotaRequest{
			Group: uint32(rootShard), Quota: &namespacepb.Quota{Project: quota.Project},
		}
		switch {
		case errors.Is(err, syscall.ESTALE):
			err = l.shards.setQuota(l.ctx, request)
		case err == nil && directory.GetLinkCount() == 0 && quota.Limit.SizeVT() > 0:
			request.Quota.FormerLimit = quota.Limit
			err = l.shards.setQuota(l.ctx, request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
