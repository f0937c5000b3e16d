package openfile

import (
	"context"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// ChooseSharing returns the value of request.Sharing for an open in a mount.
func (f *File) ChooseSharing(ctx context.Context, request OpenRequest) applications.Sharing {
	open := applications.Open{
		Evidence: openEvidence{f, request.Thread, func(magic applications.Magic) bool {
			return f.hasOptionalMagic(ctx, magic)
		}},
		Name: f.getEntry().name, AccessMode: request.Flags & syscall.O_ACCMODE,
		IsUpdate:          needsUpdateView(request.Flags),
		CannotJoinWriters: request.IsMountReadOnly || request.AcceptsReservedView,
	}
	f.mu.Lock()
	open.IsInSharedDirectory = f.sharing.isInSharedDirectory
	if f.hasCoherentHandlesLocked() {
		open.CurrentSharing = f.sharing.mode
	}
	f.mu.Unlock()
	return applications.ChooseSharing(open)
}

// NeedsCoherentView reports whether an open with sharing refuses any other view. All handles of a gateway share a
// working copy anyway, so it only makes the claims.
func (t *Table) NeedsCoherentView(sharing applications.Sharing) bool {
	return sharing != applications.NotShared && !t.isGateway
}

// openEvidence implements applications.Evidence.
type openEvidence struct {
	file     *File
	thread   procfs.ThreadID
	hasMagic func(applications.Magic) bool
}

func (e openEvidence) HasMagic(magic applications.Magic) bool { return e.hasMagic(magic) }

func (e openEvidence) IsSiblingOpen(name string) bool { return len(e.file.listOpenSiblings(name)) > 0 }

// findClaimedSibling returns nil if the mount has claimed no such file.
func (e openEvidence) findClaimedSibling(prefix, suffix string) *File {
	claimed := &e.file.table.claimedFiles
	if claimed.count.Load() == 0 {
		return nil
	}
	value, _ := claimed.Load(directoryEntry{e.file.getEntry().directory, prefix + suffix})
	sibling, _ := value.(*File)
	return sibling
}

func (e openEvidence) IsSiblingClaimed(prefix, suffix string) bool {
	return e.findClaimedSibling(prefix, suffix) != nil
}

func (e openEvidence) HasClaimedSibling(prefix, suffix string) bool {
	sibling := e.findClaimedSibling(prefix, suffix)
	if sibling == nil {
		return false
	}
	process := procfs.FindProcess(e.thread)
	return evaluate(sibling, func() bool {
		return slices.ContainsFunc(sibling.handles, func(h *Handle) bool { return h.openerProcess == process })
	})
}

func (e openEvidence) IsPostgresProcess() bool { return e.file.table.isPostgresProcess(e.thread) }
