package openfile

import (
	"context"
	"syscall"
)

// OpenPageLoader returns a read-only handle through which the mount fills the page cache for the readers of v.
// Unlike Open it never moves v to another version or joins a writer, so no other handle can observe it.
// It fails with ESTALE unless v has cached readers of a saved version, and no writer.
func (v *View) OpenPageLoader(ctx context.Context) (*Handle, error) {
	h := &Handle{file: v.file, view: v, flags: syscall.O_RDONLY}
	v.file.mu.Lock()
	defer v.file.mu.Unlock()
	if !v.hasCachedReadersLocked() || v.writerCount > 0 || v.content.preview != nil {
		return nil, syscall.ESTALE
	}
	request := OpenRequest{Route: AfterFinalLookup, IsViewCurrent: true}
	if err := v.attachLocked(ctx, h, preparedOpen{OpenRequest: request}); err != nil {
		return nil, err
	}
	return h, nil
}
