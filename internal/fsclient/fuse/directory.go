package fuse

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/statahead"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// directoryHandle holds one whole listing. An offset is the number of preceding entries.
type directoryHandle struct {
	node *kernelNode
	// call is nil unless a request of package mountcall was submitted through this handle.
	call atomic.Pointer[mountCall]

	mu sync.Mutex
	// head has "." and "..", and all other entries unless these are in packed. It is nil before the first read.
	head   []*namespacepb.DirectoryEntry
	packed *partition.PackedListing
	// page caches the entries of packed from pageOffset.
	page       []*namespacepb.DirectoryEntry
	pageOffset uint64
}

// getEntries returns some entries from offset, or none at the end of the listing.
func (h *directoryHandle) getEntries(offset uint64) (_ []*namespacepb.DirectoryEntry, err error) {
	headCount := uint64(len(h.head))
	switch {
	case offset < headCount:
		return h.head[offset:], nil
	case h.packed == nil || offset >= headCount+uint64(h.packed.CountEntries()):
		return nil, nil
	case offset < h.pageOffset || offset >= h.pageOffset+uint64(len(h.page)):
		h.pageOffset = offset
		h.page, err = h.packed.UnpackPage(int(offset - headCount))
	}
	return h.page[offset-h.pageOffset:], err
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
	fs.directoryHandles.remove(input.Fh)
}

// ReadDir returns entries from input.Offset. Offset 0 starts a fresh listing.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	ctx, n := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	h := fs.directoryHandles.get(input.Fh)
	h.mu.Lock()
	defer h.mu.Unlock()
	if input.Offset == 0 || h.head == nil {
		if err := fs.startListing(ctx, n.inode, h); err != nil {
			return fs.toStatus(err)
		}
		fs.recordRead(n, int(input.Flags))
	}
	entries, err := h.getEntries(input.Offset)
	if err != nil {
		return fs.toStatus(err)
	}
	end := input.Offset
	for _, entry := range entries {
		if !out.AddDirEntry(fuse.DirEntry{Name: string(entry.Name), Ino: entry.Entry.Inode, Mode: entry.Entry.Type}) {
			break
		}
		end++
	}
	if h.packed != nil || len(h.head) > namespacepb.MaxContentsEntries {
		key := statahead.Key{Thread: ctx.thread, Directory: n.inode.number}
		listing := &directoryHandle{head: h.head, packed: h.packed}
		fs.largeListings.RecordRead(key, input.Offset, end, listing.getEntries)
	}
	return fuse.OK
}

func (fs *fileSystem) startListing(ctx context.Context, directory *inode, h *directoryHandle) error {
	h.head, h.packed, h.page = nil, nil, nil
	entries, parent, err := readSealedEntries(ctx, h.node)
	if errors.Is(err, sealedtree.ErrNoManifest) {
		entries, parent, err = fs.readEntries(ctx, directory, h)
	}
	if errors.Is(err, syscall.ESTALE) {
		// POSIX gives ENOENT for a removed directory, which libc treats as the end.
		return syscall.ENOENT
	}
	if err != nil {
		return err
	}
	h.head = append([]*namespacepb.DirectoryEntry{
		{Name: []byte("."), Entry: &namespacepb.Entry{Inode: uint64(directory.number), Type: syscall.S_IFDIR}},
		{Name: []byte(".."), Entry: &namespacepb.Entry{Inode: parent, Type: syscall.S_IFDIR}},
	}, entries...)
	if h.packed != nil && h.packed.CountEntries() > namespacepb.MaxPageEntries {
		fs.client.Meta.KeepListing(directory.number)
	}
	return nil
}

// readEntries returns all entries of directory, or sets h.packed. The client's copy of a large directory is
// updated again after OPENDIR, because a program may change the directory before it reads from an open descriptor.
func (fs *fileSystem) readEntries(
	ctx context.Context, directory *inode, h *directoryHandle,
) (entries []*namespacepb.DirectoryEntry, parent uint64, err error) {
	if listing, isKept, err := fs.client.Meta.ReadListing(ctx, directory.number); isKept {
		return listing.Entries, listing.Parent, err
	}
	request := &namespacepb.ReadDirectoryRequest{Directory: uint64(directory.number)}
	page, err := fs.client.Meta.ReadDirectory(ctx, request)
	if err != nil || page.IsWholeListing() {
		return page.GetEntries(), page.GetDirectory().GetParent(), err
	}
	h.packed, err = fs.client.Meta.ReadWholeListing(ctx, uint64(directory.number))
	return nil, page.Directory.GetParent(), err
}
