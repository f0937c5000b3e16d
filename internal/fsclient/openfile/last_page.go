package openfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// The kernel pads the last page of a file with zeros. A read takes a reference to a page first and loads the size
// afterwards, so it would copy the padding even of a page that a notification has dropped meanwhile.
//
// So the kernel's size passes the start of the padding only after that page has left the cache without any
// reference, or has received the new bytes.

const (
	// paddingTimeout is how long calls wait for padding that cannot be replaced, before they fail.
	paddingTimeout       = 5 * time.Second
	paddingRetryInterval = 5 * time.Millisecond
)

// padding describes the last page of a view's content that the kernel may have cached.
type padding struct {
	// offset is where its zeros begin, or 0 if there is no such page.
	offset int64
	// deadline is zero until an attempt to replace them has failed.
	deadline time.Time
}

// newPadding returns the padding of a page whose bytes end at the offset end.
func newPadding(end int64) padding {
	if end == roundDownToPage(end) {
		return padding{}
	}
	return padding{offset: end}
}

var pageBytes = int64(os.Getpagesize())

func roundDownToPage(offset int64) int64 { return offset - offset%pageBytes }

// limitSize returns the highest size up to size that the kernel may have.
func (p padding) limitSize(size int64) int64 { return min(size, cmp.Or(p.offset, size)) }

// recordMissingPages notes that the kernel has requested the pages of a range, and so has none of them.
func (v *View) recordMissingPages(offset, length int64) {
	v.file.mu.Lock()
	defer v.file.mu.Unlock()
	if start := v.cache.padding.offset; offset < start && start < offset+length {
		v.cache.padding = padding{}
	}
}

// readContentPages is ReadPages for pages that show the view's content.
func (h *Handle) readContentPages(ctx context.Context, buffer []byte, offset int64) (filedata.BorrowedBytes, error) {
	return h.borrowFixedBytes(ctx, offset, func() (filedata.BorrowedBytes, error) {
		return h.readAndRecordPadding(ctx, buffer, offset)
	})
}

func (h *Handle) readAndRecordPadding(
	ctx context.Context, buffer []byte, offset int64,
) (filedata.BorrowedBytes, error) {
	f, v := h.file, h.view
	v.recordMissingPages(offset, int64(len(buffer)))
	for {
		previous := evaluate(f, func() content { return v.content })
		borrowed, err := h.borrowAt(ctx, buffer, offset, false)
		if err != nil || len(borrowed.Data) == len(buffer) {
			return borrowed, err
		}
		end := offset + int64(len(borrowed.Data))
		f.mu.Lock()
		isComplete := v.content.hasSourceOf(previous) && end >= v.content.getSize()
		canRepeat := !v.content.equals(previous)
		if isComplete && end > offset {
			v.cache.padding = newPadding(end)
		}
		f.mu.Unlock()
		if isComplete {
			return borrowed, nil
		}
		if borrowed.Release(); !canRepeat {
			return filedata.BorrowedBytes{}, syscall.ESTALE
		}
	}
}

// evictPadding tries to evict the last page if its padding begins below size. The caller holds contentMu.
func (v *View) evictPadding(ctx context.Context, size int64) {
	if end := evaluate(v.file, func() int64 { return v.cache.padding.limitSize(size) }); end < size {
		offset := roundDownToPage(end)
		onEviction := func() { v.recordMissingPages(offset, int64(os.Getpagesize())) }
		v.file.table.cache.EvictPage(ctx, v.ID, offset, onEviction)
	}
}

// replacePadding returns once the kernel's size is at least size, which evictPadding could not achieve.
func (v *View) replacePadding(ctx context.Context, size int64) error {
	f := v.file
	getPadding := func() padding {
		if !v.hasReadersLocked() {
			return padding{}
		}
		if current := &v.cache.padding; current.limitSize(size) < size && current.deadline.IsZero() {
			current.deadline = time.Now().Add(paddingTimeout)
		}
		return v.cache.padding
	}
	var writeErr error
	for isFirst := true; ; isFirst = false {
		current := evaluate(f, getPadding)
		switch isOverdue := time.Now().After(current.deadline); {
		case current.limitSize(size) == size:
			_, err := v.applyContentChange(ctx, nil)
			return err
		case isOverdue && writeErr != nil:
			return f.describeUnwritablePage(writeErr)
		case !isFirst && !ctxtime.Sleep(ctx, paddingRetryInterval):
			return ctx.Err()
		case f.table.cache.CanWaitForInodeLock(ctx, v.ID):
			writeErr = v.overwritePadding(ctx, current.offset, size)
		case isOverdue:
			writeErr = errInodeLocked
		default: // The write must follow this request, which therefore precedes the growth.
			v.startSynchronization()
			return nil
		}
		if _, err := v.applyContentChange(ctx, nil); err != nil {
			return err
		}
	}
}

func (f *File) describeUnwritablePage(writeErr error) error {
	return fmt.Errorf("inode %d has grown, but its last page is mapped or spliced and cannot be written: %w",
		f.number, writeErr)
}

var errInodeLocked = errors.New("the caller holds the kernel's lock of the inode")

// overwritePadding writes the bytes from offset up to size, or to the end of their page, into that page.
func (v *View) overwritePadding(ctx context.Context, offset, size int64) error {
	f, end := v.file, min(size, roundDownToPage(offset)+int64(os.Getpagesize()))
	reader := evaluate(f, func() *filedata.Reader {
		if index := slices.IndexFunc(v.handles, func(h *Handle) bool { return h.isReader }); index >= 0 {
			return v.handles[index].getReader()
		}
		return nil
	})
	if reader == nil {
		return nil
	}
	data := make([]byte, end-offset)
	err := v.readFixedBytes(ctx, func() (int64, error) {
		if count, err := reader.ReadAt(ctx, data, offset); count < len(data) {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF) // The reader may have been replaced.
		}
		return end, nil
	})
	if err != nil {
		return err
	}
	return f.table.cache.WritePage(ctx, v.ID, offset, data, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if start := v.cache.padding.offset; offset <= start && start < end {
			v.cache.padding = newPadding(end)
		}
	})
}
