package fuse

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// directoryHandle is a cursor over a listing. It holds one page, and resumes after the page's last name, so
// an entry that exists throughout the listing appears exactly once. An offset is the number of preceding
// entries.
type directoryHandle struct {
	// call is nil unless a request of package mountcall was submitted through this handle.
	call atomic.Pointer[mountCall]

	mu sync.Mutex
	// page holds the entries from pageOffset. It is nil before the first read.
	page       []*namespacepb.DirectoryEntry
	pageOffset uint64
	isLastPage bool
	// heldCount is the result of CompleteFirstPageIfSmall for page.
	heldCount int
}

// OpenDir opens a directory.
func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	defer ctx.finish()
	if err != nil {
		return fs.toStatus(err)
	}
	if err := fs.refuseNFSExport(&input.InHeader); err != nil {
		return fs.toStatus(err)
	}
	if err := fs.checkDirectoryAccess(ctx, &input.InHeader, n.inode, namespacepb.AccessRead); err != nil {
		return fs.toStatus(err)
	}
	// The kernel holds the directory's lock during READDIR, but not now.
	if err := fs.client.Meta.PrefetchListing(ctx, n.inode.number); err != nil {
		return fs.toStatus(err)
	}
	out.Fh = fs.lastID.Add(1)
	fs.directoryHandles.add(out.Fh, &directoryHandle{})
	return fuse.OK
}

// ReleaseDir closes a directory.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	fs.cancelCall(input.Fh)
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	if h := fs.directoryHandles.get(input.Fh); h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		fs.dropPage(h)
	}
	fs.directoryHandles.remove(input.Fh)
}

func (fs *fileSystem) dropPage(h *directoryHandle) {
	fs.client.Meta.ReleaseEntries(h.heldCount)
	h.page, h.pageOffset, h.isLastPage, h.heldCount = nil, 0, false, 0
}

// ReadDir returns entries from input.Offset. Offset 0 starts a fresh listing.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	ctx, n := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	h := fs.directoryHandles.get(input.Fh)
	h.mu.Lock()
	defer h.mu.Unlock()
	if input.Offset == 0 || input.Offset < h.pageOffset {
		fs.dropPage(h)
	}
	for input.Offset >= h.pageOffset+uint64(len(h.page)) {
		if h.isLastPage {
			return fuse.OK
		}
		if err := fs.readNextPage(ctx, n.inode, h); err != nil {
			return fs.toStatus(err)
		}
	}
	for _, entry := range h.page[input.Offset-h.pageOffset:] {
		if !out.AddDirEntry(fuse.DirEntry{Name: string(entry.Name), Ino: entry.Entry.Inode, Mode: entry.Entry.Type}) {
			break
		}
	}
	return fuse.OK
}

func (fs *fileSystem) readNextPage(ctx context.Context, directory *inode, h *directoryHandle) error {
	entries, parent, isLastPage, err := fs.readEntries(ctx, directory, h)
	if errors.Is(err, syscall.ESTALE) {
		// POSIX gives ENOENT for a removed directory, which libc treats as the end.
		return syscall.ENOENT
	}
	if err != nil {
		return err
	}
	var dotEntries []*namespacepb.DirectoryEntry
	if h.page == nil {
		dotEntries = []*namespacepb.DirectoryEntry{
			{Name: []byte("."), Entry: &namespacepb.Entry{Inode: uint64(directory.number), Type: syscall.S_IFDIR}},
			{Name: []byte(".."), Entry: &namespacepb.Entry{Inode: parent, Type: syscall.S_IFDIR}},
		}
	}
	h.pageOffset += uint64(len(h.page))
	h.page, h.isLastPage = append(dotEntries, entries...), isLastPage
	if isLastPage && h.pageOffset+uint64(len(entries)) > namespacepb.MaxPageEntries {
		fs.client.Meta.KeepListing(directory.number)
	}
	return nil
}

// readEntries returns the entries that follow the page of h. The client's copy of a large
// directory is one page. It is updated again after OPENDIR, because a program may change
// the directory before it reads from an open descriptor.
func (fs *fileSystem) readEntries(
	ctx context.Context, directory *inode, h *directoryHandle,
) (entries []*namespacepb.DirectoryEntry, parent uint64, isLastPage bool, err error) {
	request := &namespacepb.ReadDirectoryRequest{Directory: uint64(directory.number)}
	if h.page != nil {
		request.AfterName = h.page[len(h.page)-1].Name
	} else if listing, isKept, err := fs.client.Meta.ReadListing(ctx, directory.number); isKept {
		return listing.Entries, listing.Parent, true, err
	}
	page, err := fs.client.Meta.ReadDirectory(ctx, request)
	if err == nil && h.page == nil {
		h.heldCount, err = fs.client.Meta.CompleteFirstPageIfSmall(ctx, request.Directory, page)
	}
	return page.GetEntries(), page.GetDirectory().GetParent(), page.GetEnd(), err
}
