package fuse

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/statahead"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// directoryHandle holds one whole listing.
type directoryHandle struct {
	node *kernelNode
	// call is nil unless a request of package mountcall was submitted through this handle.
	call atomic.Pointer[mountCall]

	mu sync.Mutex
	// listing is nil before the first read.
	listing *directoryListing
	// page caches the entries of a packed listing from pageOffset.
	page       []*namespacepb.DirectoryEntry
	pageOffset uint64
	// releaseHold, if not nil, ends the hold on listing.entries or on page.
	releaseHold func()
}

func (h *directoryHandle) releaseEntries() {
	if h.releaseHold != nil {
		h.releaseHold()
	}
	h.page, h.releaseHold = nil, nil
}

// getEntries is directoryListing.getEntries that caches the last unpacked page, if held admits it.
func (h *directoryHandle) getEntries(offset uint64, held *heldEntries) ([]*namespacepb.DirectoryEntry, error) {
	if offset >= h.pageOffset && offset-h.pageOffset < uint64(len(h.page)) {
		return h.page[offset-h.pageOffset:], nil
	}
	entries, err := h.listing.getEntries(offset)
	if h.listing.packed != nil {
		h.releaseEntries()
		if h.releaseHold = held.holdEntries(entries, maxHeldPageEntries); h.releaseHold != nil {
			h.page, h.pageOffset = entries, offset
		}
	}
	return entries, err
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
	open := func(ctx context.Context) error {
		if n.sealed.Load() != nil {
			out.OpenFlags = fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
			return fs.checkSealedDirectory(ctx, &input.InHeader, n, namespacepb.AccessRead)
		}
		if err := fs.checkDirectoryAccess(ctx, &input.InHeader, n.inode, namespacepb.AccessRead); err != nil {
			return err
		}
		// The kernel holds the directory's lock during READDIR, but not now.
		return fs.client.Meta.PrefetchListing(ctx, n.inode.number)
	}
	// opendir sets O_NONBLOCK too, but its callers expect it to wait.
	isNonBlocking := input.Flags&(syscall.O_NONBLOCK|syscall.O_DIRECTORY) == syscall.O_NONBLOCK
	if isTimeout := false; !isNonBlocking || input.NodeId != fuse.FUSE_ROOT_ID {
		err = open(ctx)
	} else if isTimeout, err = fs.rootOutage.callWithTimeout(ctx, open); isTimeout {
		return fuse.EAGAIN
	}
	if err != nil {
		return fs.toStatus(err)
	}
	out.Fh = fs.lastID.Add(1)
	n.recordUse(useOpened)
	fs.directoryHandles.add(out.Fh, &directoryHandle{node: n})
	return fuse.OK
}

// ReleaseDir closes a directory.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	fs.cancelCall(input.Fh)
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	if h := fs.directoryHandles.get(input.Fh); h != nil {
		h.mu.Lock()
		h.releaseEntries()
		h.mu.Unlock()
	}
	fs.directoryHandles.remove(input.Fh)
}

// ReadDir returns entries from input.Offset. Offset 0 starts a fresh listing.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	ctx, n := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	h := fs.directoryHandles.get(input.Fh)
	h.mu.Lock()
	defer h.mu.Unlock()
	if input.Offset == 0 || h.listing == nil {
		if err := fs.startListing(ctx, n.inode, h); errors.Is(err, memorybudget.ErrExhausted) {
			fs.options.Logger.Error("refusing a listing near the memory limit", "inode", n.inode.number)
			return fuse.Status(syscall.ENOMEM)
		} else if err != nil {
			return fs.toStatus(err)
		}
		fs.recordRead(n, int(input.Flags))
	}
	end := input.Offset
	for hasRoom := true; hasRoom; {
		entries, err := h.getEntries(end, &fs.heldPages)
		if err != nil {
			return fs.toStatus(err)
		}
		hasRoom = len(entries) > 0
		for _, entry := range entries {
			listed := fuse.DirEntry{Name: string(entry.Name), Ino: entry.Entry.Inode, Mode: entry.Entry.Type}
			if hasRoom = out.AddDirEntry(listed); !hasRoom {
				break
			}
			end++
		}
	}
	if h.listing.packed != nil || dotEntryCount+h.listing.countEntries() > namespacepb.MaxContentsEntries {
		key := statahead.Key{Thread: ctx.thread, Directory: n.inode.number}
		fs.largeListings.RecordRead(key, input.Offset, end, h.listing.getEntries)
	}
	return fuse.OK
}

func (fs *fileSystem) startListing(ctx context.Context, directory *inode, h *directoryHandle) error {
	h.releaseEntries()
	h.listing = nil
	listing, err := readSealedEntries(ctx, h.node)
	if errors.Is(err, sealedtree.ErrNoManifest) {
		listing, err = fs.readEntries(ctx, directory)
	}
	if errors.Is(err, syscall.ESTALE) {
		// POSIX gives ENOENT for a removed directory, which libc treats as the end.
		return syscall.ENOENT
	}
	if err != nil {
		return err
	}
	if len(listing.entries) > namespacepb.MaxPageEntries {
		maxCount := memorybudget.GetListingBytes() / memorybudget.ListingEntryBytes
		h.releaseHold = fs.heldCopies.holdEntries(listing.entries, maxCount)
	} else {
		h.releaseHold = fs.heldPages.holdEntries(listing.entries, maxHeldPageEntries)
	}
	if h.releaseHold == nil {
		if err := cmp.Or(memorybudget.CheckHeap(), listing.packEntries()); err != nil {
			return err
		}
	}
	listing.inode = uint64(directory.number)
	h.listing = &listing
	return nil
}

// readEntries returns all entries of directory. The client's copy of a large directory is updated again
// after OPENDIR, because a program may change the directory before it reads from an open descriptor.
func (fs *fileSystem) readEntries(ctx context.Context, directory *inode) (listing directoryListing, _ error) {
	if kept, isKept, err := fs.client.Meta.ReadListing(ctx, directory.number); isKept {
		return directoryListing{entries: kept.Entries, parent: kept.Parent}, err
	}
	request := &namespacepb.ReadDirectoryRequest{Directory: uint64(directory.number)}
	page, err := fs.client.Meta.ReadDirectory(ctx, request)
	if listing.parent = page.GetDirectory().GetParent(); err != nil || page.IsWholeListing() {
		listing.entries = page.GetEntries()
		return listing, err
	}
	if err := memorybudget.CheckHeap(); err != nil {
		return listing, err
	}
	err = memorybudget.RunWithinBudget(ctx, func(ctx context.Context) (err error) {
		listing.packed, err = fs.client.Meta.ReadWholeListing(ctx, uint64(directory.number))
		return err
	})
	if listing.countEntries() > namespacepb.MaxPageEntries {
		fs.client.Meta.KeepListing(directory.number, page.Entries)
	}
	return listing, err
}
