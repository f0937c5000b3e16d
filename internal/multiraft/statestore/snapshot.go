package statestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// SnapshotReader reads the keys of one group as of one applied index.
type SnapshotReader struct {
	State    AppliedState
	iterator *pebble.Iterator
}

// OpenSnapshot returns a reader of the group's current keys.
func (store *Store) OpenSnapshot(group ids.GroupID) (*SnapshotReader, error) {
	iterator, err := store.newGroupIterator(group)
	if err != nil {
		return nil, err
	}
	state, err := readAppliedState(iterator, group)
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	iterator.SeekGE(GetKeyPrefix(group))
	return &SnapshotReader{State: state, iterator: iterator}, nil
}

// ReadPage appends keys and values to page until it has at least pageBytes.
func (reader *SnapshotReader) ReadPage(page []byte, pageBytes int) (_ []byte, isLast bool, err error) {
	for ; reader.iterator.Valid() && len(page) < pageBytes; reader.iterator.Next() {
		value, err := reader.iterator.ValueAndErr()
		if err != nil {
			return nil, false, err
		}
		page = appendField(appendField(page, reader.iterator.Key()), value)
	}
	return page, !reader.iterator.Valid(), reader.iterator.Error()
}

// Close releases the snapshot.
func (reader *SnapshotReader) Close() error { return reader.iterator.Close() }

func appendField(page, field []byte) []byte {
	return append(binary.AppendUvarint(page, uint64(len(field))), field...)
}

func cutField(page []byte) (field, rest []byte, ok bool) {
	length, lengthBytes := binary.Uvarint(page)
	if lengthBytes <= 0 || length > uint64(len(page)-lengthBytes) {
		return nil, nil, false
	}
	page = page[lengthBytes:]
	return page[:length], page[length:], true
}

// StagedSnapshot is a received snapshot in tables outside of the database. Each
// table has a tombstone for its part of the group's key range, so one atomic
// ingestion replaces the range and open iterators keep their view.
type StagedSnapshot struct {
	State AppliedState

	store *Store
	group ids.GroupID
	paths []string
	// writer is the open table, which starts at startKey, or nil.
	writer       *sstable.Writer
	startKey     []byte
	writtenBytes int
}

// StageSnapshot starts to receive the keys that state describes. The caller
// ends it with Discard, or with Finish and a JobInstall.
func (store *Store) StageSnapshot(group ids.GroupID, state AppliedState) (*StagedSnapshot, error) {
	staged := &StagedSnapshot{State: state, store: store, group: group}
	err := staged.openTable(makeKey(group, appliedStateTag))
	if err == nil {
		err = writeAppliedState(staged.writer.Set, group, state)
	}
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// AddPage adds the result of the next ReadPage.
func (staged *StagedSnapshot) AddPage(page []byte) error {
	prefix := GetKeyPrefix(staged.group)
	for len(page) > 0 {
		key, rest, hasKey := cutField(page)
		value, rest, hasValue := cutField(rest)
		if !hasKey || !hasValue || !bytes.HasPrefix(key, prefix) {
			return fserr.New(fserr.Invalid, "a snapshot page of group %d has a truncated or foreign key %q",
				staged.group, key)
		}
		if staged.writtenBytes >= staged.store.stagedFileBytes {
			boundary := bytes.Clone(key)
			if err := staged.closeTable(boundary); err != nil {
				return err
			}
			if err := staged.openTable(boundary); err != nil {
				return err
			}
		}
		if err := staged.writer.Set(key, value); err != nil {
			return err
		}
		staged.writtenBytes += len(page) - len(rest)
		page = rest
	}
	return nil
}

// Finish makes the tables durable.
func (staged *StagedSnapshot) Finish() error {
	return staged.closeTable(makeKey(staged.group, endTag))
}

// Discard deletes the tables. Whatever it fails to delete, the next Open does.
func (staged *StagedSnapshot) Discard() {
	if staged.writer != nil {
		_ = staged.writer.Close()
	}
	for _, path := range staged.paths {
		_ = staged.store.options.FS.Remove(path)
	}
	staged.writer, staged.paths = nil, nil
}

func (staged *StagedSnapshot) openTable(startKey []byte) error {
	store := staged.store
	path := store.options.FS.PathJoin(store.stagingDirectory, fmt.Sprintf("%d.sst", store.stagedFileCount.Add(1)))
	file, err := store.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	staged.paths = append(staged.paths, path)
	staged.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		store.options.MakeWriterOptions(0, store.db.TableFormat()))
	staged.startKey, staged.writtenBytes = startKey, 0
	return nil
}

func (staged *StagedSnapshot) closeTable(endKey []byte) error {
	writer := staged.writer
	staged.writer = nil
	return errors.Join(writer.DeleteRange(staged.startKey, endKey), writer.Close())
}
