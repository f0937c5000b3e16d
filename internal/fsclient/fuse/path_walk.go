package fuse

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/entrycache"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// searchableByAll is the mode of a parent whose entries the kernel may cache, unless it has an ACL.
// A cached entry skips the LOOKUP that checks the search permission.
const searchableByAll = 0o111

func newEntryCache() (*entrycache.Cache, error) {
	var tick unix.Timespec
	if err := unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick); err != nil {
		return nil, fmt.Errorf("read the length of the kernel's tick: %w", err)
	}
	// The kernel rounds a timeout up to ticks, and counts from the current tick.
	return entrycache.New(entrycache.Clocks{
		ReadLeaseClock: leasecache.ReadBootClock, KernelRounding: 2 * time.Duration(tick.Nano()),
	}), nil
}

// beginPathRequest is beginRequest for a request that may be part of a path walk.
func (fs *fileSystem) beginPathRequest(header *fuse.InHeader) (*requestContext, *kernelNode, error) {
	ctx, n := fs.beginRequest(header)
	switch header.Opcode {
	case opcodeLookup, requestloop.OpcodeUnlink, requestloop.OpcodeRmdir, requestloop.OpcodeRename,
		requestloop.OpcodeRename2: // Lookup checks the path to a name.
	default:
		if _, err := fs.checkParentComponents(ctx, ""); err != nil {
			return ctx, n, err
		}
	}
	if !fs.options.EntryCache {
		return ctx, n, nil
	}
	fs.entries.Confirm(entrycache.Thread(header.Pid))
	return ctx, n, fs.verifyAncestors(ctx, header, n)
}

// verifyAncestors fails with ESTALE if the kernel may have reached n through a
// cached entry that is no longer valid. That needs a pause of the daemon or of
// the calling thread; the kernel then repeats the walk without its cache.
func (fs *fileSystem) verifyAncestors(ctx context.Context, header *fuse.InHeader, n *kernelNode) error {
	var leaseTime time.Duration
	getLeaseTime := func() time.Duration {
		if leaseTime == 0 {
			leaseTime = leasecache.ReadBootClock()
		}
		return leaseTime
	}
	// The bound ends a walk that concurrent renames keep in a cycle.
	for depth := 0; depth < unix.PathMax; depth++ {
		at := n.dentryKey.Load()
		if at == nil {
			break
		}
		if fs.entries.IsOverdue(&n.entry, getLeaseTime) {
			state, err := fs.client.Meta.Lookup(ctx, fs.getCaller(header), at.parent.inode.number, at.name)
			if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EACCES) ||
				err == nil && state.GetInode() != n.inode.number {
				return syscall.ESTALE
			}
			if err != nil {
				return err
			}
		}
		n = at.parent
	}
	return nil
}

// confirmGrantAfterCall confirms the grant that thread is about to receive once it has processed the reply. It may
// never send a further request, and an unconfirmed grant becomes overdue.
func (fs *fileSystem) confirmGrantAfterCall(thread threadID) {
	fs.entries.ConfirmWhen(entrycache.Thread(thread), newReplyCheck(thread))
}

// grantEntryTimeout returns how long the kernel may cache the entry at a
// dentry key, whose leases last for leaseRemaining.
func (fs *fileSystem) grantEntryTimeout(
	ctx context.Context, lookupStart entrycache.LookupStart, at dentryKey, leaseRemaining time.Duration,
) time.Duration {
	parent, err := fs.client.Meta.GetDirectoryPermissions(ctx, at.parent.inode.number)
	if err != nil || parent.Attributes.Mode&searchableByAll != searchableByAll || len(parent.Attributes.AccessAcl) > 0 {
		return 0
	}
	key := leasepb.MakeEntryKey(at.parent.inode.number, at.name)
	return fs.entries.Grant(lookupStart, key, min(leaseRemaining, parent.LeaseRemaining))
}

// expireEntry fails with ESTALE if that lets a rename of the entry at
// a dentry key skip the wait for the kernel's timeout. The kernel repeats a call only
// once, so the repetition waits even if the entry has a new grant by then.
func (fs *fileSystem) expireEntry(header *fuse.InHeader, at dentryKey, previous threadState) error {
	n := fs.directoryNodes.get(at)
	if n == nil || header.Pid == 0 || !fs.entries.NeedsRetry(&n.entry, entrycache.Thread(header.Pid)) ||
		previous.isRetry() {
		return nil
	}
	fs.finishPathWalk(threadID(header.Pid), requestPrivateNode)
	return syscall.ESTALE
}
