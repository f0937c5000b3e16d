package backup

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// maxUnscheduledBytes leaves the rest of a series to its schedule.
const maxUnscheduledBytes = maxSeriesBytes / 2

// checkClientUpdate returns an error if an update without an administrator's credentials could remove a scheduled
// snapshot, release its blocks or take its name or space. The update applies only to the revision that this checks.
func (m *machine) checkClientUpdate(term uint64, update *snapshotpb.Update) (isApplied bool, _ error) {
	key, series := m.makeSeriesKey(seriesTag, update.Directory), new(snapshotpb.Series)
	err := m.scanInTerm(term, key, append(slices.Clip(key), 0), func(_, value []byte) (bool, error) {
		return false, series.UnmarshalVT(value)
	})
	if err == nil {
		err = checkOwnership(m.GetShardRecord(), ids.Inode(update.Directory))
	}
	publishedName := update.GetPublish().GetSnapshot().GetName()
	_, isCompaction := update.Action.(*snapshotpb.Update_Compact)
	switch {
	case err != nil || series.Revision == update.Id:
		return err == nil, err
	case series.Revision != update.ExpectedRevision:
		return false, errSeriesChanged
	case snapshotpb.IsScheduledName(publishedName):
		return false, fserr.New(fserr.Denied, "the snapshot name %q is reserved for schedules", publishedName)
	case series.FindSnapshot(update.GetDelete()).GetIsScheduled():
		return false, fserr.New(fserr.Denied, "only an administrator may delete the scheduled snapshot %q",
			update.GetDelete())
	case series.HasScheduledSnapshot() && (isCompaction || slices.Contains(series.MarkSets, update.Id)):
		return false, fserr.New(fserr.Denied, "only an administrator may replace the marks of scheduled snapshots")
	case series.HasSchedule() && update.GetPublish() != nil &&
		countUnscheduledBytes(series)+update.GetPublish().SizeVT() > maxUnscheduledBytes:
		return false, fserr.New(fserr.Invalid, "the records of the directory's unscheduled snapshots exceed %d bytes; "+
			"delete some", maxUnscheduledBytes)
	}
	return false, nil
}

func countUnscheduledBytes(series *snapshotpb.Series) (total int) {
	for _, snapshot := range series.Snapshots {
		if !snapshot.IsScheduled {
			total += snapshot.SizeVT()
		}
	}
	return total
}
