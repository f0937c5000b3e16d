package client

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// readReportInterval is the least time between two reports of a File's reads to its shard.
const readReportInterval = 100 * time.Millisecond

// File is an open file or directory. It keeps working after the file is renamed
// or removed. It is safe for concurrent use.
type File struct {
	ctx         context.Context
	client      *Client
	path        string
	inode       ids.Inode
	access      namespacepb.Access
	isAppending bool
	lockOwner   uint64
	isClosed    atomic.Bool
	// readReportNs is the cluster time of the last report by reportRead.
	readReportNs atomic.Int64

	handle *openfile.Handle
	// calls counts the calls on handle. callsMu orders their starts against the setting of isClosed.
	calls   sync.WaitGroup
	callsMu sync.Mutex
	// endLockWaits ends lockWaitCtx, and with it the waits of Lock and LockRange.
	lockWaitCtx  context.Context
	endLockWaits context.CancelFunc
	// directory is nil for a regular file. position guards its state.
	directory *treeclient.DirectoryReader

	// position serializes Read, Write, Seek and ReadDir.
	position struct {
		sync.Mutex
		offset int64
	}
}

// Name returns the path that was opened.
func (f *File) Name() string {
	return f.path
}

func (f *File) wrapError(operation string, err error) error {
	return treeclient.WrapPathError(operation, f.path, err)
}

// useHandle runs use unless the file is closed.
func (f *File) useHandle(use func() error) error {
	f.callsMu.Lock()
	if f.isClosed.Load() {
		f.callsMu.Unlock()
		return fs.ErrClosed
	}
	f.calls.Add(1)
	f.callsMu.Unlock()
	defer f.calls.Done()
	return use()
}

// useContents is useHandle for a call that needs access to the file's contents.
func (f *File) useContents(access namespacepb.Access, use func() error) error {
	return f.useHandle(func() error {
		switch {
		case f.access&access != access:
			return syscall.EBADF
		case f.directory != nil:
			return syscall.EISDIR
		default:
			return use()
		}
	})
}

func (f *File) getSize() int64 {
	return f.handle.GetSize()
}

func (f *File) getActor() openfile.Actor {
	return openfile.Actor{Caller: f.client.tree.Caller}
}

// reportRead advances the atime, and keeps another client's prompt save from taking an earlier mtime.
func (f *File) reportRead() {
	if now := f.client.tree.Core.Clock.Now(); time.Duration(now-f.readReportNs.Load()) >= readReportInterval {
		f.readReportNs.Store(now)
		f.client.tree.Core.Meta.ReportUnleasedRead(f.inode)
		f.handle.RecordAccess()
	}
}

// ReadAt implements io.ReaderAt. Every byte is verified against its block's hash.
func (f *File) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.useContents(namespacepb.AccessRead, func() error {
		if err := checkOffset(offset); err != nil {
			return err
		}
		f.reportRead()
		borrowed, err := f.handle.Read(f.ctx, 0, buffer, offset)
		defer borrowed.Release()
		count = copy(buffer, borrowed.Data)
		return err
	})
	if err == nil && count < len(buffer) {
		return count, io.EOF
	}
	return count, f.wrapError("read", err)
}

// Read implements io.Reader.
func (f *File) Read(buffer []byte) (int, error) {
	f.position.Lock()
	defer f.position.Unlock()
	count, err := f.ReadAt(buffer, f.position.offset)
	f.position.offset += int64(count)
	if count > 0 && err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		err = nil
	}
	return count, err
}

// WriteAt implements io.WriterAt. It fails with EINVAL after O_APPEND.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	err := f.useContents(namespacepb.AccessWrite, func() error {
		if err := f.checkWriteOffset(offset); err != nil {
			return err
		}
		return f.handle.WriteAt(f.ctx, f.getActor(), data, offset)
	})
	if err != nil {
		return 0, f.wrapError("write", err)
	}
	return len(data), nil
}

// checkWriteOffset refuses an appender, whose save would then replace the bytes of
// other appenders (F4).
func (f *File) checkWriteOffset(offset int64) error {
	if f.isAppending {
		return syscall.EINVAL
	}
	return checkOffset(offset)
}

// Write implements io.Writer. After O_APPEND, a save adds the written bytes to
// the newest version, so concurrent appenders lose nothing.
func (f *File) Write(data []byte) (int, error) {
	f.position.Lock()
	defer f.position.Unlock()
	if !f.isAppending {
		count, err := f.WriteAt(data, f.position.offset)
		f.position.offset += int64(count)
		return count, err
	}
	err := f.useContents(namespacepb.AccessWrite, func() error { return f.handle.Append(f.ctx, f.getActor(), data) })
	if err != nil {
		return 0, f.wrapError("write", err)
	}
	f.position.offset = f.getSize()
	return len(data), nil
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	f.position.Lock()
	defer f.position.Unlock()
	err := f.useContents(0, func() error {
		switch whence {
		case io.SeekStart:
		case io.SeekCurrent:
			offset += f.position.offset
		case io.SeekEnd:
			attributes, err := f.handle.StatForSize(f.ctx, 0)
			if err != nil {
				return err
			}
			offset += int64(attributes.Size)
		default:
			return syscall.EINVAL
		}
		return checkOffset(offset)
	})
	if err != nil {
		return 0, f.wrapError("seek", err)
	}
	f.position.offset = offset
	return offset, nil
}

func checkOffset(offset int64) error {
	if offset < 0 {
		return syscall.EINVAL
	}
	return nil
}

// Truncate cuts or zero-extends the working copy.
func (f *File) Truncate(size int64) error {
	return f.wrapError("truncate", f.useContents(namespacepb.AccessWrite, func() error {
		if err := checkOffset(size); err != nil {
			return err
		}
		return f.handle.Truncate(f.ctx, f.getActor(), size)
	}))
}

// CopyRange copies up to length bytes of source to offset by sharing blocks, and
// returns the count, which is short only at the end of source. It fails with EINVAL
// after O_APPEND, and if source is f and the ranges overlap. No block is even read
// if source was opened just before the call.
func (f *File) CopyRange(source *File, sourceOffset, offset, length int64) (count int64, err error) {
	copyRange := func() (err error) {
		if err := cmp.Or(checkOffset(sourceOffset), checkOffset(length), f.checkWriteOffset(offset)); err != nil {
			return err
		}
		source.reportRead()
		count, err = f.handle.CopyNewestRange(f.ctx, f.getActor(), source.handle, sourceOffset, offset, length)
		return err
	}
	err = source.useContents(namespacepb.AccessRead, func() error {
		return f.wrapError("copy", f.useContents(namespacepb.AccessWrite, copyRange))
	})
	return count, source.wrapError("copy", err)
}

// Stat describes the version that is open, or the working copy.
func (f *File) Stat() (fs.FileInfo, error) {
	var attributes *namespacepb.Attributes
	var version uint64
	err := f.useHandle(func() error {
		if f.directory != nil {
			state, err := f.client.tree.Meta.GetState(f.ctx, f.inode)
			attributes = state.GetAttributes()
			return err
		}
		current, err := f.handle.Stat(f.ctx)
		attributes, version = current.Attributes, f.handle.GetVersionID()
		return err
	})
	if err != nil {
		return nil, f.wrapError("stat", err)
	}
	return newFileInfo(f.path, attributes, version), nil
}

// ReadDir implements fs.ReadDirFile. Entries are sorted by name.
func (f *File) ReadDir(limit int) ([]fs.DirEntry, error) {
	f.position.Lock()
	defer f.position.Unlock()
	if f.isClosed.Load() {
		return nil, f.wrapError("readdir", fs.ErrClosed)
	}
	if f.directory == nil {
		return nil, f.wrapError("readdir", syscall.ENOTDIR)
	}
	entries, err := readEntries(f.ctx, f.directory, limit)
	if err == nil && limit > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, f.wrapError("readdir", err)
}

// Sync saves the working copy as a new version. When it returns nil, every block
// is on three nodes and every later open sees this version or a newer one. After
// a failure the File cannot save again. The previous version stays, unless a commit
// that timed out has taken effect.
func (f *File) Sync() error {
	return f.wrapError("sync", f.useHandle(func() error { return f.handle.Sync(f.ctx) }))
}

// Close saves like Sync, then releases the file and its locks.
func (f *File) Close() error {
	if !f.beginClose() {
		return f.wrapError("close", fs.ErrClosed)
	}
	return f.wrapError("close", f.handle.Close(f.ctx))
}

// Discard closes the file without saving. It does nothing after Close, so it
// can be deferred.
func (f *File) Discard() {
	if f.beginClose() {
		_ = f.handle.Discard(f.ctx) // A lock that cannot be released ends with the session.
	}
}

// beginClose waits for the calls in progress. It reports false if the file was already closed.
func (f *File) beginClose() bool {
	f.callsMu.Lock()
	wasClosed := f.isClosed.Swap(true)
	f.callsMu.Unlock()
	f.endLockWaits()
	f.calls.Wait()
	return !wasClosed
}
