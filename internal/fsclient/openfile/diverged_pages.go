package openfile

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A read call keeps its version beside a mapped sibling, so the pages that it caches can lack that sibling's stores.
// A mapping can use them without a request (journal/bugs/mapping-after-read.md).

// readPageLifetime is how long those pages stay cached. The read call needs that time to copy them.
const readPageLifetime = time.Millisecond

// limitDivergedPages precedes the reply to a read call of pages. If a mapped sibling has another working copy, it
// schedules their eviction, and until then marks those that differ from that copy.
func (h *Handle) limitDivergedPages(ctx context.Context, pages filedata.Range) error {
	f, v := h.file, h.view
	mapped := evaluate(f, func() *workingCopy {
		siblings := h.listOtherSiblingsLocked()
		if index := slices.IndexFunc(siblings, (*View).isMappedLocked); index >= 0 {
			return siblings[index].mapping.copy.retainLocked()
		}
		return nil
	})
	if mapped == nil {
		return nil
	}
	defer mapped.release()
	var diverged filedata.RangeSet
	err := h.useSource(ctx, pages.Start, true, func(own dataSource) (err error) {
		diverged, err = listDifferentPages(ctx, own, mapped.writer, pages)
		return err
	})
	if err != nil {
		return err
	}
	unmark := evaluate(f, func() func() { return v.pages.MarkDiverged(diverged) })
	time.AfterFunc(readPageLifetime, func() {
		if v.releasePages(context.Background(), pages) == nil { // Otherwise the next READ ends the mark.
			f.mu.Lock()
			defer f.mu.Unlock()
			unmark()
		}
	})
	return nil
}

func listDifferentPages(
	ctx context.Context, first, second filedata.Source, pages filedata.Range,
) (different filedata.RangeSet, _ error) {
	firstBuffer, secondBuffer := make([]byte, pageBytes), make([]byte, pageBytes)
	for offset := pages.Start; offset < pages.End; offset += pageBytes {
		firstLength, err := first.ReadAt(ctx, firstBuffer, offset)
		if err != nil {
			return nil, err
		}
		secondLength, err := second.ReadAt(ctx, secondBuffer, offset)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(firstBuffer[:firstLength], secondBuffer[:secondLength]) {
			different.Add(offset, offset+pageBytes)
		}
	}
	return different, nil
}

// checkDivergedPages refuses the writeback of marked pages, because their stores can derive from outdated bytes.
func (v *View) checkDivergedPages(pages filedata.Range) error {
	if !evaluate(v.file, func() bool { return v.pages.HasDiverged(pages) }) {
		return nil
	}
	return fmt.Errorf("a mapping of inode %d stored at offset %d to a page that lacked the stores of another open, "+
		"because its own open had just read that page; %s: %w",
		v.file.number, pages.Start, sharedDirectoryAdvice, syscall.EIO)
}
