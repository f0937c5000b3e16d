package client

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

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

	// Exactly one of these is set. position guards the state of directory.
	reader    *filedata.Reader
	writer    *filedata.Writer
	directory *directoryReader

	// position serializes Read, Write, Seek and ReadDir. It is locked before mu.
	position struct {
		sync.Mutex
		offset int64
	}

	mu struct {
		sync.Mutex
		// attributes is as of the open or the latest save or rebase.
		attributes *namespacepb.Attributes
		// isFollowing is set until the working copy is first used. Until then
		// it stands for the newest version (F2).
		isFollowing bool
		// lockSession holds the file's lock, or is 0.
		lockSession ids.SessionID
		// mayHoldLock is set if a lock call timed out, and may have taken the lock.
		mayHoldLock bool
	}
}

// Name returns the path that was opened.
func (f *File) Name() string {
	return f.path
}

func (f *File) wrapError(operation string, err error) error {
	return wrapPathError(operation, f.path, err)
}

// beginAccess checks that the file's contents are open for access, and fixes
// the version on which the working copy is based.
func (f *File) beginAccess(access namespacepb.Access) error {
	switch {
	case f.isClosed.Load():
		return fs.ErrClosed
	case f.access&access != access:
		return syscall.EBADF
	case f.directory != nil:
		return syscall.EISDIR
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.mu.isFollowing {
		return nil
	}
	newest, err := f.client.meta.GetState(f.ctx, f.inode)
	if err == nil {
		err = f.rebaseLocked(newest.InodeState, newest.Epoch)
	}
	return err
}

// rebaseLocked moves a working copy without unsaved changes to a newer version.
func (f *File) rebaseLocked(newest *namespacepb.InodeState, epoch ids.Epoch) error {
	isRebased, err := f.writer.Rebase(f.ctx, filedata.NewVersion(newest, epoch))
	if err != nil {
		return err
	}
	if f.mu.isFollowing = false; isRebased {
		f.mu.attributes = newest.Attributes
	}
	return nil
}

func (f *File) getSize() int64 {
	switch {
	case f.reader != nil:
		return f.reader.Size()
	case f.writer != nil:
		return f.writer.GetStatus().Size
	default:
		return 0
	}
}

func (f *File) getContents() filedata.Source {
	if f.reader != nil {
		return f.reader
	}
	return f.writer
}

// ReadAt implements io.ReaderAt. Every byte is verified against its block's hash.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := cmp.Or(checkOffset(offset), f.beginAccess(namespacepb.AccessRead)); err != nil {
		return 0, f.wrapError("read", err)
	}
	count, err := f.getContents().ReadAt(f.ctx, buffer, offset)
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
	err := f.beginWriteAt(offset)
	if err == nil {
		err = f.writer.WriteAt(f.ctx, data, offset)
	}
	if err != nil {
		return 0, f.wrapError("write", err)
	}
	return len(data), nil
}

// beginWriteAt refuses an appender, whose save would then replace the bytes of
// other appenders (F4).
func (f *File) beginWriteAt(offset int64) error {
	err := cmp.Or(checkOffset(offset), f.beginAccess(namespacepb.AccessWrite))
	if err == nil && f.isAppending {
		return syscall.EINVAL
	}
	return err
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
	err := f.beginAccess(namespacepb.AccessWrite)
	if err == nil {
		err = f.writer.Append(f.ctx, data)
	}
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
	if err := f.beginAccess(0); err != nil {
		return 0, f.wrapError("seek", err)
	}
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.position.offset
	case io.SeekEnd:
		offset += f.getSize()
	default:
		return 0, f.wrapError("seek", syscall.EINVAL)
	}
	if err := checkOffset(offset); err != nil {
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
	err := cmp.Or(checkOffset(size), f.beginAccess(namespacepb.AccessWrite))
	if err == nil {
		err = f.writer.Truncate(size)
	}
	return f.wrapError("truncate", err)
}

// CopyRange copies up to length bytes of source to offset by sharing blocks, and
// returns the count, which is short only at the end of source. It fails with EINVAL
// after O_APPEND, and if source is f and the ranges overlap.
func (f *File) CopyRange(source *File, sourceOffset, offset, length int64) (int64, error) {
	if err := cmp.Or(checkOffset(sourceOffset), source.beginAccess(namespacepb.AccessRead)); err != nil {
		return 0, source.wrapError("copy", err)
	}
	if err := cmp.Or(checkOffset(length), f.beginWriteAt(offset)); err != nil {
		return 0, f.wrapError("copy", err)
	}
	count, err := f.writer.CopyRange(f.ctx, source.getContents(), sourceOffset, offset, length)
	return count, f.wrapError("copy", err)
}

// Stat describes the version that is open, or the working copy.
func (f *File) Stat() (fs.FileInfo, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isClosed.Load() {
		return nil, f.wrapError("stat", fs.ErrClosed)
	}
	attributes := f.mu.attributes
	if f.directory != nil || f.mu.isFollowing {
		state, err := f.client.meta.GetState(f.ctx, f.inode)
		if err != nil {
			return nil, f.wrapError("stat", err)
		}
		attributes = state.Attributes
	} else if f.writer != nil {
		if status := f.writer.GetStatus(); status.Dirty {
			attributes = attributes.CloneVT()
			attributes.Size, attributes.MtimeNs = uint64(status.Size), status.ModifyTime
		}
	}
	return newFileInfo(f.path, attributes), nil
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
	var entries []fs.DirEntry
	for !f.directory.isAtEnd && (limit <= 0 || len(entries) < limit) {
		nodes, err := f.directory.readPage(f.ctx, limit-len(entries))
		if err != nil {
			return entries, f.wrapError("readdir", err)
		}
		for _, node := range nodes {
			entries = append(entries, f.directory.newDirEntry(node))
		}
	}
	if limit > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, nil
}

// Sync saves the working copy as a new version. When it returns nil, every block
// is on three nodes and every later open sees this version or a newer one. After
// a failure the previous version stays intact, and the File cannot save again.
func (f *File) Sync() error {
	if f.isClosed.Load() {
		return f.wrapError("sync", fs.ErrClosed)
	}
	return f.wrapError("sync", f.saveVersion())
}

func (f *File) saveVersion() error {
	if f.writer == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	saved, err := f.writer.Save(f.ctx, filedata.SaveOptions{Session: f.mu.lockSession})
	if err == nil && saved != nil {
		f.mu.attributes = saved.State.Attributes
	}
	return err
}

// Close saves like Sync, then releases the file and its lock.
func (f *File) Close() error {
	if f.isClosed.Swap(true) {
		return f.wrapError("close", fs.ErrClosed)
	}
	saveErr := f.saveVersion()
	return f.wrapError("close", cmp.Or(saveErr, f.releaseResources()))
}

// Discard closes the file without saving. It does nothing after Close, so it
// can be deferred.
func (f *File) Discard() {
	if !f.isClosed.Swap(true) {
		_ = f.releaseResources() // A lock that cannot be released ends with the session.
	}
}

func (f *File) releaseResources() error {
	if f.reader != nil {
		f.reader.Close()
	}
	if f.writer != nil {
		f.writer.Close()
	}
	return f.releaseLock()
}
