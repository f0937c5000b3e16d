package blockstore

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"golang.org/x/sys/unix"
)

// The index must write before the store can start or free any space. The reserve file keeps
// the space for that from other programs. It is released by halves, so that one that takes the
// released space leaves some for the next attempt.
const (
	reserveFileName     = "RESERVE"
	maxReserveFileBytes = 2 * indexMemtableBytes
	// minReleasedBytes exceeds one write of the index, which is repeated only once.
	minReleasedBytes = 256 << 10

	missingReserveAction = "the disk has no reserve file; delete a file of another program, or enlarge the disk"
)

func (store *Store) getReservePath() string {
	return store.options.FS.PathJoin(store.options.Directory, reserveFileName)
}

// restoreReserveFile allocates the reserve file, unless that would leave less free space than it holds.
func (store *Store) restoreReserveFile() {
	store.reserveMu.Lock()
	defer store.reserveMu.Unlock()
	if store.hasReserveFile {
		return
	}
	size := min(store.space.segmentBytes, maxReserveFileBytes)
	if _, freeBytes, err := measureDisk(store.options); err != nil || freeBytes < 2*size {
		return
	}
	file, err := store.options.FS.OpenReadWrite(store.getReservePath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = file.Preallocate(0, size); err == nil && file.Fd() != vfs.InvalidFd {
			err = unix.Ftruncate(int(file.Fd()), size) // Preallocate keeps the length.
		}
		err = errors.Join(err, file.Close())
	}
	if store.hasReserveFile = err == nil || errors.Is(err, errors.ErrUnsupported); !store.hasReserveFile {
		store.options.Logger.Warn("cannot allocate the reserve file", "error", err)
	}
}

// releaseExpendableFiles frees a few pages for the index to open on a full disk without a reserve file,
// as release 0.4.0 leaves it. The index must be closed, and its open reports any lack of space.
func (store *Store) releaseExpendableFiles() {
	fs, indexPath := store.options.FS, store.getIndexPath()
	_, reserveErr := fs.Stat(store.getReservePath())
	if _, freeBytes, err := measureDisk(store.options); reserveErr == nil || err != nil || freeBytes >= 16*pageSize {
		return
	}
	_ = fs.Remove(fs.PathJoin(store.options.Directory, probeFileName))
	currentManifest, _ := atomicfs.ReadMarker(fs, indexPath, "manifest")
	names, _ := fs.List(indexPath)
	for _, name := range names {
		isObsoleteManifest := strings.HasPrefix(name, "MANIFEST-") && currentManifest != "" && name != currentManifest
		if isObsoleteManifest || strings.HasPrefix(name, "OPTIONS-") { // Pebble writes its options at each open.
			_ = fs.Remove(fs.PathJoin(indexPath, name))
		}
	}
}

// checkFreeSpace fails if the index cannot write, because a failed write of its manifest would end the process.
func (store *Store) checkFreeSpace() error {
	_, reserveErr := store.options.FS.Stat(store.getReservePath())
	if _, freeBytes, err := measureDisk(store.options); reserveErr != nil && err == nil && freeBytes < pageSize {
		return fmt.Errorf("%w: %s", syscall.ENOSPC, missingReserveAction)
	}
	return nil
}

// releaseReserve halves the reserve file, or deletes it if it is short. That of release 0.6.0 has the length 0.
func (store *Store) releaseReserve() error {
	store.reserveMu.Lock()
	defer store.reserveMu.Unlock()
	store.hasReserveFile = false
	fs, path := store.options.FS, store.getReservePath()
	if info, err := fs.Stat(path); err == nil && info.Size() >= 2*minReleasedBytes {
		if file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(unix.Ftruncate(int(file.Fd()), info.Size()/2), file.Close())
			if err == nil {
				return nil
			}
		}
	}
	return fs.Remove(path)
}

// handleFullDisk runs before the index repeats a write that has failed with ENOSPC.
func (store *Store) handleFullDisk() {
	if store.releaseReserve() == nil {
		store.options.Logger.Warn("the disk is full; released space of the reserve file")
	} else {
		store.options.Logger.Error("the block index waits for free space: " + missingReserveAction)
	}
	time.Sleep(diskFullDelay)
}
