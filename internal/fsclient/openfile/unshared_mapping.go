package openfile

import (
	"context"
	"errors"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// saveWriter saves w.writer. Threads outside the mount's PID namespace have no id, so their
// read-write opens cannot be led to one view, and their mappings share no pages. A save of
// such a mapping fails rather than undo the stores to another. The caller holds w.mu.
func (w *workingCopy) saveWriter(ctx context.Context, options filedata.SaveOptions) (*filedata.SaveResult, error) {
	if !w.hasUnsharedMapping || options.LockedRanges != nil {
		return w.writer.Save(ctx, options)
	}
	options.IsConditional = true
	saved, err := w.writer.Save(ctx, options)
	if errors.Is(err, filedata.ErrConflict) {
		return nil, fmt.Errorf("inode %d was saved while a process outside the mount's PID namespace had mapped it: "+
			"run the mount in the host's PID namespace to share mappings", w.file.number)
	}
	return saved, err
}
