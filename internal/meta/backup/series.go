package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	// maxSeriesBytes bounds the record of a series, which one reply must hold.
	maxSeriesBytes  = 512 << 10
	seriesPageBytes = 128 << 10
	markBytes       = 8
)

var errSeriesChanged = fserr.New(fserr.Conflict, "another command has changed the snapshots of the directory")

// makeSeriesKey puts the slot first, so that a slot is one range of each table.
func (m *machine) makeSeriesKey(tag byte, directory uint64) []byte {
	slotKey := binary.BigEndian.AppendUint16(m.makeKey(tag), uint16(ids.Inode(directory).Slot()))
	return binary.BigEndian.AppendUint64(slotKey, directory)
}

func (s *Service) updateSeries(ctx context.Context, update *snapshotpb.Update) (*snapshotpb.UpdateResponse, error) {
	if update.Id == 0 || update.Directory == 0 || update.Action == nil ||
		len(update.GetAddMarks().GetMarks())%markBytes != 0 ||
		update.GetPublish() != nil && !update.GetPublish().Snapshot.GetRoot().IsDirectory() {
		return nil, fserr.New(fserr.Invalid, "the update of the series of directory %d is malformed", update.Directory)
	}
	isScheduling := update.GetSetSchedule() != nil || update.GetPublish().GetSnapshot().GetIsScheduled()
	if isMirrorUpdate(update) && rpc.GetPeer(ctx).Role != pki.RoleAdmin {
		return nil, fserr.New(fserr.Denied, "only an administrator may push to a mirror or forget one")
	}
	if isScheduling && rpc.GetPeer(ctx).Role != pki.RoleAdmin {
		return nil, fserr.New(fserr.Denied, "snapshot schedules need an administrator's credentials")
	}
	clusterMap := s.options.GetMap()
	requiredFormat := version.Format6
	if update.LowersPushedTime {
		requiredFormat = version.Format8
	}
	if clusterMap == nil || clusterMap.Record().GetClusterVersion() < requiredFormat {
		return nil, fserr.New(fserr.Unavailable, "snapshots need cluster version %d", requiredFormat)
	}
	m, term, err := s.confirmLeadership(ctx, uint32(clusterMap.GetShard(ids.Inode(update.Directory).Slot())))
	if err != nil {
		return nil, err
	}
	if rpc.GetPeer(ctx).Role != pki.RoleAdmin {
		if isApplied, err := m.checkClientUpdate(term, update); isApplied || err != nil {
			return &snapshotpb.UpdateResponse{}, err
		}
	}
	return &snapshotpb.UpdateResponse{}, proposeCommand(ctx, m.group, term, &backuppb.Command{
		Action: &backuppb.Command_UpdateSeries{UpdateSeries: update},
	})
}

func (m *machine) applySeriesUpdate(batch *pebble.Batch, update *snapshotpb.Update) (refusal any, err error) {
	seriesKey, series := m.makeSeriesKey(seriesTag, update.Directory), &snapshotpb.Series{Directory: update.Directory}
	err = scanRange(batch, seriesKey, append(slices.Clip(seriesKey), 0), func(_, value []byte) (bool, error) {
		return false, series.UnmarshalVT(value)
	})
	if err != nil || series.Revision == update.Id {
		return nil, err
	}
	if isMirrorUpdate(update) && !m.restore.GetIsImporting() {
		return applyMirrorUpdate(batch, seriesKey, series, update)
	}
	if series.Revision != update.ExpectedRevision || m.restore.GetIsImporting() {
		return errSeriesChanged, nil
	}
	switch action := update.Action.(type) {
	case *snapshotpb.Update_AddMarks:
		setKey := binary.BigEndian.AppendUint64(m.makeSeriesKey(seriesMarksTag, update.Directory), update.Id)
		return nil, batch.Set(binary.BigEndian.AppendUint32(setKey, action.AddMarks.Index), action.AddMarks.Marks, nil)
	case *snapshotpb.Update_Publish:
		if refusal, err = m.publishSnapshot(batch, series, action.Publish); refusal != nil || err != nil {
			return refusal, err
		}
		series.MarkSets = append(series.MarkSets, update.Id)
		series.PinnedBytes, series.Path = series.PinnedBytes+update.MarkedBytes, update.Path
	case *snapshotpb.Update_Delete:
		series.Snapshots = slices.DeleteFunc(series.Snapshots, func(snapshot *snapshotpb.Snapshot) bool {
			return snapshot.Name == action.Delete
		})
		if len(series.Snapshots) == 0 {
			// The record stays. At revision 0 again, an exporter whose marks are deleted could publish.
			series.MarkSets, series.PinnedBytes = nil, 0
		}
	case *snapshotpb.Update_Compact:
		series.MarkSets, series.PinnedBytes = []uint64{update.Id}, update.MarkedBytes
	case *snapshotpb.Update_SetSchedule:
		series.Schedule, series.Path = action.SetSchedule, update.Path
	}
	if series.IsEmpty() {
		series.Path = nil
	}
	series.Revision = update.Id
	encoded, err := series.MarshalVT()
	return nil, errors.Join(err, batch.Set(seriesKey, encoded, nil), m.deleteUnlistedMarks(batch, series))
}

func (m *machine) publishSnapshot(
	batch *pebble.Batch, series *snapshotpb.Series, publication *snapshotpb.Publication,
) (refusal any, _ error) {
	shard, err := namespace.ReadShardRecord(batch, m.id)
	switch {
	case err != nil:
		return nil, err
	case shard.GetFence() > publication.Epoch: // G6
		return fserr.New(fserr.Fenced, "garbage collection has reached epoch %d, and the snapshot began in epoch %d",
			shard.Fence, publication.Epoch), nil
	case series.SizeVT()+publication.SizeVT() > maxSeriesBytes:
		return fserr.New(fserr.Invalid, "the records of the directory's %d snapshots exceed %d bytes; delete some",
			len(series.Snapshots)+1, maxSeriesBytes), nil
	}
	series.Snapshots, series.Project = append(series.Snapshots, publication.Snapshot), publication.Project
	return nil, nil
}

// deleteUnlistedMarks deletes replaced mark sets, and those of updates that the new revision will refuse.
func (m *machine) deleteUnlistedMarks(batch *pebble.Batch, series *snapshotpb.Series) error {
	start := m.makeSeriesKey(seriesMarksTag, series.Directory)
	end := append(binary.BigEndian.AppendUint64(slices.Clip(start), ^uint64(0)), endTag)
	return scanRange(batch, start, end, func(key, _ []byte) (bool, error) {
		if slices.Contains(series.MarkSets, binary.BigEndian.Uint64(key[len(start):])) {
			return true, nil
		}
		return true, batch.Delete(key, nil)
	})
}

// newChunkVisitor returns a visitor of keys whose values are chunks of marks.
func newChunkVisitor(visit func(placement.Mark) error) func(key, value []byte) (bool, error) {
	var marks []placement.Mark
	return func(_, value []byte) (bool, error) {
		marks = placement.DecodeMarks(marks[:0], value)
		for _, mark := range marks {
			if err := visit(mark); err != nil {
				return false, err
			}
		}
		return true, nil
	}
}

func (s *Service) listSeries(
	ctx context.Context, request *snapshotpb.ListSeriesRequest,
) (*snapshotpb.ListSeriesResponse, error) {
	directory, shardID := ids.Inode(request.OnlyDirectory), request.ShardId
	if clusterMap := s.options.GetMap(); directory != 0 && clusterMap != nil {
		// A slot only moves to a higher id, and the caller's map may be from before a split.
		shardID = max(shardID, uint32(clusterMap.GetShard(directory.Slot())))
	}
	m, term, err := s.confirmLeadership(ctx, shardID)
	if err != nil {
		return nil, err
	}
	page, size := new(snapshotpb.ListSeriesResponse), 0
	start, end := append(m.makeSeriesKey(seriesTag, request.AfterDirectory), 0), m.makeKey(seriesTag+1)
	if request.OnlyDirectory != 0 {
		start = m.makeSeriesKey(seriesTag, request.OnlyDirectory)
		end = append(slices.Clip(start), 0)
	}
	err = m.scanInTerm(term, start, end, func(_, value []byte) (bool, error) {
		series := new(snapshotpb.Series)
		page.Series = append(page.Series, series)
		size += len(value)
		return size < seriesPageBytes, series.UnmarshalVT(value)
	})
	if request.OnlyExistence {
		page = &snapshotpb.ListSeriesResponse{
			HasSnapshots: slices.ContainsFunc(page.Series, (*snapshotpb.Series).HasSnapshotsOrSchedule),
		}
	}
	return page, cmp.Or(err, checkOwnership(m.GetShardRecord(), directory))
}
