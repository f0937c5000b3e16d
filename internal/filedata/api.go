// Package filedata turns file versions into bytes, and bytes into versions.
package filedata

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/fserr"
)

var errPending = fserr.New(fserr.Internal, "filedata is not implemented")

// Store opens the readers and writers of one client and bounds their memory.
type Store struct{}

// Version identifies an immutable version of a regular file.
type Version struct {
	Inode base.Inode
	// ID increases with each commit to the inode.
	ID uint64
	// Lineage is equal in versions that differ only by appended bytes.
	Lineage uint64
	Size    int64
	// Epoch is the session's epoch, noted before the call that returned the
	// version was sent.
	Epoch base.Epoch
}

// Extends reports whether v has all the bytes of older at the same offsets.
func (v Version) Extends(older Version) bool {
	return v.Inode == older.Inode && v.Lineage == older.Lineage && v.ID >= older.ID
}

// Reader reads bytes that never change (F1), and protects them from garbage
// collection until Close. It is safe for concurrent use.
type Reader struct{}

// OpenReader returns a reader of version. It makes no RPC unless version.Epoch
// is too old to pin, and fails with ESTALE if the version no longer exists.
func (s *Store) OpenReader(ctx context.Context, version Version) (*Reader, error) {
	return nil, errPending
}

// ReadAt fills buffer from offset. The count is short only at the end of the
// file, which is not an error.
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return 0, errPending
}

// Size returns the number of readable bytes. It never decreases.
func (r *Reader) Size() int64 { return 0 }

// Advance moves the reader to newer if newer merely extends the reader's bytes
// (F1), and reports whether it did.
func (r *Reader) Advance(ctx context.Context, newer Version) bool { return false }

// SeekData returns the first offset >= offset that has data, or ENXIO.
func (r *Reader) SeekData(ctx context.Context, offset int64) (int64, error) { return 0, errPending }

// SeekHole returns the first offset >= offset that is in a hole or is the end
// of the file, or ENXIO.
func (r *Reader) SeekHole(ctx context.Context, offset int64) (int64, error) { return 0, errPending }

// Close releases the reader without blocking.
func (r *Reader) Close() {}

// Writer is a working copy (F2). It is safe for concurrent use. After a failed
// upload or save, every mutation and Save fails with the same error (F3).
type Writer struct{}

// OpenWriter returns a clean working copy of version. It fails like OpenReader.
func (s *Store) OpenWriter(ctx context.Context, version Version) (*Writer, error) {
	return nil, errPending
}

// Status is the state of a working copy.
type Status struct {
	// Base is the version that was last opened, followed or saved.
	Base Version
	Size int64
	// ModifyTime is the hybrid clock's reading at the last unsaved change.
	ModifyTime int64
	// Dirty is set if Save has anything to commit.
	Dirty bool
	// Used is set once the working copy was read or changed (F2).
	Used bool
	// ExtendsBase is set if no byte of Base was overwritten or truncated (F5).
	ExtendsBase bool
}

// GetStatus returns the state of the working copy without waiting for I/O.
func (w *Writer) GetStatus() Status { return Status{} }

// ReadAt reads the working copy, like Reader.ReadAt.
func (w *Writer) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return 0, errPending
}

// WriteAt copies data to offset. It blocks while the store's write buffers are full.
func (w *Writer) WriteAt(ctx context.Context, data []byte, offset int64) error { return errPending }

// Append writes data at the end. If all changes since the last save were
// appends, Save adds them to the newest version, whoever saved it (F4).
func (w *Writer) Append(ctx context.Context, data []byte) error { return errPending }

// Truncate sets the size, and makes the working copy dirty (F3).
func (w *Writer) Truncate(size int64) error { return errPending }

// PunchHole zeroes a range without changing the size.
func (w *Writer) PunchHole(offset, length int64) error { return errPending }

// Source is a *Reader or a *Writer.
type Source interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
}

// CopyRange copies up to length bytes by sharing blocks, and returns the count.
func (w *Writer) CopyRange(ctx context.Context, source Source, sourceOffset, offset, length int64) (int64, error) {
	return 0, errPending
}

// SeekData is like Reader.SeekData. Unsaved bytes are data.
func (w *Writer) SeekData(ctx context.Context, offset int64) (int64, error) { return 0, errPending }

// SeekHole is like Reader.SeekHole.
func (w *Writer) SeekHole(ctx context.Context, offset int64) (int64, error) { return 0, errPending }

// Rebase moves a clean working copy to newer (F2, F6), and reports whether the
// working copy is now based on it. A dirty working copy does not move.
func (w *Writer) Rebase(ctx context.Context, newer Version) (bool, error) { return false, errPending }

// OpenReader returns a reader of the working copy that grows with it for as
// long as it is only extended, and never sees a later overwrite (F5). The
// reader may outlive the writer.
func (w *Writer) OpenReader() *Reader { return nil }

// SaveOptions is the state that travels with a commit.
type SaveOptions struct{}

// Saved is the result of a commit.
type Saved struct {
	Version Version
}

// Save uploads the remaining bytes and commits a version. It returns nil, nil
// if the working copy is clean. The writer remains usable.
func (w *Writer) Save(ctx context.Context, options SaveOptions) (*Saved, error) {
	return nil, errPending
}

// Close discards unsaved changes and releases the writer without blocking.
func (w *Writer) Close() {}
