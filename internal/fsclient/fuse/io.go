package fuse

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxCopyBytes bounds one COPY_FILE_RANGE, whose reply has a 32-bit count.
const maxCopyBytes = 1 << 30

// dataSource is a *filedata.Reader or a *filedata.Writer.
type dataSource interface {
	filedata.Source
	SeekData(ctx context.Context, offset int64) (int64, error)
	SeekHole(ctx context.Context, offset int64) (int64, error)
}

// readFile calls read with the bytes that h sees.
func (fs *fileSystem) readFile(ctx context.Context, h *fileHandle, read func(dataSource) error) error {
	n := h.node
	if !h.isOnWriterNode {
		n.readerMu.RLock()
		defer n.readerMu.RUnlock()
		if h.reader != nil {
			return read(h.reader)
		}
		return read(n.previewReader)
	}
	w := n.acquireWorkingCopy()
	defer w.release(ctx)
	if !w.writer.GetStatus().Used {
		w.mu.Lock()
		err := w.followNewestVersion(ctx, true)
		w.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return read(w.writer)
}

// Read serves read, read-ahead and page faults.
func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	reply := new(readReply)
	err := fs.readFile(ctx, fs.fileHandles.get(input.Fh), func(source dataSource) (err error) {
		reply.borrowed, err = source.BorrowAt(ctx, buffer[:input.Size], int64(input.Offset))
		return err
	})
	if err != nil {
		return nil, fs.toStatus(err)
	}
	return reply, fuse.OK
}

// readReply sends bytes to the kernel straight from the block cache.
type readReply struct {
	borrowed filedata.BorrowedBytes
}

// Slices selects go-fuse's vectored path, the only one that calls Done after
// the write.
func (r *readReply) Slices() ([][]byte, fuse.Status) { return [][]byte{r.borrowed.Data}, fuse.OK }

// Bytes copies, because go-fuse may call Done before it uses the result.
func (r *readReply) Bytes(buffer []byte) ([]byte, fuse.Status) {
	return buffer[:copy(buffer, r.borrowed.Data)], fuse.OK
}

func (r *readReply) Size() int { return len(r.borrowed.Data) }

func (r *readReply) Done() { r.borrowed.Release() }

// Write serves write, and the writeback of a shared mapping.
func (fs *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	h := fs.fileHandles.get(input.Fh)
	offset := int64(input.Offset)
	if input.Offset+uint64(len(data)) > namespacepb.MaxFileSize {
		return 0, fuse.Status(syscall.EFBIG)
	}
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		// Writeback runs in a kernel thread, or in whichever process closes.
		input.Pid = 0
		h.writebackMu.RLock()
		defer h.writebackMu.RUnlock()
		h.writebackCount.Add(1)
	} else if h.isAppend(input) {
		offset = appendOffset
	}
	h.recordWriter(threadID(input.Pid), input.LockOwner)
	err := fs.editFile(ctx, &input.InHeader, h, offset, func(w *workingCopy) error {
		if offset == appendOffset {
			return w.writer.Append(ctx, data)
		}
		return w.writer.WriteAt(ctx, data, offset)
	})
	// The kernel sends no FSYNC after a direct write. O_SYNC includes O_DSYNC.
	if err == nil && input.Flags&syscall.O_DSYNC != 0 && input.WriteFlags&fuse.WRITE_CACHE == 0 {
		err = h.save(ctx)
	}
	if err != nil {
		return 0, fs.toStatus(err)
	}
	return uint32(len(data)), fuse.OK
}

// isAppend reports whether a direct write adds to the end of the file (F4). The
// request has only the flags of the open, so the caller's system call is inspected
// where a flag of pwritev2 would change the result.
func (h *fileHandle) isAppend(input *fuse.WriteIn) bool {
	h.node.inode.mu.Lock()
	status := h.node.workingCopy.status
	h.node.inode.mu.Unlock()
	hasFlag := func(flag uint64) bool { return systemcall.Wait(int(input.Pid)).GetWriteFlags()&flag != 0 }
	if input.Flags&syscall.O_APPEND != 0 {
		return int64(input.Offset) == status.Size || !hasFlag(unix.RWF_NOAPPEND)
	}
	replacesFile := status.HasPositionalChange || h.hasTruncateFlag && !status.Used
	return !replacesFile && hasFlag(unix.RWF_APPEND)
}

// Lseek serves SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	if int64(input.Offset) < 0 {
		return fuse.Status(syscall.ENXIO)
	}
	return fs.toStatus(fs.readFile(ctx, fs.fileHandles.get(input.Fh), func(source dataSource) error {
		seek := source.SeekData
		if input.Whence == unix.SEEK_HOLE {
			seek = source.SeekHole
		}
		offset, err := seek(ctx, int64(input.Offset))
		out.Offset = uint64(offset)
		return err
	}))
}

// Fallocate extends a file or zeroes a range. It reserves no space, because
// the blocks that a later write makes do not exist yet.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	switch {
	case input.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0:
		return fuse.ENOTSUP
	case input.Offset+input.Length > namespacepb.MaxFileSize:
		return fuse.Status(syscall.EFBIG)
	case input.Mode == unix.FALLOC_FL_KEEP_SIZE:
		return fuse.OK
	}
	h := fs.fileHandles.get(input.Fh)
	h.recordWriter(threadID(input.Pid), 0)
	start, end := int64(input.Offset), int64(input.Offset+input.Length)
	editOffset := start
	if input.Mode&zeroingModes == 0 {
		editOffset = appendOffset
	}
	return fs.toStatus(fs.editFile(ctx, &input.InHeader, h, editOffset, func(w *workingCopy) error {
		if input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > w.writer.GetStatus().Size {
			if err := w.writer.Truncate(end); err != nil {
				return err
			}
		}
		if input.Mode&zeroingModes == 0 {
			return nil
		}
		return w.writer.PunchHole(start, end-start)
	}))
}

// CopyFileRange copies by sharing blocks.
func (fs *fileSystem) CopyFileRange(_ <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	if input.OffOut >= namespacepb.MaxFileSize {
		return 0, fuse.Status(syscall.EFBIG)
	}
	offset := int64(input.OffOut)
	length := int64(min(input.Len, maxCopyBytes, namespacepb.MaxFileSize-input.OffOut))
	destination := fs.fileHandles.get(input.FhOut)
	destination.recordWriter(threadID(input.Pid), 0)
	source, release, err := fs.openCopySource(ctx, fs.fileHandles.get(input.FhIn))
	if err != nil {
		return 0, fs.toStatus(err)
	}
	defer release()
	var count int64
	err = fs.editFile(ctx, &input.InHeader, destination, offset, func(w *workingCopy) (err error) {
		count, err = w.writer.CopyRange(ctx, source, int64(input.OffIn), offset, length)
		return err
	})
	return uint32(count), fs.toStatus(err)
}

// openCopySource returns the bytes that h sees. Unlike readFile it holds no
// lock, so that the caller can edit another handle of the same inode.
func (fs *fileSystem) openCopySource(ctx context.Context, h *fileHandle) (source filedata.Source, release func(), err error) {
	n := h.node
	if w := n.acquireWorkingCopy(); w != nil {
		release = func() { w.release(ctx) }
		if err := w.refresh(ctx); err != nil {
			release()
			return nil, nil, err
		}
		return w.writer, release, nil
	}
	n.inode.mu.Lock()
	content := n.content
	n.inode.mu.Unlock()
	if content.preview != nil {
		// The kernel then copies through the page cache.
		return nil, nil, syscall.EOPNOTSUPP
	}
	reader, err := fs.client.Files.OpenReader(ctx, toVersion(content.state))
	if err != nil {
		return nil, nil, err
	}
	return reader, reader.Close, nil
}
