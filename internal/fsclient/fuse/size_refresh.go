package fuse

import (
	"context"
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/cachehelper"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// sizePollInterval is the time after which RaiseSize checks whether its notification only waits for a page.
const sizePollInterval = 25 * time.Millisecond

// RaiseSize returns once the size is raised. The notification does that first, and then waits for the lock of the
// last page, which the caller's own request may hold.
func (c kernelCache) RaiseSize(viewID uint64, size int64) {
	ctx, finish := context.WithCancel(context.Background())
	go func() {
		defer finish()
		c.fs.kernel.raiseSize(viewID, size)
	}()
	pollDone := make(chan struct{})
	poll := time.AfterFunc(sizePollInterval, func() {
		defer close(pollDone)
		defer finish()
		for isPending := true; isPending; isPending = ctxtime.Sleep(ctx, sizePollInterval) {
			actual, err := c.ReadSize(context.Background(), viewID)
			if err != nil || actual >= size || ctx.Err() != nil {
				return
			}
			// A short read may have lowered the size again.
			go c.fs.kernel.raiseSize(viewID, size)
		}
	})
	if <-ctx.Done(); poll.Stop() {
		return
	}
	// The lookup of a poll that outlived the request could make the kernel ignore a short READ of the next call.
	select {
	case <-pollDone:
	case <-time.After(helperOpenTimeout):
	}
}

// ReadSize asks a child for the kernel's size of the node.
func (c kernelCache) ReadSize(ctx context.Context, viewID uint64) (int64, error) {
	request := cachehelper.Request{Operation: cachehelper.ReadSize}
	return c.fs.runHelperCall(ctx, nodeID(viewID), helperCall{Request: request})
}

// LowerSize makes a child stat the node, because no notification lowers the size. Any concurrent notification
// makes the kernel discard that reply.
func (c kernelCache) LowerSize(ctx context.Context, viewID uint64, getSize func() int64) error {
	request := cachehelper.Request{Operation: cachehelper.LowerSize, Offset: getSize()}
	size, err := c.fs.runHelperCall(ctx, nodeID(viewID), helperCall{Request: request, getSize: getSize})
	if err == nil && size > max(request.Offset, getSize()) {
		err = openfile.ErrSizeDiscarded
	}
	if err != nil {
		return fmt.Errorf("lower the kernel's size of a file to %d: %w", request.Offset, err)
	}
	return nil
}

// lowerKernelSize ends a request that may have moved h to another version. The kernel computes the offset after an
// O_APPEND write from its own size.
func (fs *fileSystem) lowerKernelSize(ctx context.Context, h *openfile.Handle, previousSize int64) {
	if h.GetSize() >= previousSize {
		return
	}
	if err := h.LowerKernelSize(ctx); err != nil {
		fs.options.Logger.Warn("the kernel has an outdated size of a file", "inode", h.GetInode(), "error", err)
	}
}
