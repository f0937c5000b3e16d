package namespace

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// ReadQuota returns the quota of project, with its LocalUsage. It never returns nil.
func (r Reader) ReadQuota(project uint64) (*namespacepb.Quota, error) {
	quota, err := readCachedRecord[namespacepb.Quota](r, r.makeKey(tableQuota).addNumber(project))
	if quota == nil {
		quota = &namespacepb.Quota{Project: project}
	}
	quota.LocalUsage = cmp.Or(quota.LocalUsage, &namespacepb.Usage{})
	return quota, err
}

func isEmptyQuota(quota *namespacepb.Quota) bool {
	return quota.Limit.SizeVT() == 0 && quota.LocalUsage.SizeVT() == 0 && quota.FormerLimit == nil
}

func (e *execution) writeQuota(quota *namespacepb.Quota) error {
	quotaKey := e.makeKey(tableQuota).addNumber(quota.Project)
	if isEmptyQuota(quota) {
		return e.deleteCachedRecord(quotaKey)
	}
	return e.writeCachedRecord(quotaKey, quota)
}

// checkQuota refuses growth past a project's limit. It never refuses to shrink.
func (e *execution) checkQuota(project uint64, addedBytes, addedInodes int64) error {
	if project == 0 || (addedBytes <= 0 && addedInodes <= 0) {
		return nil
	}
	quota, err := e.ReadQuota(project)
	if err != nil {
		return err
	}
	exceeds := func(limit, used, added int64) bool { return limit > 0 && added > 0 && used+added > limit }
	if exceeds(quota.Limit.GetBytes(), quota.LocalUsage.Bytes+quota.RemoteUsage.GetBytes(), addedBytes) ||
		exceeds(quota.Limit.GetInodes(), quota.LocalUsage.Inodes+quota.RemoteUsage.GetInodes(), addedInodes) {
		return fserr.FromErrno(syscall.EDQUOT)
	}
	return nil
}

// checkCommitQuota checks that addedBytes fit in the project's quota. It never refuses bytes that a client
// has accepted under a reservation.
func (e *execution) checkCommitQuota(inode *shardpb.InodeRecord, commit *namespacepb.Commit, addedBytes int64) error {
	if commit.ReservationId != 0 {
		return nil
	}
	return e.checkQuota(inode.Attributes.Project, addedBytes, 0)
}

// addUsage updates the counters of the inode's slot and project. A partition does not count.
func (e *execution) addUsage(inode *shardpb.InodeRecord, addedBytes, addedInodes int64) error {
	if addedBytes == 0 && addedInodes == 0 || inode.Attributes.PartitionOf != 0 {
		return nil
	}
	slot, err := e.getSlotForUpdate(getNumber(inode).Slot())
	if err != nil {
		return err
	}
	slot.UsedBytes += addedBytes
	slot.UsedInodes += addedInodes
	return e.addProjectUsage(inode.Attributes.Project, addedBytes, addedInodes)
}

func (e *execution) addProjectUsage(project uint64, addedBytes, addedInodes int64) error {
	if project == 0 {
		return nil
	}
	quota, err := e.ReadQuota(project)
	if err != nil {
		return err
	}
	quota.LocalUsage.Bytes += addedBytes
	quota.LocalUsage.Inodes += addedInodes
	return e.writeQuota(quota)
}

func (e *execution) setProject(inode *shardpb.InodeRecord, project uint64, endsScopes bool) error {
	previous := inode.Attributes.Project
	inode.Attributes.Project = project
	if project == inode.Attributes.Inode && project != previous {
		if inode.Attributes.ProjectGeneration > e.shard.ProjectGeneration {
			// A project that was lost in a restore may have had the generation that the last removal left.
			inode.Attributes.ProjectGeneration = max(inode.Attributes.ProjectGeneration, uint64(e.now))
		}
		inode.Attributes.ProjectGeneration = max(inode.Attributes.ProjectGeneration, e.shard.ProjectGeneration)
	} else if endsScopes && previous == inode.Attributes.Inode && project != previous && e.isAtLeast(version.Format4) {
		// Unlike a count, the time does not recur after the restore of a backup.
		inode.Attributes.ProjectGeneration = max(inode.Attributes.ProjectGeneration+1, uint64(e.now))
	}
	byteCount, inodeCount := getCountedUsage(inode)
	return errors.Join(
		e.addProjectUsage(previous, -byteCount, -inodeCount), e.addProjectUsage(project, byteCount, inodeCount))
}

// getCountedUsage returns what an inode other than a partition adds to its project's usage.
func getCountedUsage(inode *shardpb.InodeRecord) (byteCount, inodeCount int64) {
	if inode.Attributes.LinkCount == 0 {
		return inode.OrphanBytes, 0
	}
	return getLinkedBytes(inode), 1
}

// getLinkedBytes returns what an inode adds to the usage while it has a link.
func getLinkedBytes(inode *shardpb.InodeRecord) int64 {
	return int64(inode.Attributes.AllocatedBytes) + inode.XattrBytes
}

// GetCountedContentBytes returns what the content of an inode adds to its project's usage.
func GetCountedContentBytes(inode *shardpb.InodeRecord) int64 {
	if inode.Attributes.LinkCount == 0 {
		return inode.OrphanBytes
	}
	return int64(inode.Attributes.AllocatedBytes)
}

// updateOrphanBytes makes an unlinked file count against its project while a hold
// keeps it from garbage collection. Without a hold it is history, which yields
// to new data.
func (e *execution) updateOrphanBytes(inode *shardpb.InodeRecord) error {
	var orphanBytes int64
	if inode.Attributes.LinkCount == 0 && inode.HoldCount > 0 && e.isAtLeast(version.Format2) {
		orphanBytes = int64(inode.Attributes.AllocatedBytes)
	}
	addedBytes := orphanBytes - inode.OrphanBytes
	if addedBytes == 0 {
		return nil
	}
	inode.OrphanBytes = orphanBytes
	return e.addProjectUsage(inode.Attributes.Project, addedBytes, 0)
}

// chargeXattr checks and counts the change in usage that set is about to make.
// oldBytes is the size of the name and the value that it replaces, or 0.
func (e *execution) chargeXattr(inode *shardpb.InodeRecord, set *namespacepb.SetXattr, oldBytes int) error {
	if !e.isAtLeast(version.Format2) || inode.Attributes.LinkCount == 0 {
		return nil
	}
	addedBytes := -int64(oldBytes)
	if !set.Remove {
		addedBytes += int64(len(set.Name) + len(set.Value))
	}
	if err := e.checkQuota(inode.Attributes.Project, addedBytes, 0); err != nil {
		return err
	}
	if inode.XattrBytes == 0 && inode.Attributes.XattrCount > 0 {
		// Format1 did not count the existing attributes.
		prefix := e.makeInodeKey(tableXattr, getNumber(inode))
		err := scanValues(e.batch, prefix.getPrefixRange(), func(xattrKey key, value []byte) error {
			addedBytes += int64(len(xattrKey) - len(prefix) + len(value))
			return nil
		})
		if err != nil {
			return err
		}
	}
	inode.XattrBytes += addedBytes
	return e.addUsage(inode, addedBytes, 0)
}

func (e *execution) setQuota(request *namespacepb.SetQuotaRequest) error {
	if request.ProjectChange != nil {
		return e.setProjectChange(request.ProjectChange)
	}
	quota, err := e.ReadQuota(request.Quota.GetProject())
	if err != nil {
		return err
	}
	if stored := quota.Limit; !request.KeepLimit {
		quota.Limit = request.Quota.GetLimit()
		if e.isAtLeast(version.Format2) {
			quota.FormerLimit = request.Quota.GetFormerLimit()
		}
		if request.KeepByteLimit {
			quota.Limit = &namespacepb.Usage{Bytes: stored.GetBytes(), Inodes: quota.Limit.GetInodes()}
		}
		if request.KeepInodeLimit {
			quota.Limit = &namespacepb.Usage{Bytes: quota.Limit.GetBytes(), Inodes: stored.GetInodes()}
		}
	}
	if !request.KeepRemoteUsage {
		quota.RemoteUsage = request.Quota.GetRemoteUsage()
		if e.isAtLeast(version.Format5) {
			quota.UnavailableBytes = request.Quota.GetUnavailableBytes()
		}
	}
	return e.writeQuota(quota)
}

// GetUsage implements the call of that name.
func (r Reader) GetUsage(request *namespacepb.GetUsageRequest) (*namespacepb.GetUsageResponse, error) {
	response := &namespacepb.GetUsageResponse{Total: &namespacepb.Usage{}}
	if request.GetWithHistory() {
		histories, err := r.ListProjectHistories(nil)
		if err != nil {
			return nil, err
		}
		response.HistoryBytes = make(map[uint64]int64)
		for _, history := range histories.Histories {
			response.HistoryBytes[history.Project] = history.Bytes
		}
	}
	return response, errors.Join(
		scanRecords(r.database, r.makeKey(tableSlot).getPrefixRange(), func(_ key, slot *shardpb.SlotRecord) error {
			response.Total.Bytes += slot.UsedBytes
			response.Total.Inodes += slot.UsedInodes
			return nil
		}),
		scanRecords(r.database, r.makeKey(tableQuota).getPrefixRange(), func(_ key, quota *namespacepb.Quota) error {
			response.Quotas = append(response.Quotas, quota)
			return nil
		}),
	)
}
