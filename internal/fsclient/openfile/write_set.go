package openfile

import (
	"cmp"
	"slices"
	"sort"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

const (
	// maxWriteSetEntries bounds each list of a write set.
	maxWriteSetEntries = 1 << 21
	// minUnsortedRanges is how many writes a write set collects, at least, before it sorts them.
	minUnsortedRanges = 1024
)

// writeSet is what one writer, or several, have changed since their opens.
type writeSet struct {
	// written is never modified, so snapshots share it. unsorted has the later writes.
	written  filedata.RangeSet
	unsorted []filedata.Range
	// writeEnds has each increase of the highest end of any write. truncations omits those that a later
	// truncation to a smaller size includes. Both lists are ordered by offset and by sequence.
	writeEnds, truncations []sequencedOffset
	hasUnsavedTruncation   bool
	// minSizes has the sizes that edits have required, by descending offset and ascending sequence. Snapshots omit it.
	minSizes []sequencedOffset
	// hasAppend is set for saves of O_APPEND writes.
	hasAppend bool
	// isIncomplete is set if entries beyond maxWriteSetEntries were dropped.
	isIncomplete bool
}

// sequencedOffset is an offset with the value of File.editSequence, which each truncation increments first.
type sequencedOffset struct {
	offset   int64
	sequence uint64
}

// conflictsWith reports whether the two write sets are known to have changed the same byte. A truncation
// conflicts only with bytes that were written before it.
func (p *writeSet) conflictsWith(other *writeSet) bool {
	return p.getWrittenRanges().Overlaps(other.getWrittenRanges()) ||
		p.truncatesWritesOf(other) || other.truncatesWritesOf(p)
}

func (p *writeSet) truncatesWritesOf(other *writeSet) bool {
	ends := other.writeEnds
	return slices.ContainsFunc(p.truncations, func(truncation sequencedOffset) bool {
		index := sort.Search(len(ends), func(index int) bool { return ends[index].offset > truncation.offset })
		return index < len(ends) && ends[index].sequence < truncation.sequence
	})
}

func (p *writeSet) addWrite(start, end int64, sequence uint64) {
	if start >= end {
		return
	}
	p.addWriteEnd(end, sequence)
	if last := len(p.unsorted) - 1; last >= 0 && p.unsorted[last].End == start {
		p.unsorted[last].End = end
		return
	}
	p.unsorted = append(p.unsorted, filedata.Range{Start: start, End: end})
	if len(p.unsorted) > minUnsortedRanges+len(p.written)/2 {
		p.getWrittenRanges()
	}
}

// removeRanges removes the bytes of removed from the written ranges.
func (p *writeSet) removeRanges(removed filedata.RangeSet) {
	p.written = slices.Clone(p.getWrittenRanges())
	p.written.RemoveAll(removed)
}

func (p *writeSet) addWriteEnd(end int64, sequence uint64) {
	switch last := len(p.writeEnds) - 1; {
	case last >= 0 && p.writeEnds[last].offset >= end:
	case last >= 0 && p.writeEnds[last].sequence == sequence:
		p.writeEnds[last].offset = end
	default:
		p.writeEnds = limitEntries(p, append(p.writeEnds, sequencedOffset{end, sequence}))
	}
}

func (p *writeSet) addTruncation(size int64, sequence uint64) {
	count := sort.Search(len(p.truncations), func(index int) bool { return p.truncations[index].offset >= size })
	p.truncations = limitEntries(p, append(p.truncations[:count], sequencedOffset{size, sequence}))
	p.hasUnsavedTruncation = true
}

func (p *writeSet) addMinSize(size int64, sequence uint64) {
	count := sort.Search(len(p.minSizes), func(index int) bool { return p.minSizes[index].offset <= size })
	p.minSizes = p.minSizes[:count]
	if count == maxWriteSetEntries || count > 0 && p.minSizes[count-1].sequence == sequence {
		p.minSizes[count-1].sequence = sequence
		return
	}
	p.minSizes = append(p.minSizes, sequencedOffset{size, sequence})
}

// getSizeAfter returns the size that results from another writer's truncation and the later edits of p.
func (p *writeSet) getSizeAfter(truncation sequencedOffset) int64 {
	sizes := p.minSizes
	index := sort.Search(len(sizes), func(index int) bool { return sizes[index].sequence >= truncation.sequence })
	if index == len(sizes) {
		return truncation.offset
	}
	return max(truncation.offset, sizes[index].offset)
}

// limitEntries returns the part of list that p keeps.
func limitEntries[List ~[]Entry, Entry any](p *writeSet, list List) List {
	p.isIncomplete = p.isIncomplete || len(list) > maxWriteSetEntries
	return list[:min(len(list), maxWriteSetEntries)]
}

// getWrittenRanges moves p.unsorted into p.written, and returns that.
func (p *writeSet) getWrittenRanges() filedata.RangeSet {
	if len(p.unsorted) > 0 {
		slices.SortFunc(p.unsorted, func(a, b filedata.Range) int { return cmp.Compare(a.Start, b.Start) })
		p.written, p.unsorted = limitEntries(p, filedata.UniteRanges(p.written, p.unsorted)), nil
	}
	return p.written
}

// listAllRanges is filedata.MergeOptions.ListWrittenRanges.
func (p *writeSet) listAllRanges() (written filedata.RangeSet, isComplete bool) {
	written = p.getWrittenRanges()
	return written, !p.isIncomplete
}

// uniteWriteSets returns a write set that conflicts with whatever a or b does.
func uniteWriteSets(a, b *writeSet) *writeSet {
	written := filedata.UniteRanges(a.getWrittenRanges(), b.getWrittenRanges())
	union := &writeSet{hasAppend: a.hasAppend || b.hasAppend, isIncomplete: a.isIncomplete || b.isIncomplete}

	union.written = limitEntries(union, written)
	for _, end := range sortBySequence(a.writeEnds, b.writeEnds) {
		union.addWriteEnd(end.offset, end.sequence)
	}
	for _, truncation := range sortBySequence(a.truncations, b.truncations) {
		union.addTruncation(truncation.offset, truncation.sequence)
	}
	return union
}

func sortBySequence(lists ...[]sequencedOffset) []sequencedOffset {
	sorted := slices.Concat(lists...)
	slices.SortFunc(sorted, func(a, b sequencedOffset) int { return cmp.Compare(a.sequence, b.sequence) })
	return sorted
}

func (p *writeSet) cloneWithoutRanges() *writeSet {
	cloned := *p
	cloned.written, cloned.unsorted, cloned.minSizes = nil, nil, nil
	cloned.writeEnds, cloned.truncations = slices.Clone(p.writeEnds), slices.Clone(p.truncations)
	return &cloned
}

// takeSnapshot returns a copy of p that later changes do not affect.
func (p *writeSet) takeSnapshot() *writeSet {
	written := p.getWrittenRanges()
	snapshot := p.cloneWithoutRanges()
	snapshot.written = written
	return snapshot
}
