package fuse

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Below a sealed root, the kernel caches entries, absent names, attributes and listings without limit (N7). The mount
// never recalls them. The root's own entry is not cached, and after an unseal its LOOKUP returns a new node, so no
// later path walk reaches them. The old nodes answer ESTALE, except to their handles and bind mounts.
// See journal/sealed-trees.md.

const sealedCacheTimeout = 10 * 365 * 24 * time.Hour

// isSearchableByAll reports whether the kernel may skip the LOOKUPs in a directory, which check that permission.
func isSearchableByAll(directory *namespacepb.Attributes) bool {
	const searchBits = 0o111
	return directory.Mode&searchBits == searchBits && len(directory.AccessAcl) == 0
}

// hasEndedSeal reports whether the kernel may have outdated entries below the directory n. It uses the newest
// attributes that the mount has seen, which unlike those of one request never return to an earlier seal.
func (n *kernelNode) hasEndedSeal() bool {
	sealed := n.sealed.Load()
	if sealed == nil {
		return false
	}
	mark := n.loadAttributes().Seal
	return sealed.GetSealID() != mark.GetId() || mark.Phase == namespacepb.SealMark_PHASE_THAWING
}

// markSealedRoot completes the reply with the directory n. The caller holds inode.mu.
func (fs *fileSystem) markSealedRoot(n *kernelNode, out *fuse.EntryOut) {
	attributes := n.loadAttributes()
	if attributes.GetPublishedSeal() == 0 {
		return
	}
	if n.sealed.Load() == nil {
		fs.hasSealedNodes.Store(true)
		n.recordUse(useOpened)
		n.sealed.Store(sealedtree.NewRoot(fsclient.SealCalls{Client: fs.client}, attributes))
	}
	if !attributes.IsSplit() {
		out.SetAttrTimeout(sealedCacheTimeout)
	}
}

// checkUnsealKeepsMounts fails if a new node for the directory at a dentry key would detach mounts.
func (fs *fileSystem) checkUnsealKeepsMounts(at dentryKey, state metaclient.State) error {
	if !fs.hasSealedNodes.Load() {
		return nil
	}
	n := fs.directoryNodes.get(at)
	if n == nil || n.inode.number != state.GetInode() || n.sealed.Load() == nil {
		return nil
	}
	if n.inode.file.Observe(state); !n.hasEndedSeal() {
		return nil
	}
	if fs.requests.EnsureReader(); !fs.hasMounts(at, time.Now()) {
		return nil
	}
	fs.options.Logger.Warn("a lookup of an unsealed tree fails with ENOMEM, because it would detach the mounts "+
		"that were made in the sealed one; unmount them", "path", at.getPath())
	return syscall.ENOMEM
}

// readSealedName is readName in a manifest. It gives sealedtree.ErrNoManifest if the shards must answer.
func (fs *fileSystem) readSealedName(
	ctx *requestContext, caller *namespacepb.Caller, at dentryKey, directory *sealedtree.Node,
) (nameRead, error) {
	epoch, attributes := fs.client.Session.GetEpoch(), at.parent.loadAttributes()
	child, err := directory.Lookup(ctx, []byte(at.name))
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return nameRead{}, err
	}
	if err := caller.CheckAccess(attributes, namespacepb.AccessExecute); err != nil {
		return nameRead{}, err
	}
	read := nameRead{startTime: ctx.startTime, sealed: child, isCacheable: isSearchableByAll(attributes)}
	if child != nil {
		read.state = metaclient.State{InodeState: child.State, Epoch: epoch}
	}
	return read, err
}

// cacheSealedEntry completes the reply with n, the node of a name from a manifest.
func (fs *fileSystem) cacheSealedEntry(thread threadID, n *kernelNode, read nameRead, out *fuse.EntryOut) {
	attributes, isCacheable := read.state.Attributes, read.isCacheable
	switch attributes.GetType() {
	case syscall.S_IFDIR:
		isCacheable = isCacheable && isSearchableByAll(attributes) // For checkSearchBeforeDot.
	case syscall.S_IFLNK:
		levelCount, _ := splitParentLevels(string(read.state.SymlinkTarget))
		isCacheable = isCacheable && levelCount < read.sealed.Depth // For checkLinkTarget.
	case syscall.S_IFREG:
		if fs.options.IsGateway || n.view.IsCoherent() || !n.view.CanServeNewReader() {
			return
		}
		// The end of the seal must affect neither earlier users of n, nor an open that cannot be repeated again.
		if n.sealed.Load() == nil && (n.hasUsers() || fs.threads.get(thread).isRetry()) {
			return
		}
	default: // The LOOKUP of a special file checks its permissions.
		return
	}
	// A node keeps its first seal, so that a later one does not make its old entries valid again.
	if !n.sealed.CompareAndSwap(nil, read.sealed) && n.sealed.Load().GetSealID() != read.sealed.GetSealID() {
		return
	}
	if isCacheable {
		out.SetEntryTimeout(sealedCacheTimeout)
	}
	if out.Nlink == attributes.GetReportedLinkCount() {
		out.SetAttrTimeout(sealedCacheTimeout)
	}
}

// hasUsers reports whether the regular file n has a handle, or may have a bind mount.
func (n *kernelNode) hasUsers() bool {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	return n.mayBeBound || n.view.HasHandles()
}

// findSealedState returns nil unless n is below a sealed root whose seal holds. After an error the caller
// uses the shards, which report it.
func (n *kernelNode) findSealedState(ctx context.Context) *namespacepb.InodeState {
	if sealed := n.sealed.Load(); sealed != nil && sealed.State != nil && sealed.CheckSeal(ctx) == nil {
		return sealed.State
	}
	return nil
}

// checkCachedPath fails with ESTALE if n is below a root whose seal has ended. The kernel can still reach n through
// cached entries, without the LOOKUPs that check the present permissions of its ancestors.
func (n *kernelNode) checkCachedPath(ctx context.Context) error {
	if sealed := n.sealed.Load(); sealed != nil && sealed.Depth > 0 {
		return sealed.CheckSeal(ctx)
	}
	return nil
}

// checkCachedPathOnce is checkCachedPath, except that it admits the repetition of a call for a file. The kernel sends a
// LOOKUP for each component of that second path walk, and a directory of an ended seal refuses it. The repetition
// therefore reaches n only through a bind mount or a link in /proc, which need no permission on its ancestors.
// change is zero unless the request is a SETATTR.
func (fs *fileSystem) checkCachedPathOnce(ctx *requestContext, n *kernelNode, change attributeChange) error {
	err := n.checkCachedPath(ctx)
	if n.view == nil || !errors.Is(err, syscall.ESTALE) {
		return err
	}
	request := refusedRequest{n.id, ctx.opcode, change, systemcall.Wait(int(ctx.thread))}
	// Only the program repeats a call on a descriptor, with any registers and in any thread. It uses no cached entry.
	if request.call.AccessesAttributesByDescriptor() {
		if n.hasRefusedDescriptorCall.Swap(true) {
			return nil
		}
		return err
	}
	state := fs.threads.get(ctx.thread)
	if state.unsealedRequest != nil && *state.unsealedRequest == request {
		state.unsealedRequest, err = nil, nil
	} else {
		state.unsealedRequest = &request
	}
	fs.threads.set(ctx.thread, state)
	return err
}

// refusedRequest identifies the kernel's repetition of a request, which has the same registers. The thread's next
// request need not be one.
type refusedRequest struct {
	node   nodeID
	opcode uint32
	change attributeChange
	call   systemcall.Call
}

// attributeChange has the arguments of a SETATTR, which tell calls apart even if the mount cannot read the registers.
// It omits the values of times, because the kernel reads the clock for each repetition.
type attributeChange struct {
	setFields, mode, uid, gid uint32
	size                      uint64
}

func describeAttributeChange(input *fuse.SetAttrIn) attributeChange {
	const comparedFields = fuse.FATTR_MODE | fuse.FATTR_UID | fuse.FATTR_GID | fuse.FATTR_SIZE | fuse.FATTR_ATIME |
		fuse.FATTR_MTIME
	return attributeChange{input.Valid & comparedFields, input.Mode, input.Uid, input.Gid, input.Size}
}

// forgetRefusedRequest runs after a failed LOOKUP, which ends the repetition that checkCachedPathOnce would admit.
func (fs *fileSystem) forgetRefusedRequest(thread threadID) {
	if state := fs.threads.get(thread); state.unsealedRequest != nil {
		state.unsealedRequest = nil
		fs.threads.set(thread, state)
	}
}

// retireUnsealedNodes keeps a LOOKUP of the file number from returning a node that checkCachedPath refuses.
func (fs *fileSystem) retireUnsealedNodes(ctx context.Context, number ids.Inode) error {
	if !fs.hasSealedNodes.Load() {
		return nil
	}
	for _, n := range fs.listNodes(number) {
		switch err := n.checkCachedPath(ctx); {
		case !errors.Is(err, syscall.ESTALE):
			if err != nil {
				return err
			}
		case n.view != nil:
			n.view.Retire()
		default:
			n.inode.mu.Lock()
			n.isPrivate = true
			n.inode.mu.Unlock()
		}
	}
	return nil
}

// checkSealedDirectory serves an access to a directory node with a seal. It fails with ESTALE after an unseal.
func (fs *fileSystem) checkSealedDirectory(
	ctx context.Context, header *fuse.InHeader, n *kernelNode, access namespacepb.Access,
) error {
	if err := n.sealed.Load().CheckSeal(ctx); err != nil {
		return err
	}
	if access&namespacepb.AccessWrite != 0 {
		return syscall.EPERM
	}
	return fs.checkAccess(header, n.loadAttributes(), access)
}

// checkSealedCreate spares the shard a create that must fail, as each import of an uncompiled module causes.
func (fs *fileSystem) checkSealedCreate(ctx context.Context, header *fuse.InHeader, parent *kernelNode) error {
	if parent.sealed.Load() == nil {
		return nil
	}
	return fs.checkSealedDirectory(ctx, header, parent, namespacepb.AccessWrite)
}

// openSealedFile serves an OPEN, which has usually had no LOOKUP, if the seal of n holds or its path is stale.
func (fs *fileSystem) openSealedFile(
	ctx *requestContext, input *fuse.OpenIn, n *kernelNode, out *fuse.OpenOut,
) (_ fuse.Status, isAnswered bool) {
	if n.sealed.Load() == nil {
		return fuse.OK, false
	}
	epoch := fs.client.Session.GetEpoch()
	if err := fs.checkCachedPathOnce(ctx, n, attributeChange{}); err != nil {
		if errors.Is(err, syscall.ESTALE) { // The kernel repeats the path walk with a LOOKUP for each component.
			fs.finishPathWalk(threadID(input.Pid), getNodeRequest(int(input.Flags)))
		}
		return fs.toStatus(err), true
	}
	if n.findSealedState(ctx) == nil {
		return fuse.OK, false
	}
	return fs.openNode(ctx, &input.InHeader, n, openfile.OpenRequest{
		Actor: openfile.Actor{Thread: threadID(input.Pid)}, Flags: int(input.Flags),
		Route: openfile.WithoutLookup, IsViewCurrent: true, SealedEpoch: epoch,
	}, out), true
}

// readSealedEntries is readEntries in a manifest. It gives sealedtree.ErrNoManifest if the shards must answer.
func readSealedEntries(ctx context.Context, n *kernelNode) (listing directoryListing, _ error) {
	sealed := n.sealed.Load()
	if sealed == nil {
		return listing, sealedtree.ErrNoManifest
	}
	var packer *partition.ListingPacker
	err := sealed.VisitEntries(ctx, func(page []*namespacepb.DirectoryEntry) error {
		if packer == nil {
			if listing.entries = append(listing.entries, page...); len(listing.entries) <= namespacepb.MaxPageEntries {
				return nil
			}
			packer, page, listing.entries = new(partition.ListingPacker), listing.entries, nil
		}
		return cmp.Or(memorybudget.CheckHeap(), packer.AddEntries(page))
	})
	if err == nil && packer != nil {
		listing.packed, err = packer.FinishListing()
	}
	if errors.Is(err, syscall.ESTALE) { // The directory was opened before the unseal.
		err = sealedtree.ErrNoManifest
	}
	listing.parent = n.inode.file.GetState().Parent
	return listing, err
}
