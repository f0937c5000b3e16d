package namespace

import (
	"errors"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// timestampTolerance is how far a ctime can be ahead of a later command's time
// unless a wrong clock wrote it.
const timestampTolerance = int64(10 * time.Second)

func hasFutureChangeTime(attributes *namespacepb.Attributes, now int64) bool {
	return attributes.CtimeNs > now+timestampTolerance
}

// advanceChangeTime advances the inode's ctime, also if proposers' commands were reordered.
func (e *execution) advanceChangeTime(inode *shardpb.InodeRecord) {
	// A frozen inode can change its project, and be renamed in directories that are not frozen.
	if !e.keepsTimestamps && inode.Attributes.Seal == nil {
		if e.isAtLeast(version.Format5) {
			e.recordTimeChange(inode)
		}
		if e.isAtLeast(version.Format2) && hasFutureChangeTime(inode.Attributes, e.now) {
			lowerTimes(inode.Attributes, e.now)
		}
		inode.Attributes.CtimeNs = max(e.now, inode.Attributes.CtimeNs+1)
		e.countChange(inode.Attributes)
	}
	e.markDirty(inode)
}

func (e *execution) countChange(attributes *namespacepb.Attributes) {
	if e.isAtLeast(version.Format3) {
		attributes.ChangeCount++
	}
}

// lowerTimes limits the timestamps that a clock wrote to limitNs. An atime or mtime
// that is far ahead of the ctime was chosen by a program, and stays.
func lowerTimes(attributes *namespacepb.Attributes, limitNs int64) {
	for _, timestamp := range []*int64{&attributes.AtimeNs, &attributes.MtimeNs, &attributes.CtimeNs} {
		if *timestamp > limitNs && *timestamp-timestampTolerance <= attributes.CtimeNs {
			*timestamp = limitNs
		}
	}
}

// PlanTimeRepair checks one page of inodes after cursor at the time now. It
// returns the command that repairs them, and the cursor of the next page.
func (r Reader) PlanTimeRepair(cursor []byte, now int64) (repair *shardpb.RepairTimes, next []byte, err error) {
	repair = new(shardpb.RepairTimes)
	next, err = scanPage(r.database, r.makeKey(tableInode), cursor, func(_ key, inode *shardpb.InodeRecord) {
		if hasFutureChangeTime(inode.Attributes, now) {
			repair.Inodes = append(repair.Inodes, inode.Attributes.Inode)
		}
	})
	repair.IsComplete = next == nil
	return repair, next, err
}

// repairTimes dates future timestamps to the upgrade, so that they are older than
// every change made since.
func (e *execution) repairTimes(repair *shardpb.RepairTimes) error {
	if e.shard.TimeRepairStartNs == 0 {
		return nil
	}
	for _, number := range repair.Inodes {
		inode, err := e.getInode(ids.Inode(number))
		switch {
		case errors.Is(err, syscall.ESTALE):
		case err != nil:
			return err
		case hasFutureChangeTime(inode.Attributes, e.now):
			lowerTimes(inode.Attributes, min(e.now, e.shard.TimeRepairStartNs))
			e.countChange(inode.Attributes)
			e.markDirty(inode)
		}
	}
	if !repair.IsComplete {
		return nil
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) { shard.TimeRepairStartNs = 0 })
}
