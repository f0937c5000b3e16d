package model

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

const maxHandleCount = 8

var openFlags = []int{
	os.O_RDONLY,
	os.O_RDWR,
	os.O_RDWR | os.O_CREATE,
	os.O_RDWR | os.O_CREATE | os.O_EXCL,
	os.O_RDWR | os.O_CREATE | os.O_TRUNC,
	os.O_WRONLY | os.O_CREATE | os.O_APPEND,
}

// handle is an open file and its model. It outlives renames, removals and saves
// by other handles.
type handle struct {
	file  *client.File
	owner *client.Client
	node  *node
	flags int
	// contents is the version being read, the working copy, or the unsaved appends.
	contents []byte
	// isFollowing is set while an unused working copy stands for the newest version (F2).
	isFollowing bool
	isDirty     bool
	edits       edits
	unsaved     unsavedChanges
	// isTruncator is set by O_TRUNC and by the truncation of a nonempty file to 0, and isRewriter also by a saved
	// complete overwrite. wasNonempty is set if the first base had data, and hadSize also if it was a hole.
	isTruncator, isRewriter, wasNonempty, hadSize bool
	// hasMergedBeforeWrites is set if the base has only other writers' bytes.
	hasMergedBeforeWrites, hasTruncatedEmptyVersion, hasReadBase bool
	// savedRanges are the ranges of earlier saves.
	savedRanges []edit
}

func (h *handle) isAppending() bool { return h.flags&os.O_APPEND != 0 }

func (h *handle) beginAccess() {
	if h.isFollowing {
		h.moveToNewestVersion()
		h.isFollowing, h.wasNonempty, h.hadSize = false, hasData(h.contents), len(h.contents) > 0
	}
}

// saveContents returns the errors that the save may give.
func (r *modelRun) saveContents(h *handle) errnos {
	switch file := h.node; {
	case h.isAppending() && len(h.contents) > 0:
		appended := edit{len(file.contents), len(file.contents) + len(h.contents), len(r.steps)}
		file.addSave(save{edits: edits{writes: []edit{appended}}, owner: h.owner, isAppend: true, isFill: true},
			slices.Concat(file.contents, h.contents))
		h.contents = nil
	case h.isDirty:
		saved := save{edits: h.edits, owner: h.owner, isFill: h.isFill(), isOnlyExtension: h.isOnlyExtension()}
		changed, missedCount := h.listChangedRanges(), len(file.saves)-h.unsaved.saveCount
		hasOverwrittenFile, comparedMergeCount := h.hasOverwrittenFile(), r.comparedMergeCount
		hasMissedOtherClient := h.hasMissedOtherClient()
		switch {
		case h.isLateConflict():
			r.conflictCount++
			return errnos{syscall.EIO}
		case missedCount == 0:
			saved.keepsNoByte = h.unsaved.keptSize == 0
		case h.mergeMissedSaves():
			hasOverwrittenFile = hasOverwrittenFile && h.getWrittenPrefixSize() >= len(file.contents)
			r.mergeCount++
		case h.mergeFill():
			r.fillMergeCount++
		case (hasOverwrittenFile || h.isRewriter) && !h.isTruncator && h.mergeByComparison(&saved):
			r.comparedMergeCount++
		case h.mayReplaceNewest():
			saved.undoneCount, saved.isFill, saved.isOnlyExtension = missedCount, false, false
			saved.keepsNoByte = h.unsaved.keptSize == 0
		case h.isRedundant():
			h.savedRanges, h.unsaved.writes, h.isDirty = append(h.savedRanges, changed...), nil, false
			h.unsaved.hasTruncation, h.unsaved.truncatedSize = false, 0
			return nil
		case h.mergeByComparison(&saved):
			r.comparedMergeCount++
		default:
			r.conflictCount++
			return errnos{syscall.EIO}
		}
		saved.isFill = saved.isFill || len(file.contents) == 0 && h.unsaved.keptSize == 0 && len(changed) == 0
		if h.isRewriter = h.isRewriter || hasOverwrittenFile; h.hadSize {
			h.savedRanges = append(h.savedRanges, changed...)
		}
		saved.isOverwrite = h.isRewriter && !saved.isFill && comparedMergeCount == r.comparedMergeCount
		saved.hasExactSize = h.hasExactSize()
		h.hasReadBase = false
		h.hasMergedBeforeWrites = h.hasTruncatedEmptyVersion && len(h.edits.writes) == 0 &&
			(h.hasMergedBeforeWrites || hasMissedOtherClient && saved.undoneCount == 0)
		file.addSave(saved, h.contents)
		h.moveToNewestVersion()
	}
	h.isDirty = false
	return nil
}

func (r *modelRun) openHandle() {
	if len(r.handles) == maxHandleCount {
		r.closeHandle()
	}
	path, permissions := r.choosePath(75), r.choosePermissions()
	flags := chooseElement(r, openFlags)
	if len(r.handles) > 0 && r.isChosen(30) {
		path = chooseElement(r, r.handles).file.Name()
	}
	r.openPath(path, flags, permissions)
}

func (r *modelRun) openPath(path string, flags int, permissions os.FileMode) {
	h := &handle{owner: r.client, flags: flags}
	var expected errnos
	var isCreated bool
	if h.flags&os.O_CREATE != 0 {
		h.node, isCreated, expected = r.tree.createFile(path, permissions, h.flags&os.O_EXCL != 0)
	} else if h.node, expected = r.tree.resolveFile(path); h.node != nil && h.node.isDirectory() {
		h.flags = os.O_RDWR // A directory can be opened for reading.
	}
	r.recordStep("open %q, flags %#o", path, h.flags)
	var err error
	if h.file, err = r.client.OpenFile(r.ctx, path, h.flags, permissions); !r.checkResult(err, expected) {
		return
	}
	switch {
	case h.flags == os.O_RDONLY:
		h.contents = h.node.contents
	case h.flags&os.O_TRUNC != 0:
		h.isRewriter, h.isTruncator = true, true
		if h.moveToNewestVersion(); !isCreated {
			h.truncateContents(0, len(r.steps))
		}
	case !h.isAppending():
		h.isFollowing = true
	}
	r.handles = append(r.handles, h)
}

// chooseHandle returns an open handle that satisfies isSuitable, or nil.
func (r *modelRun) chooseHandle(isSuitable func(*handle) bool) *handle {
	suitable := slices.DeleteFunc(slices.Clone(r.handles), func(h *handle) bool { return !isSuitable(h) })
	if len(suitable) == 0 {
		return nil
	}
	h := chooseElement(r, suitable)
	r.recordStep("handle %d of %q, flags %#o", slices.Index(r.handles, h), h.file.Name(), h.flags)
	return h
}

func (r *modelRun) changeHandle() {
	h := r.chooseHandle(func(h *handle) bool { return h.flags != os.O_RDONLY })
	if h == nil {
		return
	}
	wasFollowing := h.isFollowing
	h.beginAccess()
	offset := chooseElement(r, []int{len(h.contents), r.random.IntN(len(h.contents) + 1), r.chooseSize()})
	var err error
	switch {
	case h.isAppending():
		data := r.generateBytes()
		r.recordStep("append %d bytes", len(data))
		h.contents = slices.Concat(h.contents, data)
		_, err = h.file.Write(data)
	case r.isChosen(20):
		r.recordStep("truncate to %d", offset)
		h.truncateContents(offset, len(r.steps))
		err = h.file.Truncate(int64(offset))
	case r.isChosen(20):
		r.copyRange(h, offset, wasFollowing)
	default:
		data := r.generateBytes()
		r.recordStep("write %d bytes at %d", len(data), offset)
		h.writeContents(data, offset, len(r.steps))
		_, err = h.file.WriteAt(data, int64(offset))
	}
	require.NoError(r, err)
}

func (r *modelRun) copyRange(destination *handle, offset int, wasFollowing bool) {
	source := r.chooseHandle(func(h *handle) bool {
		return h != destination && h.owner == destination.owner && !h.isAppending()
	})
	if source == nil {
		r.checkHandleRange(destination, offset, 1)
		return
	}
	source.beginAccess()
	source.hasReadBase = source.hasReadBase || !source.isDirty
	sourceOffset, length := r.random.IntN(len(source.contents)+1), r.chooseSize()
	r.recordStep("copy %d bytes from %d to %d", length, sourceOffset, offset)
	expected := sliceBytes(source.contents, sourceOffset, length)
	count, err := destination.file.CopyRange(source.file, int64(sourceOffset), int64(offset), int64(length))
	require.NoError(r, err)
	require.EqualValues(r, len(expected), count)
	destination.writeContents(expected, offset, len(r.steps))
	destination.isFollowing = wasFollowing && count == 0
}

func (r *modelRun) readHandle() {
	if h := r.chooseHandle(func(h *handle) bool { return !h.isAppending() }); h != nil {
		h.beginAccess()
		r.checkHandleRange(h, r.random.IntN(len(h.contents)+2), r.chooseSize())
	}
}

func (r *modelRun) checkHandleRange(h *handle, offset, length int) {
	r.recordStep("read %d bytes at %d", length, offset)
	h.hasReadBase = h.hasReadBase || !h.isDirty && length > 0
	buffer := make([]byte, length)
	count, err := h.file.ReadAt(buffer, int64(offset))
	if count == length || !errors.Is(err, io.EOF) {
		require.NoError(r, err)
	}
	r.checkBytes(h.file.Name(), sliceBytes(h.contents, offset, length), buffer[:count])
	info, err := h.file.Stat()
	require.NoError(r, err)
	require.EqualValues(r, len(h.contents), info.Size())
}

func (r *modelRun) syncHandle() {
	if h := r.chooseHandle(func(h *handle) bool { return h.flags != os.O_RDONLY }); h != nil {
		r.recordStep("sync")
		if expected := r.saveContents(h); !r.checkResult(h.file.Sync(), expected) {
			r.removeHandle(h, expected)
		}
	}
}

func (r *modelRun) closeHandle() {
	if h := r.chooseHandle(func(*handle) bool { return true }); h != nil {
		r.recordStep("close")
		r.removeHandle(h, r.saveContents(h))
	}
}

func (r *modelRun) removeHandle(h *handle, expected errnos) {
	r.checkResult(h.file.Close(), expected)
	r.handles = slices.DeleteFunc(r.handles, func(other *handle) bool { return other == h })
}
