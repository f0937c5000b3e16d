package snapshot

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// SetMirror records the state of a push. It fails with the kind NotFound if mirror.ActiveSnapshot is deleted.
func (s *Store) SetMirror(ctx context.Context, directory uint64, mirror *snapshotpb.Mirror) error {
	update := newUpdate(&snapshotpb.Series{Directory: directory})
	update.Action = &snapshotpb.Update_SetMirror{SetMirror: mirror}
	return s.sendUpdate(ctx, update)
}

// AddMirror is SetMirror for a directory at path that may never have had a snapshot or a schedule.
func (s *Store) AddMirror(ctx context.Context, directory uint64, path string, mirror *snapshotpb.Mirror) error {
	if err := s.SetMirror(ctx, directory, mirror); err != nil {
		return err
	}
	// Only a schedule or a snapshot stores the path, which "vulcan mirror forget" needs once the directory is deleted.
	return retryConflicts(func() error {
		series, err := s.ReadSeries(ctx, directory)
		if err != nil || len(series.Path) > 0 {
			return err
		}
		update := newUpdate(series)
		update.Path, update.Action = []byte(path), &snapshotpb.Update_SetSchedule{SetSchedule: new(snapshotpb.Schedule)}
		return s.sendUpdate(ctx, update)
	})
}

// LowerPushedTime records that the target at location has no snapshot after timeNs. It fails with the kind NotFound
// if the series has no such mirror.
func (s *Store) LowerPushedTime(ctx context.Context, directory uint64, location string, timeNs int64) error {
	update := newUpdate(&snapshotpb.Series{Directory: directory})
	mirror := &snapshotpb.Mirror{Location: location, PushedTimeNs: timeNs}
	update.Action, update.LowersPushedTime = &snapshotpb.Update_SetMirror{SetMirror: mirror}, true
	return s.sendUpdate(ctx, update)
}

// RemoveMirror removes the record of the target at location, and leaves the target unchanged.
func (s *Store) RemoveMirror(ctx context.Context, directory uint64, location string) error {
	update := newUpdate(&snapshotpb.Series{Directory: directory})
	update.Action = &snapshotpb.Update_RemoveMirror{RemoveMirror: location}
	return s.sendUpdate(ctx, update)
}
