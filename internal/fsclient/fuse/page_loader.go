package fuse

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The page loader is a child process that makes the kernel request ranges of a node, which it opens by its alias.
// A thread of the mount that did so, or that stored the pages, could keep a killed mount from exiting.
// A failure only leaves the pages to the readers' own requests.
const (
	// pageLoaderProgram is argv[0] of the child. Its argument is the path of an alias without the node's id.
	pageLoaderProgram = "vulcan-page-loader"
	// pageLoaderIdleTimeout ends an idle child, and is the delay before the replacement of one that has failed.
	pageLoaderIdleTimeout = 10 * time.Second
	maxQueuedBatchCount   = 16
	// adviceBytes is the read-ahead after POSIX_FADV_SEQUENTIAL, to which the kernel truncates POSIX_FADV_WILLNEED.
	adviceBytes = 256 << 10
)

// pageBatch is the message to the child.
type pageBatch struct {
	Node           nodeID
	Offset, Length int64
}

// Any program that can mount must also work as the child. Only init is certain to run on the main thread,
// by whose id the mount recognizes the requests.
func init() {
	if len(os.Args) != 2 || os.Args[0] != pageLoaderProgram {
		return
	}
	for batch := new(pageBatch); binary.Read(os.Stdin, binary.NativeEndian, batch) == nil; {
		batch.requestPages(os.Args[1])
	}
	os.Exit(0)
}

// requestPages does not wait for the pages. It keeps no descriptor, which would make umount fail.
func (b *pageBatch) requestPages(pathPrefix string) {
	descriptor, err := unix.Open(pathPrefix+strconv.FormatUint(uint64(b.Node), 10), unix.O_RDONLY, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	err = unix.Fadvise(descriptor, 0, 0, unix.FADV_SEQUENTIAL)
	for offset := b.Offset; offset < b.Offset+b.Length && err == nil; offset += adviceBytes {
		err = unix.Fadvise(descriptor, offset, min(adviceBytes, b.Offset+b.Length-offset), unix.FADV_WILLNEED)
	}
}

// pageLoader is the mount's side of the child.
type pageLoader struct {
	queue chan queuedBatch
	// processID is 0 while there is no child.
	processID atomic.Uint32
}

type queuedBatch struct {
	pageBatch
	reader threadID
}

func (l *pageLoader) isCaller(header *fuse.InHeader) bool {
	return header.Pid != 0 && header.Pid == l.processID.Load()
}

// loadPagesAhead notes a READ of pages by the reader h, and queues a batch if it belongs to a long or shared scan.
func (fs *fileSystem) loadPagesAhead(ctx context.Context, n *kernelNode, h *openfile.Handle, input *fuse.ReadIn) {
	size := h.GetSize()
	if size < minRetainedBytes || fs.pageLoader.isCaller(&input.InHeader) || n.view.IsCoherent() {
		return
	}
	if fs.client.HasByteCap(ctx) { // Other readers would wait for the locked pages of the batch.
		return
	}
	if n.pages.scan.Load() == nil {
		n.pages.scan.CompareAndSwap(nil, new(sharedScan))
	}
	offset, length := n.pages.scan.Load().recordRead(input.Fh, int64(input.Offset), int64(input.Size))
	if length = min(length, size-offset); length > 0 && !n.isWatched() { // A watch would report the child's open.
		n.pages.scan.Load().userID.Store(input.Uid)
		select {
		case fs.pageLoader.queue <- queuedBatch{pageBatch{n.id, offset, length}, threadID(input.Pid)}:
		default:
		}
	}
}

// attributeLoaderRead gives a READ of the child the user of its scan, whose share and limits then apply to it.
func (fs *fileSystem) attributeLoaderRead(header *fuse.InHeader) {
	if !fs.pageLoader.isCaller(header) {
		return
	}
	if scan := fs.nodes.get(nodeID(header.NodeId)).pages.scan.Load(); scan != nil {
		header.Uid = scan.userID.Load()
	}
}

// runPageLoader passes the queued batches to a child until ctx ends.
func (fs *fileSystem) runPageLoader(ctx context.Context) {
	for {
		first, ok := fs.pageLoader.waitForBatch(ctx, nil)
		if !ok {
			return
		}
		if err := fs.runPageLoaderProcess(ctx, first); err != nil && ctx.Err() == nil {
			fs.options.Logger.Warn("the process that loads pages for scans failed", "error", err)
			ctxtime.Sleep(ctx, pageLoaderIdleTimeout)
		}
	}
}

// waitForBatch returns the next batch that may be loaded, unless ctx ends or timeout fires first. The pages are
// charged to the mount's cgroup, so a limit that is the mount's alone would evict them before their time.
func (l *pageLoader) waitForBatch(ctx context.Context, timeout <-chan time.Time) (_ pageBatch, ok bool) {
	for {
		select {
		case next := <-l.queue:
			if procfs.IsInOwnCgroup(next.reader) || !memorybudget.HasCgroupLimit() {
				return next.pageBatch, true
			}
		case <-timeout:
			return pageBatch{}, false
		case <-ctx.Done():
			return pageBatch{}, false
		}
	}
}

// runPageLoaderProcess runs one child for batch and its successors, until it is idle.
func (fs *fileSystem) runPageLoaderProcess(ctx context.Context, batch pageBatch) error {
	// A watch on the root directory would get the events of an alias in it.
	pathPrefix := filepath.Join(fs.getRootPath(), helperDirectoryName, aliasPrefix)
	child := exec.CommandContext(ctx, "/proc/self/exe", pathPrefix)
	child.Args[0] = pageLoaderProgram
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	fs.pageLoader.processID.Store(uint32(child.Process.Pid))
	defer fs.pageLoader.processID.Store(0)
	for ok := true; ok; batch, ok = fs.pageLoader.waitForBatch(ctx, time.After(pageLoaderIdleTimeout)) {
		if err = binary.Write(input, binary.NativeEndian, batch); err != nil {
			break
		}
	}
	return errors.Join(err, input.Close(), child.Wait())
}

// openForPageLoader serves the child's OPEN.
func (fs *fileSystem) openForPageLoader(ctx context.Context, n *kernelNode, out *fuse.OpenOut) fuse.Status {
	h, err := n.view.OpenPageLoader(ctx)
	if err != nil {
		return fs.toStatus(err)
	}
	fs.metrics.pageBatchCount.Inc()
	out.Fh, out.OpenFlags = fs.lastID.Add(1), fuse.FOPEN_KEEP_CACHE
	fs.fileHandles.add(out.Fh, h)
	return fuse.OK
}

func (n *kernelNode) isWatched() bool {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	return n.watch != nil
}
