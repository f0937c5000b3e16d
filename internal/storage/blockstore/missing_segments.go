package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"syscall"
)

// A descriptor keeps working after another program has deleted or replaced its file, but a restart loses that file.

// checkPath returns an error unless the path of the writer's segment still leads to the writer's file.
func (files *segmentFiles) checkPath(writer *segmentWriter) error {
	named, err := files.fs.Stat(writer.path)
	if err != nil {
		return fmt.Errorf("find segment %d after writing it: %w", writer.id, err)
	}
	if writer.inodeNumber != getInodeNumber(named) {
		return fmt.Errorf("another file has replaced %q", writer.path)
	}
	return nil
}

// getInodeNumber returns 0 for a file system without inodes.
func getInodeNumber(info fs.FileInfo) uint64 {
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return status.Ino
	}
	return 0
}

// markMissingSegments marks as corrupt the blocks of the segments that have no file.
func (store *Store) markMissingSegments() error {
	if err := store.acquire(); err != nil {
		return err
	}
	defer store.release()
	missing := store.index.copySegments() // A file is created before its index entry, so the listing comes second.
	listed, err := store.files.listIDs()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, id := range listed {
		delete(missing, id)
	}
	maps.DeleteFunc(missing, func(_ segmentID, state segmentState) bool { return state.liveCount == 0 })
	if len(missing) == 0 {
		return nil
	}
	return store.markCorruptBlocks(func(existing entry) bool { return missing[existing.segment].liveCount > 0 })
}
