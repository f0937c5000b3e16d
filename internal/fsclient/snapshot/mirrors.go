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
