package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A mount fences the processes that have lost a lock of an earlier mount at its path, as lost_locks.go
// describes. A predecessor that is stopping still holds its locks, and may grant more.

const predecessorPollInterval = time.Second

// Registry stores the lock holders and writers of a mount for its successors, and reads those of its predecessors.
type Registry struct {
	meta       *metaclient.Client
	logger     *slog.Logger
	prefix     string
	mountStart procfs.Instant
	// GetDevice returns the st_dev of the mount.
	GetDevice func() (uint64, error)
	// isDisconnected is set by KeepRecords.
	isDisconnected atomic.Bool
	// inherited maps the path of each record of a predecessor to its *inheritedHolder.
	inherited sync.Map
	// writerDirectory is nil unless the mount records its writable handles. writerDirectoryMu orders its changes.
	writerDirectory   atomic.Pointer[string]
	writerDirectoryMu sync.Mutex
	isStopping        bool
	// writerRecords maps a Handle to the path of its record.
	writerRecords sync.Map
}

type inheritedHolder struct {
	holderRecord
	// isLost is set once the shard has shown that the lock has ended.
	isLost atomic.Bool
}

// NewRegistry returns the registry of mountPath. getDevice returns the st_dev of the mount.
func NewRegistry(
	mountPath string, getDevice func() (uint64, error), meta *metaclient.Client, logger *slog.Logger,
) *Registry {
	r := &Registry{
		meta: meta, logger: logger, prefix: getHolderRecordPrefix(mountPath), GetDevice: getDevice,
		mountStart: procfs.ReadStart(procfs.ThreadID(os.Getpid())),
	}
	r.readPredecessors()
	r.joinWriterDirectory()
	return r
}

// WatchPredecessors follows the records of earlier mounts until ctx ends.
func (r *Registry) WatchPredecessors(ctx context.Context) {
	for ; ctx.Err() == nil; ctxtime.SleepUntilTick(ctx, predecessorPollInterval) {
		r.readPredecessors()
		r.leaveUnusedWriterDirectory()
	}
}

// KeepRecords must precede the release of handles that their processes may still have open.
func (r *Registry) KeepRecords() { r.isDisconnected.Store(true) }

// addRecord stores that process holds a lock of owner through h, and returns the argument for removeRecords.
func (r *Registry) addRecord(
	h Handle, owner Owner, session ids.SessionID, process procfs.Ancestor,
) (path string, _ error) {
	device, err := r.GetDevice()
	if err == nil {
		record := holderRecord{r.mountStart, device, h.GetInode(), owner, session, process, h.GetFlags()}
		path, err = record.createFile(r.prefix)
	}
	if err != nil {
		r.logger.Error("refused a lock whose holder cannot be recorded", "inode", h.GetInode(), "error", err)
		return "", syscall.ENOLCK
	}
	return path, nil
}

func (r *Registry) removeRecords(paths ...string) {
	for _, path := range paths {
		if !r.isDisconnected.Load() {
			_ = os.Remove(path) // A successor removes what remains.
		}
	}
}

// readPredecessors updates r.inherited, and removes the records of exited mounts whose holders have closed the file.
func (r *Registry) readPredecessors() {
	records := readHolderRecords(r.prefix)
	for path, record := range records {
		switch {
		case record.mountStart == r.mountStart:
		case procfs.IsRunning(record.mountStart) || record.isFileOpen():
			r.inherited.LoadOrStore(path, &inheritedHolder{holderRecord: record})
		default:
			r.removeRecords(path)
			delete(records, path)
		}
	}
	for path := range r.inherited.Range {
		if _, exists := records[path.(string)]; !exists {
			r.inherited.Delete(path)
		}
	}
}

func (r holderRecord) isFileOpen() bool {
	return r.process.MayHaveOpenFile(r.device, uint64(r.inode), r.flags)
}

// checkCaller fails if a thread of ctx may descend from the holder of a predecessor's lost lock. With asksShard
// it also detects the loss by a predecessor that still runs. r may be nil.
func (r *Registry) checkCaller(ctx context.Context, asksShard bool) error {
	if r == nil {
		return nil
	}
	for path, value := range r.inherited.Range {
		holder := value.(*inheritedHolder)
		if !slices.ContainsFunc(procfs.GetThreads(ctx), holder.process.MayHaveDescendant) {
			continue
		}
		isLost := holder.isLost.Load() || !procfs.IsRunning(holder.mountStart)
		if !isLost && asksShard {
			isHeld, err := r.meta.HasLock(
				ctx, holder.inode, holder.owner.Class, holder.session, holder.owner.ID)
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return err
			}
			isLost = !isHeld
			// The predecessor removes a record after the unlock.
			for start := time.Now(); isLost && isOwnFile(path.(string)) && time.Since(start) < releaseTimeout; {
				time.Sleep(releasePollInterval)
			}
			holder.isLost.Store(isLost)
		}
		if isLost && isOwnFile(path.(string)) && holder.isFileOpen() {
			return fmt.Errorf("process %d lost its lock on inode %d with an earlier mount; it and its possible "+
				"descendants are refused until they close that file in the earlier mount: %w",
				holder.process.Process, holder.inode, syscall.EIO)
		}
	}
	return nil
}
