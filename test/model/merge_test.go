package model

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// This file models row 3 of docs/user/guarantees.md: the saves of one client's writers of disjoint ranges merge.

// edit is a write of [start, end), or a truncation to start. sequence orders the edits of a run.
type edit struct{ start, end, sequence int }

// edits is what a writer has changed since its open.
type edits struct{ writes, truncations []edit }

// save describes one version of a file.
type save struct {
	edits
	owner    *client.Client
	isAppend bool
	// isFill and isOnlyExtension relate the version to its predecessor.
	isFill, isOnlyExtension bool
	// isOverwrite and hasExactSize are set if the writer has declared the whole file, and its size.
	isOverwrite, hasExactSize bool
	// undoneCount is the number of directly preceding saves that this one has replaced.
	undoneCount int
	// lastRewrite is the number, from 1, of the latest save with keepsNoByte from which this one derives.
	keepsNoByte bool
	lastRewrite int
}

func (n *node) addSave(saved save, contents []byte) {
	saved.lastRewrite = len(n.saves) + 1
	parentCount := len(n.saves) - saved.undoneCount
	if !saved.keepsNoByte && len(contents) > 0 && (saved.undoneCount > 0 || len(n.contents) > 0) {
		saved.lastRewrite = n.saves[parentCount-1].lastRewrite
	}
	n.contents, n.saves = contents, append(n.saves, saved)
}

// unsavedChanges relates a working copy to the version on which it is based.
type unsavedChanges struct {
	// The base is the result of the file's first saveCount saves. Its first keptSize bytes were not truncated.
	saveCount, baseSize, keptSize int
	writes                        []edit
	base                          []byte
	hasTruncation                 bool
	// truncatedSize is the size of the last truncation that did not extend the file.
	truncatedSize       int
	isSizedFirst        bool
	saveCountAtLastEdit int
}

func (e edits) undoesWritesOf(other edits) bool {
	for _, written := range other.writes {
		overlaps := func(own edit) bool { return own.start < written.end && written.start < own.end }
		cuts := func(own edit) bool { return own.sequence > written.sequence && own.start < written.end }
		if slices.ContainsFunc(e.writes, overlaps) || slices.ContainsFunc(e.truncations, cuts) {
			return true
		}
	}
	return false
}

func (h *handle) moveToNewestVersion() {
	size := len(h.node.contents)
	h.contents, h.unsaved = h.node.contents, unsavedChanges{
		saveCount: len(h.node.saves), baseSize: size, keptSize: size, base: h.node.contents,
	}
}

func (h *handle) writeContents(data []byte, offset, sequence int) {
	if len(data) > 0 {
		written := edit{offset, offset + len(data), sequence}
		h.unsaved.saveCountAtLastEdit = len(h.node.saves)
		h.edits.writes, h.unsaved.writes = append(h.edits.writes, written), append(h.unsaved.writes, written)
		h.contents, h.isDirty = overwriteBytes(h.contents, data, offset), true
	}
}

func (h *handle) truncateContents(size, sequence int) {
	h.unsaved.saveCountAtLastEdit = len(h.node.saves)
	if size == 0 && h.unsaved.baseSize == 0 && !h.isTruncator {
		h.hasTruncatedEmptyVersion = true
	}
	if size < len(h.contents) || size == 0 || size == len(h.contents) && size < len(h.node.contents) {
		h.edits.truncations = append(h.edits.truncations, edit{start: size, sequence: sequence})
		h.unsaved.hasTruncation = true
	}
	if size <= len(h.contents) {
		h.unsaved.truncatedSize, h.unsaved.isSizedFirst = size, len(h.edits.writes) == 0
		isCurrent := h.unsaved.saveCount == len(h.node.saves)
		if size == 0 && len(h.contents) > 0 {
			h.hasMergedBeforeWrites = false
		}
		h.isTruncator = h.isTruncator || size == 0 && (len(h.contents) > 0 || !isCurrent && len(h.node.contents) > 0)
		h.isRewriter = h.isRewriter || h.isTruncator
	}
	for index, saved := range h.savedRanges {
		h.savedRanges[index].end = min(saved.end, size)
	}
	for index, written := range h.unsaved.writes {
		h.unsaved.writes[index].end = min(written.end, size)
	}
	h.unsaved.writes = slices.DeleteFunc(h.unsaved.writes, func(written edit) bool { return written.start >= size })
	h.contents, h.unsaved.keptSize, h.isDirty = resizeBytes(h.contents, size), min(h.unsaved.keptSize, size), true
}

// mergeMissedSaves applies the unsaved changes to the newest version, and reports whether the row allows that.
func (h *handle) mergeMissedSaves() bool {
	var missed []save
	newest, saveCount := h.node.contents, len(h.node.saves)
	for ; saveCount > h.unsaved.saveCount; saveCount -= 1 + h.node.saves[saveCount-1].undoneCount {
		missed = append(missed, h.node.saves[saveCount-1])
	}
	preventsMerge := func(other save) bool {
		return other.owner != h.owner || other.isAppend && h.unsaved.hasTruncation ||
			other.undoesWritesOf(h.edits) || h.edits.undoesWritesOf(other.edits)
	}
	if len(missed) == 0 || saveCount != h.unsaved.saveCount || slices.ContainsFunc(missed, preventsMerge) {
		return false
	}
	merged := newest
	copyWrites := func(source []byte, writes []edit) {
		for _, written := range writes {
			merged = overwriteBytes(merged, sliceBytes(source, written.start, written.end-written.start), written.start)
		}
	}
	isTruncated := h.unsaved.keptSize < h.unsaved.baseSize
	if isTruncated {
		merged = sliceBytes(newest, 0, h.unsaved.keptSize)
		for _, other := range missed {
			copyWrites(newest, other.writes)
		}
	}
	if isTruncated || len(h.contents) > h.unsaved.baseSize {
		merged = resizeBytes(merged, max(len(merged), len(h.contents)))
	}
	copyWrites(h.contents, h.unsaved.writes)
	h.contents = merged
	return true
}

// Merges are rare among the operations on a whole tree, so this test keeps all handles on one file.
// It runs four times as many seeds.
func TestWritersOfOneFileMatchModel(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for seed := *firstSeed; seed < *firstSeed+4**seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(t, cluster, seed)
			open := func() { r.openPath(r.rootPath+"/file", chooseElement(r, openFlags)&^os.O_EXCL, 0o644) }
			operations := []func(){open, r.changeHandle, r.changeHandle, r.readHandle, r.syncHandle, r.closeHandle}
			for range *operationCount {
				if r.client = r.clients[0]; r.isChosen(10) {
					r.client = r.clients[1]
				}
				if len(r.handles) == maxHandleCount/2 {
					r.closeHandle()
				}
				chooseElement(r, operations)()
			}
			for len(r.handles) > 0 {
				r.closeHandle()
			}
			r.checkTree(r.rootPath, r.root)
			t.Logf("mergeCount %d, fillMergeCount %d, conflictCount %d",
				r.mergeCount, r.fillMergeCount, r.conflictCount)
			require.Positive(t, r.mergeCount)
			require.Positive(t, r.conflictCount)
		})
	}
}
