package blockstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	probeFileName = "PROBE"
	// minActivityBytes is counted for a smaller read or write, which still costs a seek.
	minActivityBytes = 16 << 10
)

// Activity counts the work that a store has completed since it was opened.
type Activity struct {
	// WrittenBytes rises only after a sync, so it shows that the disk responds.
	WrittenBytes uint64
	ReadBytes    uint64
}

// GetActivity returns the current counts. It never waits for the disk.
func (store *Store) GetActivity() Activity {
	return Activity{WrittenBytes: store.writtenBytes.Load(), ReadBytes: store.readBytes.Load()}
}

// ProbeDisk returns an error unless the index is usable, a page can be written, synced
// and read back, and each appender that has failed works again. A lack of space or of
// descriptors is no fault of the disk.
func (store *Store) ProbeDisk() error {
	if fatalError := store.fatalError.Load(); fatalError != nil {
		return fatalError
	}
	if err := store.acquire(); err != nil {
		return err
	}
	defer store.release()
	store.restoreReserveFile()
	fs := store.options.FS
	file, err := fs.OpenReadWrite(fs.PathJoin(store.options.Directory, probeFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(rewritePage(file), file.Close())
	}
	for _, appender := range store.appenders {
		if err == nil && appender.hasFailed.Load() {
			err = appender.append() // An empty batch starts a segment.
		}
	}
	for _, shortage := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE} {
		if errors.Is(err, shortage) {
			return nil
		}
	}
	return err
}

// handleFatalError records err, or panics in an open store without Options.SurvivesFatalErrors.
// It never returns, because Pebble must not continue after a fatal error.
func (store *Store) handleFatalError(err error) {
	if !store.options.SurvivesFatalErrors && store.isOpen.Load() {
		panic(err)
	}
	store.options.Logger.Error("block index failed permanently", "error", err)
	store.fatalError.Store(err)
	select {}
}

func rewritePage(file vfs.File) (err error) {
	// A mapping has the alignment that direct I/O needs.
	buffer, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.Munmap(buffer)) }()
	written, read := buffer[:pageSize], buffer[pageSize:]
	copy(written, rand.Text())
	enableDirectIO(file)
	if _, err := file.WriteAt(written, 0); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	if _, err := file.ReadAt(read, 0); err != nil {
		return err
	}
	if !bytes.Equal(read, written) {
		return fmt.Errorf("the file %s does not hold the bytes that were just written to it", probeFileName)
	}
	return nil
}
