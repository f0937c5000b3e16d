package namespace

import (
	"cmp"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The target of a split has no ShardRecord, and so serves nothing, until its Initialize entry.

func (e *execution) importKeys(request *shardpb.ImportRequest) error {
	state, err := readRecord[shardpb.ImportState](e.batch, e.makeKey(tableImport))
	order := cmp.Or(
		cmp.Compare(request.RecoveryVersion, state.GetRecoveryVersion()),
		cmp.Compare(request.Attempt, state.GetAttempt()))
	switch {
	case err != nil:
		return err
	case e.shard != nil || order < 0:
		return fserr.New(fserr.Conflict, "attempt %d at filling shard %d has ended", request.Attempt, e.machine.group)
	case order > 0 && request.Sequence == 0:
		state = &shardpb.ImportState{Attempt: request.Attempt, RecoveryVersion: request.RecoveryVersion}
		err = e.deleteAllKeys()
	case order > 0 || request.Sequence > state.GetNextSequence():
		return fserr.New(fserr.Conflict, "request %d of attempt %d is out of order", request.Sequence, request.Attempt)
	}
	if err == nil && request.Sequence == state.NextSequence {
		state.NextSequence, state.SourceRecord = request.Sequence+1, request.SourceRecord
		state.ValuePrefix = append(state.ValuePrefix, request.ValuePrefix...)
		if last := len(request.Values) - 1; last >= 0 && state.ValuePrefix != nil {
			request.Values[last], state.ValuePrefix = append(state.ValuePrefix, request.Values[last]...), nil
		}
		err = errors.Join(e.writeImportedKeys(request), writeRecord(e.batch, e.makeKey(tableImport), state))
	}
	if e.result.MovedUsage = new(shardpb.MovedUsage); err == nil && request.SourceRecord != nil {
		e.result.MovedUsage.Quotas, err = e.readImportedUsage()
	}
	return err
}

func (e *execution) deleteAllKeys() error {
	return e.batch.DeleteRange(e.prefix, key(e.prefix).getPrefixRange().end, nil)
}

// writeImportedKeys also keeps tableImportedUsage equal to the usage of the imported inodes.
func (e *execution) writeImportedKeys(request *shardpb.ImportRequest) error {
	usages := make(map[uint64]*namespacepb.Usage)
	countInode := func(k key, value []byte, sign int64) error {
		inode, err := decodeRecord[shardpb.InodeRecord](k, value)
		if project := inode.GetAttributes().GetProject(); project != 0 {
			usages[project] = addCountedUsage(usages[project], inode, sign)
		}
		return err
	}
	writeKey := func(suffix, value []byte, isDeleted bool) error {
		k := e.makeKey(table(suffix[0])).addBytes(suffix[1:]...)
		if k.getTable() == tableInode {
			previous, _, err := readValue(e.batch, k)
			if err := errors.Join(err, countInode(k, previous, -1), countInode(k, value, 1)); err != nil {
				return err
			}
		}
		if isDeleted {
			return e.batch.Delete(k, nil)
		}
		return e.batch.Set(k, value, nil)
	}
	var err error
	for index, suffix := range request.Keys {
		err = cmp.Or(err, writeKey(suffix, request.Values[index], false))
	}
	for _, suffix := range request.DeletedKeys {
		err = cmp.Or(err, writeKey(suffix, nil, true))
	}
	for project, usage := range usages {
		k := e.makeKey(tableImportedUsage).addNumber(project)
		stored, readErr := readRecord[namespacepb.Usage](e.batch, k)
		usage.Bytes, usage.Inodes = usage.Bytes+stored.GetBytes(), usage.Inodes+stored.GetInodes()
		err = cmp.Or(err, readErr, writeRecord(e.batch, k, usage))
	}
	return err
}

func (e *execution) readImportedUsage() (quotas []*namespacepb.Quota, err error) {
	keys := e.makeKey(tableImportedUsage).getPrefixRange()
	err = scanRecords(e.batch, keys, func(k key, usage *namespacepb.Usage) error {
		quotas = append(quotas, &namespacepb.Quota{Project: k.getNumber(tableKeyLength), LocalUsage: usage})
		return nil
	})
	return quotas, err
}

// activateTarget is the Initialize entry of a target, which its leader logs once the split is committed.
func (e *execution) activateTarget(source *shardpb.ShardRecord) error {
	movedUsage, err := e.readImportedUsage()
	if err != nil {
		return err
	}
	histories := e.makeKey(tableProjectHistory).getPrefixRange()
	err = errors.Join(
		e.divideQuotas(movedUsage, true),
		deleteRange(e.batch, e.makeKey(tableImportedUsage).getPrefixRange()),
		e.batch.Delete(e.makeKey(tableImport), nil),
		scanRecords(e.batch, histories, func(_ key, history *namespacepb.ProjectHistory) error {
			history.DiscardedBytes, history.DiscardedItemCount, history.DiscardedClockNs = 0, 0, 0
			return e.writeProjectHistory(history)
		}),
	)
	if err != nil {
		return err
	}
	e.shard, e.result.HasSetLongLeases = source, true
	e.shard.IndexOffset, e.shard.ProjectChanges = source.Split.FreezeIndex, nil
	return e.resumeWithSlots(source.Split.SlotBitmap)
}
