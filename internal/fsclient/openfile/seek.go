package openfile

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// SeekData returns the first offset at or after start that has data, or with findsHole that has none.
func (h *Handle) SeekData(ctx context.Context, start int64, findsHole bool) (int64, error) {
	defer h.view.synchronizeGrowth(ctx)
	offset, err := h.seekInSource(ctx, start, findsHole)
	size := h.GetSize()
	if start >= size || err == nil && (findsHole && offset == size || !findsHole && offset == start) {
		return offset, err
	}
	// The kernel writes back no page before a seek, so the hole may have stores.
	w := h.acquireCopy()
	if w == nil {
		return offset, err
	}
	defer w.release()
	// The seek holds the inode's lock, so only an eviction writes a page back. A padded page must stay in the cache
	// (last_page.go), and counts as data instead.
	tailOffset := evaluate(h.file, func() int64 {
		lastPage := toPages(size-1, size)
		if h.view.mayHavePaddingLocked() && len(h.view.pages.ListUnreleased(lastPage)) > 0 {
			return lastPage.Start
		}
		return toPages(0, size).End
	})
	if tailOffset > 0 && w.writeBackPages(ctx, filedata.Range{End: tailOffset}) {
		offset, err = h.seekInSource(ctx, start, findsHole)
	}
	switch isInTail := err == nil && offset >= tailOffset; {
	case tailOffset >= size:
	case findsHole && isInTail:
		return size, nil
	case !findsHole && (isInTail || errors.Is(err, syscall.ENXIO)):
		return max(start, tailOffset), nil
	}
	return offset, err
}

func (h *Handle) seekInSource(ctx context.Context, start int64, findsHole bool) (offset int64, err error) {
	err = h.useSource(ctx, start, false, func(source dataSource) (err error) {
		if findsHole {
			offset, err = source.SeekHole(ctx, start)
		} else {
			offset, err = source.SeekData(ctx, start)
		}
		return err
	})
	return offset, err
}
