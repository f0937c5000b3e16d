package openfile

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A writeback that compares its pages (writeback.go) reads blocks, and so waits out an outage. The kernel makes even a
// killed process wait for its reply. That reply is therefore sent early, while the writeback holds or waits for the
// mutex of its working copy, which keeps later saves and reads of pages behind it.

const killedMapperPollInterval = 250 * time.Millisecond

// runWriteback calls apply with the pages data, and waits for it unless a user of the view is killed.
func (h *Handle) runWriteback(ctx context.Context, data []byte, apply func(context.Context, []byte) error) error {
	f, v := h.file, h.view
	if !evaluate(f, func() bool { return len(v.cache.outdated) > 0 || v.hasOtherMappingLocked() }) {
		return apply(ctx, data)
	}
	result, pages := make(chan error), slices.Clone(data)
	abandoned, poll := make(chan struct{}), time.NewTicker(killedMapperPollInterval)
	defer poll.Stop()
	v.comparingWritebackCount.Add(1)
	go func() {
		defer v.comparingWritebackCount.Add(-1)
		err := apply(context.WithoutCancel(ctx), pages)
		select {
		case result <- err:
		case <-abandoned:
			f.mu.Lock()
			defer f.mu.Unlock()
			if w := v.mapping.copy; err != nil && w != nil {
				w.failure, w.preview = err, nil
			}
		}
	}()
	for ctx.Done(); ; { // Done tells the mount that the request may block.
		select {
		case err := <-result:
			return err
		case <-poll.C:
		}
		if slices.ContainsFunc(evaluate(f, v.listPossibleMappersLocked), procfs.IsKilled) {
			close(abandoned)
			return nil
		}
	}
}

// hasOtherMappingLocked reports whether the pages of another view show the working copy of v.
func (v *View) hasOtherMappingLocked() bool {
	return slices.ContainsFunc(v.file.views, func(other *View) bool {
		return other != v && other.mapping.copy == v.mapping.copy
	})
}

// waitForDetachedWritebacks precedes a read of pages, which the kernel may have dropped after an early reply.
func (h *Handle) waitForDetachedWritebacks(ctx context.Context) error {
	if h.view.comparingWritebackCount.Load() == 0 {
		return nil
	}
	return h.useCopy(ctx, func(*workingCopy) error { return nil })
}
