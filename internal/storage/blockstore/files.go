package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/dirsync"
)

const (
	segmentDirectoryName = "segments"
	segmentSuffix        = ".segment"

	// maxOpenSegments bounds the idle descriptors that are kept for reading.
	maxOpenSegments = 512
)

// segmentFiles is the directory of segment files, with a cache of descriptors.
type segmentFiles struct {
	fs        vfs.FS
	directory string
	// lastID is at least every id in the directory and in the index.
	lastID atomic.Uint64

	mu      sync.Mutex
	readers map[segmentID]*segmentReader
}

// segmentReader is a descriptor that closes when its last reference is
// released. The cache holds one reference.
type segmentReader struct {
	vfs.File
	referenceCount atomic.Int32
}

func (reader *segmentReader) release() {
	if reader.referenceCount.Add(-1) == 0 {
		_ = reader.Close() // A read-only descriptor has nothing to lose.
	}
}

func newSegmentFiles(fileSystem vfs.FS, storeDirectory string) *segmentFiles {
	return &segmentFiles{
		fs:        fileSystem,
		directory: fileSystem.PathJoin(storeDirectory, segmentDirectoryName),
		readers:   make(map[segmentID]*segmentReader),
	}
}

func (files *segmentFiles) getPath(id segmentID) string {
	return files.fs.PathJoin(files.directory, fmt.Sprintf("%012d%s", id, segmentSuffix))
}

// listIDs returns the id of every segment file.
func (files *segmentFiles) listIDs() (ids []segmentID, err error) {
	names, err := files.fs.List(files.directory)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if id, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			ids = append(ids, segmentID(id))
		}
	}
	return ids, err
}

// listSizes returns the size of every segment file.
func (files *segmentFiles) listSizes() (map[segmentID]int64, error) {
	ids, err := files.listIDs()
	if err != nil {
		return nil, err
	}
	sizes := make(map[segmentID]int64, len(ids))
	for _, id := range ids {
		info, err := files.fs.Stat(files.getPath(id))
		if err != nil {
			return nil, err
		}
		sizes[id] = info.Size()
	}
	return sizes, nil
}

// create returns a new segment that is empty and has a durable directory entry.
func (files *segmentFiles) create() (segmentID, vfs.File, error) {
	id := segmentID(files.lastID.Add(1))
	file, err := files.fs.OpenReadWrite(files.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, nil, err
	}
	if err := dirsync.Sync(files.fs, files.directory); err != nil {
		return 0, nil, errors.Join(err, file.Close(), files.fs.Remove(files.getPath(id)))
	}
	return id, file, nil
}

// openReader returns a descriptor that the caller must release.
func (files *segmentFiles) openReader(id segmentID) (*segmentReader, error) {
	files.mu.Lock()
	defer files.mu.Unlock()
	reader := files.readers[id]
	if reader == nil {
		file, err := files.fs.Open(files.getPath(id))
		if err != nil {
			return nil, err
		}
		// The next record in a segment is an unrelated block.
		adviseKernel(file, func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) })
		for victim := range files.readers { // Map order makes the eviction random.
			if len(files.readers) < maxOpenSegments {
				break
			}
			files.evictLocked(victim)
		}
		reader = &segmentReader{File: file}
		reader.referenceCount.Store(1)
		files.readers[id] = reader
	}
	reader.referenceCount.Add(1)
	return reader, nil
}

func (files *segmentFiles) evictLocked(id segmentID) {
	if reader := files.readers[id]; reader != nil {
		delete(files.readers, id)
		reader.release()
	}
}

// remove durably deletes segment files. Reads in progress complete.
func (files *segmentFiles) remove(ids []segmentID) error {
	for _, id := range ids {
		if err := files.fs.Remove(files.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		files.mu.Lock()
		reader := files.readers[id]
		delete(files.readers, id)
		files.mu.Unlock()
		if reader != nil {
			reader.release() // The last close frees the extents, which is too slow for the lock.
		}
	}
	return dirsync.Sync(files.fs, files.directory)
}

func (files *segmentFiles) close() {
	files.mu.Lock()
	defer files.mu.Unlock()
	for id := range files.readers {
		files.evictLocked(id)
	}
}

// makeDurableDirectory creates path and its missing ancestors, and syncs the
// parent of each.
func makeDurableDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := makeDurableDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return dirsync.Sync(fileSystem, parent)
}
