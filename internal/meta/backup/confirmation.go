package backup

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

// A hold lasts only as long as its creator's session, until the creator confirms that the backup's file is complete.

func (s *Service) confirmBackup(
	ctx context.Context, request *backuppb.ConfirmRequest,
) (*backuppb.ConfirmResponse, error) {
	m, term, err := s.confirmLeadership(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	return &backuppb.ConfirmResponse{}, proposeCommand(ctx, m.group, term, &backuppb.Command{
		Action: &backuppb.Command_Confirm{Confirm: request.BackupId},
	})
}

// readBackup returns nil if the shard does not hold the backup.
func (m *machine) readBackup(reader pebble.Reader, backupID uint64) (*backuppb.Backup, error) {
	value, closer, err := reader.Get(m.makeBackupKey(backupTag, backupID))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	backup := new(backuppb.Backup)
	return backup, backup.UnmarshalVT(value)
}

func (m *machine) applyConfirmation(batch *pebble.Batch, backupID uint64) (refusal any, _ error) {
	backup, err := m.readBackup(batch, backupID)
	if err != nil {
		return nil, err
	}
	if backup == nil {
		return fserr.New(fserr.Conflict, "backup %016x was released before it was complete; "+
			"the session of this command may have expired, so run it again", backupID), nil
	}
	backup.CreatorSession = 0
	description, err := backup.MarshalVT()
	return nil, errors.Join(err, batch.Set(m.makeBackupKey(backupTag, backupID), description, nil))
}

func (m *machine) releaseAbandonedHold(batch *pebble.Batch, backupID uint64) (refusal any, _ error) {
	backup, err := m.readBackup(batch, backupID)
	if err != nil || backup == nil {
		return nil, err
	}
	if backup.CreatorSession == 0 {
		return fserr.New(fserr.Conflict, "backup %016x has been confirmed", backupID), nil
	}
	return nil, m.deleteHold(batch, backupID)
}
