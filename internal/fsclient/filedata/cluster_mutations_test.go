package filedata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func (c *fakeCluster) Mutate(
	_ context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	if c.beforeMutation != nil {
		if err := c.beforeMutation(); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if session := request.Id.GetSession(); session != 0 && session != uint64(c.sessionID) {
		return nil, fserr.New(fserr.SessionExpired, "session %d", session)
	}
	if update := request.GetUpdateHold(); update != nil {
		return new(namespacepb.MutateResponse), c.updateHoldLocked(update)
	}
	state, err := c.commitLocked(request.GetCommit().CloneVT())
	delete(c.reservations, request.GetCommit().ReservationId)
	return &namespacepb.MutateResponse{State: c.addGrantLocked(state)}, err
}

func (c *fakeCluster) updateHoldLocked(update *namespacepb.UpdateHold) error {
	c.counters.holdUpdates++
	if update.Release {
		delete(c.holds, update.HoldId)
		return nil
	}
	if c.holdError != nil {
		return c.holdError
	}
	if len(c.files[update.Inode].versions) == 0 {
		return fserr.New(fserr.NotFound, "inode %d", update.Inode)
	}
	if len(update.Versions) > 0 && c.files[update.Inode].versions[update.Versions[0]] == nil {
		return fserr.New(fserr.NotFound, "version %d", update.Versions[0])
	}
	hold := &fakeHold{inode: update.Inode, versions: update.Versions, blocks: map[block.Hash]bool{}}
	if previous := c.holds[update.HoldId]; previous != nil {
		maps.Copy(hold.blocks, previous.blocks)
	}
	for _, hash := range update.RemoveBlocks {
		delete(hold.blocks, block.Hash(hash))
	}
	for _, added := range update.AddBlocks {
		if ids.Epoch(added.Stamp) < c.fence && !hold.blocks[block.Hash(added.Hash)] {
			return fserr.New(fserr.Fenced, "stamp %d", added.Stamp)
		}
		hold.blocks[block.Hash(added.Hash)] = true
	}
	c.holds[update.HoldId] = hold
	return nil
}

// checkExtentsLocked enforces G1, and fails a commit that passes it with a missing block.
func (c *fakeCluster) checkExtentsLocked(commit *namespacepb.Commit) error {
	extents := slices.Concat(commit.Extents, commit.MergedExtents)
	if max(len(commit.Extents), len(commit.MergedExtents)) > namespacepb.MaxCommitExtents {
		return fserr.New(fserr.Invalid, "%d extents", len(extents))
	}
	hold := cmp.Or(c.holds[commit.HoldId], new(fakeHold))
	for _, next := range extents {
		switch {
		case next.Hash == nil:
		case ids.Epoch(next.Stamp) < c.fence && !hold.blocks[block.Hash(next.Hash)]:
			return fserr.New(fserr.Fenced, "stamp %d", next.Stamp)
		case c.blocks[block.Hash(next.Hash)] == nil || c.blocks[block.Hash(next.Hash)].stamp < ids.Epoch(next.Stamp):
			panic("G1 violation: a commit names a missing block or a stamp that was not acknowledged")
		}
	}
	c.counters.committedExtents += len(extents)
	return nil
}

func (c *fakeCluster) commitLocked(commit *namespacepb.Commit) (*namespacepb.InodeState, error) {
	file := c.files[commit.Inode]
	parent, newest := file.versions[commit.BaseVersion], file.newest
	isAppend := commit.Mode == namespacepb.CommitMode_COMMIT_MODE_APPEND
	if parent == nil && !isAppend {
		return nil, fserr.New(fserr.NotFound, "version %d", commit.BaseVersion)
	}
	if commit.ExpectedVersion != nil && *commit.ExpectedVersion != newest.number {
		return nil, fserr.FromErrno(syscall.EAGAIN)
	}
	if err := c.checkExtentsLocked(commit); err != nil {
		return nil, err
	}
	file.lastNumber++
	created := &fakeVersion{
		number: file.lastNumber, size: commit.Size, extendsFrom: file.lastNumber, retiredEpoch: c.epoch,
	}
	edits := commit.Extents
	if isAppend {
		if commit.AppendedDraft != 0 {
			edits = applyEdits(sliceExtents(file.versions[commit.AppendedDraft].extents, 0, commit.Size), edits)
		}
		for _, next := range edits {
			next.Offset += newest.size
		}
		if newest.extendsFrom <= commit.BaseVersion {
			edits = slices.Concat(commit.MergedExtents, edits)
		}
		parent, created.size = newest, newest.size+commit.Size
	}
	if parent == newest && (isAppend || commit.PreservesBase) {
		created.extendsFrom = newest.extendsFrom
	}
	keepSize := parent.size
	if commit.KeepSize != nil {
		keepSize = *commit.KeepSize
	}
	created.extents = applyEdits(sliceExtents(parent.extents, 0, min(keepSize, created.size)), edits)
	file.versions[created.number] = created
	if commit.Draft {
		c.counters.draftCount++
	} else {
		newest.retiredEpoch, file.newest, file.mtime = c.epoch, created, commit.Changes.GetMtimeNs()
	}
	return file.describeVersion(commit.Inode, created), nil
}

// sliceExtents returns copies of the parts of sorted extents in [start, end).
func sliceExtents(extents []*namespacepb.Extent, start, end uint64) (parts []*namespacepb.Extent) {
	for _, next := range extents {
		if next.Offset >= end {
			break
		}
		if from, to := max(start, next.Offset), min(end, next.GetEndOffset()); from < to {
			part := next.CloneVT()
			part.Offset, part.Length, part.BlockOffset = from, to-from, next.BlockOffset+uint32(from-next.Offset)
			parts = append(parts, part)
		}
	}
	return parts
}

func applyEdits(extents, edits []*namespacepb.Extent) (result []*namespacepb.Extent) {
	var position uint64
	for _, edit := range edits {
		if edit.Offset < position {
			panic("the extents of a commit overlap or are not sorted")
		}
		result = append(result, sliceExtents(extents, position, edit.Offset)...)
		if edit.Hash != nil {
			result = append(result, edit)
		}
		for position = edit.GetEndOffset(); len(extents) > 0 && extents[0].GetEndOffset() <= position; {
			extents = extents[1:]
		}
	}
	return append(result, sliceExtents(extents, position, namespacepb.MaxFileSize)...)
}
