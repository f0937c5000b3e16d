package namespace

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (r Reader) readQuota(project uint64) (*namespacepb.Quota, error) {
	quota, err := readRecord[namespacepb.Quota](r.database, r.makeKey(tableQuota).addNumber(project))
	if quota == nil {
		quota = &namespacepb.Quota{Project: project}
	}
	quota.LocalUsage = cmp.Or(quota.LocalUsage, &namespacepb.Usage{})
	return quota, err
}

func (e *execution) writeQuota(quota *namespacepb.Quota) error {
	quotaKey := e.makeKey(tableQuota).addNumber(quota.Project)
	if quota.Limit.SizeVT() == 0 && quota.LocalUsage.SizeVT() == 0 {
		return e.batch.Delete(quotaKey, nil)
	}
	return writeRecord(e.batch, quotaKey, quota)
}

// checkQuota refuses growth past a project's limit. It never refuses to shrink.
func (e *execution) checkQuota(project uint64, addedBytes, addedInodes int64) error {
	if project == 0 || (addedBytes <= 0 && addedInodes <= 0) {
		return nil
	}
	quota, err := e.readQuota(project)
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

// addUsage updates the counters of the inode's slot and project.
func (e *execution) addUsage(inode *shardpb.InodeRecord, addedBytes, addedInodes int64) error {
	if addedBytes == 0 && addedInodes == 0 {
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
	quota, err := e.readQuota(project)
	if err != nil {
		return err
	}
	quota.LocalUsage.Bytes += addedBytes
	quota.LocalUsage.Inodes += addedInodes
	return e.writeQuota(quota)
}

func (e *execution) setProject(inode *shardpb.InodeRecord, project uint64) error {
	previous := inode.Attributes.Project
	inode.Attributes.Project = project
	if inode.Attributes.LinkCount == 0 {
		return nil
	}
	allocatedBytes := int64(inode.Attributes.AllocatedBytes)
	return errors.Join(e.addProjectUsage(previous, -allocatedBytes, -1), e.addProjectUsage(project, allocatedBytes, 1))
}

func (e *execution) setQuota(request *namespacepb.SetQuotaRequest) error {
	quota, err := e.readQuota(request.Quota.GetProject())
	if err != nil {
		return err
	}
	if !request.KeepLimit {
		quota.Limit = request.Quota.GetLimit()
	}
	if !request.KeepRemoteUsage {
		quota.RemoteUsage = request.Quota.GetRemoteUsage()
	}
	return e.writeQuota(quota)
}

// GetUsage implements the call of that name.
func (r Reader) GetUsage(*namespacepb.GetUsageRequest) (*namespacepb.GetUsageResponse, error) {
	response := &namespacepb.GetUsageResponse{Total: &namespacepb.Usage{}}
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
