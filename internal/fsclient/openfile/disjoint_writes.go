package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// Exception 3 of the package comment. A save applies its changes to the newest version instead of its base,
// if only this client has saved in between, and none of those writers has changed a byte that this one has
// changed. Ranges count from the open, not from the last save, or two rewriters that call fsync would mix.

const (
	// A footprint with more than maxFootprintRanges ranges counts as one range that spans them.
	maxFootprintRanges = 1 << 16
	maxTruncations     = 64
	// A saveHistory forgets its oldest saves beyond these bounds.
	maxRecordedSaves  = 4096
	maxRecordedRanges = 1 << 20
)

// footprint is what a working copy has changed since its open. Sequences come from File.editSequence.
type footprint struct {
	written filedata.RangeSet
	// writtenEnd is the highest end of any write. The first write had firstWriteSequence.
	writtenEnd         int64
	firstWriteSequence uint64
	// truncations is ordered by both size and sequence.
	truncations          []truncation
	hasUnsavedTruncation bool
}

type truncation struct {
	size     int64
	sequence uint64
}

// conflictsWith reports whether the two writers may have changed the same byte. A truncation
// conflicts only with bytes that were written before it.
func (p *footprint) conflictsWith(other *footprint) bool {
	return p.written.Overlaps(other.written) || p.truncatesWritesOf(other) || other.truncatesWritesOf(p)
}

func (p *footprint) truncatesWritesOf(other *footprint) bool {
	return slices.ContainsFunc(p.truncations, func(t truncation) bool {
		return t.sequence > other.firstWriteSequence && t.size < other.writtenEnd
	})
}

func (p *footprint) addWrite(start, end int64, sequence uint64) {
	if start >= end {
		return
	}
	if p.writtenEnd == 0 {
		p.firstWriteSequence = sequence
	}
	p.writtenEnd = max(p.writtenEnd, end)
	if p.written.Add(start, end); len(p.written) > maxFootprintRanges {
		p.written = filedata.RangeSet{{Start: p.written[0].Start, End: p.written.GetEnd()}}
	}
}

func (p *footprint) addTruncation(size int64, sequence uint64) {
	p.truncations = slices.DeleteFunc(p.truncations, func(earlier truncation) bool { return earlier.size >= size })
	if len(p.truncations) == maxTruncations {
		size, p.truncations = p.truncations[0].size, nil
	}
	p.truncations, p.hasUnsavedTruncation = append(p.truncations, truncation{size, sequence}), true
}

func (p *footprint) cloneWithoutRanges() *footprint {
	cloned := *p
	cloned.written, cloned.truncations = nil, slices.Clone(p.truncations)
	return &cloned
}

// localSave says that the version id is the version parentID with some of the changes of footprint.
type localSave struct {
	id, parentID uint64
	footprint    *footprint
	// origin is the live footprint of which footprint is a snapshot. It is nil for an append.
	origin *footprint
}

// saveHistory lists, oldest first, the client's saves that some working copy has missed.
type saveHistory []localSave

// findForeignRanges reports whether the changes of own, which are based on the version baseID, can
// be applied to newestID. If so it returns the ranges that other writers have changed in between.
func (history saveHistory) findForeignRanges(own *footprint, baseID, newestID uint64) (filedata.RangeSet, bool) {
	var foreign filedata.RangeSet
	id := newestID
	for _, save := range slices.Backward(history) {
		if save.id != id || id <= baseID {
			continue
		}
		// The offset of an append is meaningless after a truncation that the appender did not see.
		if own.conflictsWith(save.footprint) || save.origin == nil && own.hasUnsavedTruncation {
			return nil, false
		}
		foreign.AddAll(save.footprint.written)
		id = save.parentID
	}
	return foreign, id == baseID
}

// addSave returns the history with save, and without the saves that none of baseIDs needs.
func (history saveHistory) addSave(save localSave, baseIDs []uint64) saveHistory {
	// A writer's later footprint includes its earlier one.
	if last := len(history) - 1; last >= 0 && save.origin != nil && history[last].origin == save.origin &&
		history[last].id == save.parentID && !slices.Contains(baseIDs, save.parentID) {
		save.parentID, history = history[last].parentID, history[:last]
	}
	// Appends take no saveMu, so their results can arrive out of order.
	index, _ := slices.BinarySearchFunc(history, save, func(a, b localSave) int { return cmp.Compare(a.id, b.id) })
	history = slices.Insert(history, index, save)
	rangeCount, oldestBaseID := 0, slices.Min(baseIDs)
	for index, next := range slices.Backward(history) {
		rangeCount += len(next.footprint.written)
		if next.id <= oldestBaseID || len(history)-index > maxRecordedSaves || rangeCount > maxRecordedRanges {
			return slices.Delete(history, 0, index+1)
		}
	}
	return history
}

// recordFootprintLocked keeps what later merges need to know about a save. The caller holds w.mu.
func (w *workingCopy) recordFootprintLocked(previous filedata.Status, saved *filedata.SaveResult, unsavedBytes int64) {
	f := w.file
	w.footprint.hasUnsavedTruncation = false
	if len(f.copies) == 1 {
		f.saves = nil
		return
	}
	save := localSave{id: saved.Version.ID, parentID: saved.ParentID, footprint: new(footprint)}
	if previous.HasPositionalChange {
		save.origin, save.footprint = w.footprint, w.footprint.cloneWithoutRanges()
		save.footprint.written = slices.Clone(w.footprint.written)
	} else {
		appendedBytes := previous.Size - unsavedBytes - previous.Base.Size
		save.footprint.addWrite(saved.Version.Size-appendedBytes, saved.Version.Size, f.editSequence.Add(1))
	}
	baseIDs := make([]uint64, len(f.copies))
	for index, other := range f.copies {
		baseIDs[index] = other.status.Base.ID
	}
	f.saves = f.saves.addSave(save, baseIDs)
}

// mergeDisjointSaves moves the unsaved changes onto the newest version if exception 3 applies. The
// caller holds w.mu and File.saveMu.
func (w *workingCopy) mergeDisjointSaves(ctx context.Context) error {
	f := w.file
	f.mu.Lock()
	newest, baseID := f.newest, w.status.Base.ID
	foreign, canMerge := f.saves.findForeignRanges(w.footprint, baseID, f.getNewestIDLocked())
	f.mu.Unlock()
	if !canMerge || baseID == newest.Version.GetNumber() {
		return nil
	}
	if err := w.writer.MergeOnto(ctx, toVersion(newest), foreign); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w.recordNewBaseLocked(newest)
	return nil
}
