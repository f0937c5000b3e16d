package openfile

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A writer may initialize a file that its workers then fill. So the ranges that it has saved for a hand-off do not
// conflict with the writes of the processes that it has started since its open (exception 3). They conflict again once
// any other writer has changed them.

// handedOffRanges holds the fields of a working copy for that rule. File.mu guards it.
type handedOffRanges struct {
	// ranges were removed from the copy's write set. isContested is set if they must return to it.
	ranges      filedata.RangeSet
	isContested bool
	// ancestors are the copies whose writers have started the opener of this one since their opens.
	ancestors []*workingCopy
}

// findAncestorCopies returns handedOffRanges.ancestors for an open by thread.
func (f *File) findAncestorCopies(thread procfs.ThreadID) (copies []*workingCopy) {
	getOpenInstant := func(w *workingCopy) procfs.Instant { return w.handOff.openInstant }
	for _, found := range f.findAncestorWriters(thread, func(*Handle) bool { return true }, getOpenInstant) {
		copies = append(copies, found.source)
	}
	return copies
}

// handOffRanges removes the written ranges from the write set of w. The caller holds w.mu.
func (w *workingCopy) handOffRanges() {
	written := w.writeSet.getWrittenRanges()
	w.writeSet, w.rangeOwners.writeSets = w.writeSet.cloneWithoutRanges(), nil
	w.file.mu.Lock()
	defer w.file.mu.Unlock()
	w.handOff.ranges = filedata.UniteRanges(w.handOff.ranges, written)
}

// contestHandedOffRangesLocked records in the other working copies that w has saved written.
func (w *workingCopy) contestHandedOffRangesLocked(written filedata.RangeSet) {
	for _, other := range w.file.copies {
		if other != w && other.handOff.ranges.Overlaps(written) && !slices.Contains(w.handOff.ancestors, other) {
			other.handOff.isContested = true
		}
	}
}

// restoreContestedRangesLocked undoes handOffRanges if the ranges are contested. The caller holds w.mu.
func (w *workingCopy) restoreContestedRangesLocked() {
	if p := w.writeSet; w.handOff.isContested {
		p.written = limitEntries(p, filedata.UniteRanges(p.getWrittenRanges(), w.handOff.ranges))
		w.handOff.ranges, w.handOff.isContested = nil, false
	}
}
