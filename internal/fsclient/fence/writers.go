package fence

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A stopping mount and its successor have separate working copies. A job that writes a file through one would get the
// saved version through the other, and would not see its own changes made there. So while both run, each records its
// writable handles, and refuses those files to the jobs of the other. Locks keep a handle current, so they end
// its record.
//
// The records are in one directory, with a subdirectory for each inode, so that a check costs one failed system call.

const (
	writerDirectoryInfix = "writers."
	// mountRecordPrefix begins the name of the record of a mount that uses that directory.
	mountRecordPrefix = "/mount."
	// releaseTimeout is how long a close that the kernel has queued is assumed to need, at most, to arrive.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = time.Millisecond
	closePollInterval   = 25 * time.Millisecond
)

func (r *Registry) hasOtherMount(directory string) bool {
	for _, record := range readHolderRecords(directory + mountRecordPrefix) {
		if record.mountStart != r.mountStart && procfs.IsRunning(record.mountStart) {
			return true
		}
	}
	return false
}

// joinWriterDirectory uses the directory of a running predecessor, and removes those of exited mounts.
func (r *Registry) joinWriterDirectory() {
	directories, _ := filepath.Glob(r.prefix + writerDirectoryInfix + "*") // It fails only for an invalid pattern.
	for _, directory := range directories {
		switch {
		case !isOwnFile(directory):
		case r.hasOtherMount(directory):
			r.useWriterDirectory(directory, nil)
		default:
			_ = os.RemoveAll(directory) // The next start repeats it.
		}
	}
}

func (r *Registry) useWriterDirectory(directory string, err error) {
	if err == nil {
		_, err = holderRecord{mountStart: r.mountStart}.createFile(directory + mountRecordPrefix)
	}
	if err != nil {
		r.logger.Error("jobs that span this restart may miss their unsaved changes", "error", err)
		return
	}
	r.writerDirectory.Store(&directory)
}

func (r *Registry) leaveUnusedWriterDirectory() {
	r.writerDirectoryMu.Lock()
	defer r.writerDirectoryMu.Unlock()
	if directory := r.writerDirectory.Load(); directory != nil && !r.isStopping && !r.hasOtherMount(*directory) {
		r.writerDirectory.Store(nil)
		r.writerRecords.Clear()
		_ = os.RemoveAll(*directory) // The next start repeats it.
	}
}

// MarkStopping must precede the start of a successor. The caller then calls AddWriter for the open handles.
func (r *Registry) MarkStopping() {
	r.writerDirectoryMu.Lock()
	defer r.writerDirectoryMu.Unlock()
	if r.isStopping = true; r.writerDirectory.Load() == nil {
		_ = os.MkdirAll(holderRecordDirectory, 0o755) // A chroot may lack it.
		r.useWriterDirectory(os.MkdirTemp(filepath.Split(r.prefix + writerDirectoryInfix)))
	}
}

// CancelStopping undoes MarkStopping, and removes the records of writers unless another mount needs them. r may be nil.
func (r *Registry) CancelStopping() {
	if r == nil {
		return
	}
	r.writerDirectoryMu.Lock()
	r.isStopping = false
	r.writerDirectoryMu.Unlock()
	r.leaveUnusedWriterDirectory()
}

// IsRestarting reports whether the mount is stopping, or has a running predecessor. r may be nil.
func (r *Registry) IsRestarting() bool { return r != nil && r.writerDirectory.Load() != nil }

// getWriterPrefix returns the start of the path of each record of inode, or "" unless r.IsRestarting().
func (r *Registry) getWriterPrefix(inode ids.Inode) string {
	if r != nil {
		if directory := r.writerDirectory.Load(); directory != nil {
			return fmt.Sprintf("%s/%d/", *directory, inode)
		}
	}
	return ""
}

// AddWriter records during a restart that process has opened h for writing. It takes the exec lock. r may be nil.
func (r *Registry) AddWriter(h Handle, process procfs.ThreadID) (err error) {
	prefix := r.getWriterPrefix(h.GetInode())
	if prefix == "" {
		return nil
	}
	record := holderRecord{mountStart: r.mountStart, process: procfs.ReadAncestor(process), flags: h.GetFlags()}
	r.writerDirectoryMu.Lock()
	defer r.writerDirectoryMu.Unlock()
	if !r.IsRestarting() {
		return nil
	}
	path, err := record.createFile(prefix)
	for errors.Is(err, fs.ErrNotExist) { // RemoveWriter has removed the empty subdirectory.
		path, err = record.createFile(prefix)
	}
	if err != nil {
		return fmt.Errorf("%w: record the writer of inode %d: %s", syscall.EIO, h.GetInode(), err.Error())
	}
	if _, isRecorded := r.writerRecords.LoadOrStore(h, path); isRecorded {
		return os.Remove(path)
	}
	return nil
}

// RemoveWriter removes any record of AddWriter. r may be nil.
func (r *Registry) RemoveWriter(h Handle) {
	if r == nil {
		return
	}
	if path, exists := r.writerRecords.LoadAndDelete(h); exists {
		// The second call fails while the file has other writers.
		_, _ = os.Remove(path.(string)), syscall.Rmdir(filepath.Dir(path.(string)))
	}
}

// HasWriters reports whether any process of a restarting mount has recorded a writer of inode. r may be nil.
func (r *Registry) HasWriters(inode ids.Inode) bool {
	prefix := r.getWriterPrefix(inode)
	return prefix != "" && isOwnFile(prefix)
}

// FindWriter returns the process of thread, or an ancestor, that writes inode through another process of this mount.
// It returns 0 if there is none, or if both that open and flags only append. r may be nil.
func (r *Registry) FindWriter(thread procfs.ThreadID, inode ids.Inode, flags int) procfs.ThreadID {
	prefix := r.getWriterPrefix(inode)
	if prefix == "" {
		return 0
	}
	isAppender := flags&(syscall.O_ACCMODE|syscall.O_APPEND|syscall.O_TRUNC) == syscall.O_WRONLY|syscall.O_APPEND
	for _, record := range readHolderRecords(prefix) {
		if record.mountStart != r.mountStart && (!isAppender || record.flags&syscall.O_APPEND == 0) &&
			record.process.MayHaveDescendant(thread) && procfs.IsRunning(record.mountStart) {
			return record.process.Process
		}
	}
	return 0
}

// CheckAccess fails with ESTALE if FindWriter finds a process whose close is not already queued.
func (r *Registry) CheckAccess(ctx context.Context, thread procfs.ThreadID, inode ids.Inode, flags int) error {
	for waitTime := time.Duration(0); ; waitTime += closePollInterval {
		writer := r.FindWriter(thread, inode, flags)
		if writer == 0 {
			return nil
		}
		if waitTime >= releaseTimeout || !ctxtime.Sleep(ctx, closePollInterval) {
			r.logger.Warn("refused a file that the job is writing across a restart of the mount; "+
				"the writer must close it first", "inode", inode, "writer_pid", writer)
			return syscall.ESTALE
		}
	}
}
