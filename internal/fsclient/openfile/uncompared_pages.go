package openfile

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A save under record locks must omit the unlocked rest of each dirty page, unless a store has changed that too. Only
// the earlier bytes show which, and reading them may wait out an outage. Even a killed process waits for a
// writeback, so the comparison is left to the save.

const comparisonBufferBytes = 1 << 20

// uncomparedPages describes the writebacks under exclusive locks since the last save. workingCopy.mu guards it.
type uncomparedPages struct {
	// previous has the bytes from before those writebacks. It is nil if there was none.
	previous *filedata.Reader
	// ranges has the pages that no single lock covers. written is part of the save, whatever its values.
	ranges, written filedata.RangeSet
	// stableLocks has the results of listStableLocks at those writebacks.
	stableLocks map[filedata.Range]struct{}
}

func (u *uncomparedPages) recordWrite(start, end int64) {
	if u.previous != nil {
		u.written.Add(start, end)
	}
}

func (u *uncomparedPages) resetState() {
	closeReaders(u.previous)
	*u = uncomparedPages{}
}

// writeCurrentPages is writePages for pages without outdated bytes. It reads no block.
func (w *workingCopy) writeCurrentPages(ctx context.Context, data []byte, offset int64, hasLocks bool) error {
	u, end := &w.uncompared, offset+int64(len(data))
	written := filedata.RangeSet{{Start: offset, End: end}}
	stableLocks := w.listStableLocks(offset, end)
	if hasLocks {
		written = nil
		for _, lock := range stableLocks {
			if first, limit := (lock.Start+pageBytes-1)/pageBytes, lock.End/pageBytes; first < limit {
				written.Add(first*pageBytes, limit*pageBytes)
			}
		}
	}
	if gaps := written.ListGaps(offset, end); len(gaps) > 0 {
		if u.previous == nil {
			u.previous, u.written = w.writer.OpenReader(), w.writer.ListChangedRanges()
			u.stableLocks = make(map[filedata.Range]struct{})
		}
		u.ranges.AddAll(gaps)
		for _, lock := range stableLocks {
			u.stableLocks[lock] = struct{}{}
		}
		if size := w.writer.GetStatus().Size; size < end {
			written.Add(max(size, offset), end)
		}
	}
	for _, next := range written {
		w.recordWrite(next.Start, next.End-next.Start)
	}
	return w.writer.WriteBack(ctx, data, offset)
}

// comparePages drops the uncompared bytes that no store has changed, if the locks cover all that one has. The caller
// holds w.mu.
func (w *workingCopy) comparePages(ctx context.Context) error {
	u := &w.uncompared
	if u.previous == nil {
		return nil
	}
	u.ranges.RemoveAll(u.written)
	var stores filedata.RangeSet
	err := w.file.retryDuringOutage(ctx, func() (err error) {
		stores, err = w.findUncomparedStores(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if areChangesLocked(stores, evaluate(w.file, w.listExclusiveRangesLocked)) {
		stores = joinStores(stores, slices.Collect(maps.Keys(u.stableLocks)))
	} else {
		stores = u.ranges
	}
	for _, next := range stores {
		w.recordRangeOwner(next.Start, next.End)
		w.writeSet.addWrite(next.Start, next.End, w.file.editSequence.Load())
	}
	w.writer.DropWritesOutside(filedata.UniteRanges(stores, u.ranges.ListGaps(0, math.MaxInt64)))
	u.resetState()
	return nil
}

func (w *workingCopy) findUncomparedStores(ctx context.Context) (stores filedata.RangeSet, _ error) {
	for _, next := range w.uncompared.ranges {
		for offset := next.Start; offset < next.End; offset += comparisonBufferBytes {
			length := min(next.End-offset, comparisonBufferBytes)
			previous, current := make([]byte, length), make([]byte, length)
			if _, err := w.uncompared.previous.ReadAt(ctx, previous, offset); err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
			if _, err := w.writer.ReadAt(ctx, current, offset); err != nil {
				return nil, err
			}
			for index := range length {
				if previous[index] != current[index] {
					stores.Add(offset+index, offset+index+1)
				}
			}
		}
	}
	return stores, nil
}
