package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// SetSchedule replaces the schedule of a directory.
func (s *Store) SetSchedule(ctx context.Context, directory uint64, path string, schedule *snapshotpb.Schedule) error {
	return s.updateSeries(ctx, directory, func(update *snapshotpb.Update) {
		update.Path, update.Action = []byte(path), &snapshotpb.Update_SetSchedule{SetSchedule: schedule}
	})
}

// RunResult counts the snapshots that RunSchedules created and deleted.
type RunResult struct {
	CreatedCount int `json:"created_count"`
	DeletedCount int `json:"deleted_count"`
}

// RunSchedules creates the snapshots that are due from one cut, and deletes the expired ones.
// The failure of one series does not stop the others. The root of tree must be that of the file system.
func (s *Store) RunSchedules(ctx context.Context, tree *treeclient.Client) (result RunResult, _ error) {
	all, err := snapshottree.ListAllSeries(ctx, s.core.Control)
	if err != nil {
		return result, err
	}
	all = slices.DeleteFunc(all, func(series *snapshotpb.Series) bool {
		return !series.HasSchedule() && !series.HasScheduledSnapshot()
	})
	var failures []error
	var due []Request
	isAttempted := make(map[uint64]bool)
	for _, series := range all {
		request, isDue := makeDueRequest(series, time.Unix(0, s.core.Clock.Now()))
		if !isDue {
			continue
		}
		switch located, err := s.LocateSeries(ctx, tree, series); {
		case err != nil:
			failures = append(failures, err)
		case located.IsDeleted:
			failures = append(failures, fmt.Errorf("snapshot %q: the scheduled directory is deleted; schedule its "+
				"replacement, or run 'vulcan snapshot schedule --remove': %w", series.Path, syscall.ENOENT))
		default:
			request.Path = located.PresentPath
			due, isAttempted[series.Directory] = append(due, request), true
		}
	}
	if len(due) > 0 {
		err = s.useCut(ctx, func(cut *Cut) (retryErr error) {
			due = slices.DeleteFunc(due, func(request Request) bool {
				switch _, err := s.createFromCut(ctx, cut, request); {
				case isRetryable(err):
					retryErr = fmt.Errorf("snapshot %q: %w", request.Path, err)
					return false
				case err == nil:
					result.CreatedCount++
				case !errors.Is(err, syscall.EEXIST):
					failures = append(failures, fmt.Errorf("snapshot %q: %w", request.Path, err))
				}
				return true
			})
			return retryErr
		})
		failures = append(failures, err)
	}
	for _, series := range all {
		deletedCount, err := s.deleteExpiredSnapshots(ctx, series.Directory, isAttempted[series.Directory])
		if result.DeletedCount += deletedCount; err != nil {
			failures = append(failures, fmt.Errorf("expire the snapshots of %q: %w", series.Path, err))
		}
	}
	return result, errors.Join(failures...)
}

// makeDueRequest names a snapshot after the start of its interval, which makes reruns idempotent.
func makeDueRequest(series *snapshotpb.Series, now time.Time) (_ Request, isDue bool) {
	if !series.HasSchedule() {
		return Request{}, false
	}
	prefix := snapshotpb.FormatScheduledName(now.Truncate(time.Duration(series.Schedule.IntervalNs)))
	isDue = !slices.ContainsFunc(series.Snapshots, func(snapshot *snapshotpb.Snapshot) bool {
		return snapshot.IsScheduled && strings.HasPrefix(snapshot.Name, prefix)
	})
	// Release 0.6.0 let other snapshots have such names.
	name := prefix
	for index := 2; series.FindSnapshot(name) != nil; index++ {
		name = fmt.Sprint(prefix, ".", index)
	}
	isShared := series.Schedule.IsShared
	return Request{Directory: series.Directory, Name: name, IsShared: isShared, IsScheduled: true}, isDue
}

// deleteExpiredSnapshots also compacts the marks if an owner may have deleted a snapshot since, or if
// isCreationAttempted, because a new snapshot relies on the marks that another client has logged for its predecessor.
func (s *Store) deleteExpiredSnapshots(
	ctx context.Context, directory uint64, isCreationAttempted bool,
) (deletedCount int, _ error) {
	series, err := s.ReadSeries(ctx, directory)
	if err != nil || !series.HasScheduledSnapshot() {
		return 0, err
	}
	var names []string
	for _, snapshot := range series.Snapshots {
		if snapshot.IsScheduled && series.HasSchedule() {
			names = append(names, snapshot.Name)
		}
	}
	expiredCount := max(len(names)-int(series.Schedule.GetRetainedCount()), 0)
	expired := slices.DeleteFunc(names[:expiredCount], series.IsBeingPushed)
	// The revision of a publication or compaction names its mark set, and that of a deletion names none.
	if len(expired) == 0 && !isCreationAttempted && slices.Contains(series.MarkSets, series.Revision) {
		return 0, nil
	}
	if err := s.DeleteSnapshots(ctx, directory, expired...); err != nil {
		return 0, err
	}
	return len(expired), nil
}
