// Package backup lets an administrator copy the shards of a running cluster, and
// restore the copy into a new one. It wraps each shard's state machine and
// treats its keys as opaque.
//
// The copy is a consistent cut that blocks no client. Every leader is told a future
// hybrid logical time, and takes a snapshot before it applies anything with a
// later clock. Every message carries the clock, so whatever depends on a command
// after one shard's cut is after the cut on its own shard.
//
// The marks of the snapshot are logged in the shard, and are added to the marks
// of every GC cycle until the backup is released. The copy includes these holds,
// so that a restored cluster keeps the blocks of this backup and of earlier ones.
//
// The package is also the shards' side of snapshots: it serves reads of such a cut, and
// stores each series with its marks. A backup copies the series and holds their blocks.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// commandTag begins this package's log entries. No protobuf message begins with it.
const commandTag = 0

// The byte that follows the group's prefix in this package's keys. The
// namespace's tables are letters.
const (
	restoreStateTag  = namespace.TableRestoreState
	backupTag        = namespace.TableBackup
	marksTag         = namespace.TableBackupMarks
	firstExportedTag = namespace.TableSeries
	seriesTag        = namespace.TableSeries
	seriesMarksTag   = namespace.TableSeriesMarks
	endTag           = 0xff
)

// machine is a shard's state machine with backups. It passes all other commands through.
type machine struct {
	shard.StateMachine
	id    ids.GroupID
	group *multiraft.Group
	clock *hlc.Clock

	// restore belongs to Load and Apply, and is nil if the shard was never restored.
	restore *backuppb.RestoreState
	// capture is the backup that this node is taking of the shard, or nil.
	capture atomic.Pointer[capture]
	// cuts holds the running cuts of snapshots, as a []*cut that is never modified.
	cuts atomic.Value
	// captureMu serializes the replacement of capture and cuts.
	captureMu sync.Mutex
	// load is read only while a cut exists.
	load loadMeter
}

func (m *machine) makeKey(suffix ...byte) []byte {
	return append(multiraft.GetKeyPrefix(m.id), suffix...)
}

func (m *machine) makeBackupKey(tag byte, backupID uint64) []byte {
	return binary.BigEndian.AppendUint64(m.makeKey(tag), backupID)
}

// scanRange visits the keys in [start, end). The arguments of visit are valid
// only during the call, and it returns false to stop.
func scanRange(reader pebble.Reader, start, end []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for more := iterator.First(); more; more = more && err == nil && iterator.Next() {
		more, err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (m *machine) readRestoreState(reader pebble.Reader) (state *backuppb.RestoreState, err error) {
	err = scanRange(reader, m.makeKey(restoreStateTag), m.makeKey(restoreStateTag+1),
		func(_, value []byte) (bool, error) {
			state = new(backuppb.RestoreState)
			return false, state.UnmarshalVT(value)
		})
	return state, err
}

// Load implements multiraft.StateMachine.
func (m *machine) Load(reader pebble.Reader) (err error) {
	if m.restore, err = m.readRestoreState(reader); err != nil {
		return err
	}
	return m.StateMachine.Load(reader)
}

// Apply implements multiraft.StateMachine. The result of this package's commands
// is the error of a refusal, or nil.
func (m *machine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	if current := m.capture.Load(); current != nil && m.clock.Latest() > current.backup.TimeNanoseconds {
		current.takeSnapshot()
	}
	m.snapshotDueCuts()
	if encoded[0] != commandTag {
		if m.restore.GetIsImporting() {
			return &namespace.Result{
				Err: fserr.New(fserr.Unavailable, "shard %d is being restored from a backup", m.id),
			}, nil
		}
		return m.StateMachine.Apply(batch, m.restore.GetIndexOffset()+index, encoded)
	}
	command := new(backuppb.Command)
	if err := command.UnmarshalVT(encoded[1:]); err != nil {
		return nil, fmt.Errorf("decode backup command %d of shard %d: %w", index, m.id, err)
	}
	if err := checkOwnership(m.GetShardRecord(), ids.Inode(command.GetUpdateSeries().GetDirectory())); err != nil {
		return err, nil
	}
	switch action := command.Action.(type) {
	case *backuppb.Command_AddMarks:
		return nil, m.addMarks(batch, action.AddMarks)
	case *backuppb.Command_Release:
		return nil, m.deleteHold(batch, action.Release)
	case *backuppb.Command_Confirm:
		return m.applyConfirmation(batch, action.Confirm)
	case *backuppb.Command_ReleaseAbandoned:
		return m.releaseAbandonedHold(batch, action.ReleaseAbandoned)
	case *backuppb.Command_UpdateSeries:
		return m.applySeriesUpdate(batch, action.UpdateSeries)
	case *backuppb.Command_Restore:
		return m.applyRestoreStep(batch, action.Restore)
	}
	return nil, fmt.Errorf("backup command %d of shard %d has an action that this release does not know",
		index, m.id)
}

// checkOwnership fails while the shard is frozen, and if a split has moved directory, which may be 0 (N8).
func checkOwnership(record *shardpb.ShardRecord, directory ids.Inode) error {
	switch {
	case record.IsFrozen():
		return namespace.CheckServing(record, 0)
	case directory != 0:
		return namespace.CheckOwnership(record, directory)
	default:
		return nil
	}
}

func (m *machine) deleteHold(batch *pebble.Batch, backupID uint64) error {
	start := m.makeBackupKey(marksTag, backupID)
	return errors.Join(
		batch.Delete(m.makeBackupKey(backupTag, backupID), nil),
		batch.DeleteRange(start, append(slices.Clip(start), endTag), nil),
	)
}

func (m *machine) addMarks(batch *pebble.Batch, chunk *backuppb.MarkChunk) error {
	description, err := chunk.Backup.MarshalVT()
	return errors.Join(err,
		batch.Set(m.makeBackupKey(backupTag, chunk.Backup.Id), description, nil),
		batch.Set(binary.BigEndian.AppendUint32(m.makeBackupKey(marksTag, chunk.Backup.Id), chunk.Index),
			chunk.Marks, nil),
	)
}

func (m *machine) applyRestoreStep(batch *pebble.Batch, step *backuppb.RestoreStep) (any, error) {
	if step.Attempt < m.restore.GetAttempt() {
		return fserr.New(fserr.Conflict, "another restore has begun on shard %d", m.id), nil
	}
	isSameRestore := m.restore != nil && m.restore.RestoreId == step.RestoreId
	if isSameRestore && step.Sequence < m.restore.NextSequence {
		return nil, nil
	}
	if _, isClear := step.Action.(*backuppb.RestoreStep_Clear); !isClear &&
		(!isSameRestore || step.Sequence != m.restore.NextSequence) {
		return fserr.New(fserr.Conflict, "step %d of restore %016x is out of order on shard %d",
			step.Sequence, step.RestoreId, m.id), nil
	}
	var err error
	switch action := step.Action.(type) {
	case *backuppb.RestoreStep_Clear:
		m.restore = &backuppb.RestoreState{
			RestoreId: step.RestoreId, IsImporting: true, IndexOffset: action.Clear, Attempt: step.Attempt,
		}
		err = batch.DeleteRange(m.makeKey(), m.makeKey(endTag), nil)
	case *backuppb.RestoreStep_Write:
		for index, key := range action.Write.Keys {
			value := action.Write.Values[index]
			if m.restore.ValuePrefix != nil {
				value, m.restore.ValuePrefix = append(m.restore.ValuePrefix, value...), nil
			}
			err = errors.Join(err, batch.Set(m.makeKey(key...), value, nil))
		}
	case *backuppb.RestoreStep_ValuePrefix:
		m.restore.ValuePrefix = append(m.restore.ValuePrefix, action.ValuePrefix...)
	case *backuppb.RestoreStep_Load:
		err = m.StateMachine.Load(batch)
	case *backuppb.RestoreStep_Activate:
		m.restore.IsImporting = false
	}
	m.restore.NextSequence = step.Sequence + 1
	state, marshalErr := m.restore.MarshalVT()
	return nil, errors.Join(err, marshalErr, batch.Set(m.makeKey(restoreStateTag), state, nil))
}
