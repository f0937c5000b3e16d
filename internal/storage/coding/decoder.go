package coding

import (
	"bytes"
	"context"
	"math/bits"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// decoder is the part of an assembly that turns fetched spans into a verified payload.
type decoder struct {
	// output is the range, followed by the hash tree unless the range is the whole block.
	output  []byte
	hasTree bool
	// received has the latest successful fetch of each index.
	received [fragment.Count]*fetch
	// failedMasks has the sets of indexes whose received bytes gave a wrong range. 0 stands for the direct spans.
	failedMasks []uint
	hasMismatch bool
	// wrongFetches had a damaged prefix, or bytes that differ from the verified block.
	wrongFetches []*fetch
}

func (f *fetch) getBytes(part span) []byte { return f.payload[part.start-f.start : part.end-f.start] }

func (a *assembly) addPayload(finished *fetch) error {
	expectedSize := finished.getLength()
	if finished.withPrefix {
		expectedSize += fragment.PrefixSize
	}
	if len(finished.payload) != expectedSize {
		return fserr.New(fserr.Corrupt, "the payload has %d bytes, expected %d", len(finished.payload), expectedSize)
	}
	if finished.withPrefix && !a.hasTree {
		header, err := decodeVerifiedHeader(a.part.Hash, finished.index, finished.payload[finished.getLength():])
		if a.hasTree = err == nil && header.BlockLength == a.part.BlockLength; a.hasTree {
			copy(a.output[a.part.Length:], header.Tree)
		} else {
			a.hasMismatch, a.wrongFetches = true, append(a.wrongFetches, finished)
		}
	}
	if previous := a.received[finished.index]; previous == nil || finished.covers(previous.span) {
		if a.received[finished.index] = finished; previous != nil {
			a.failedMasks = nil
		}
	}
	return nil
}

// buildOutput reports whether the received spans give the range, which is then in output.
func (a *assembly) buildOutput() bool {
	if a.part.Length < a.part.BlockLength && !a.hasTree {
		return false
	}
	isBuilt := a.copyDirectSpans() || a.requiredCount > 0 && a.decodeColumn()
	if isBuilt && len(a.wrongFetches) > 0 {
		a.reportWrongFragments(a.part, a.wrongFetches)
	}
	return isBuilt
}

func (a *assembly) copyDirectSpans() bool {
	for index, received := range a.received[:fragment.DataCount] {
		if direct := a.getDirectSpan(index); direct.getLength() > 0 && (received == nil || !received.covers(direct)) {
			return false
		}
	}
	return a.tryOutput(0, func(index int, direct span) []byte { return a.received[index].getBytes(direct) })
}

// tryOutput fills output from getBytes and verifies it, unless that has failed for mask before.
func (a *assembly) tryOutput(mask uint, getBytes func(index int, direct span) []byte) bool {
	if slices.Contains(a.failedMasks, mask) {
		return false
	}
	for index := range fragment.DataCount {
		if direct := a.getDirectSpan(index); direct.getLength() > 0 {
			copy(a.output[index*a.stride+direct.start-a.part.Offset:], getBytes(index, direct))
		}
	}
	_, err := block.VerifyPayload(a.part.Hash, a.part.BlockLength, a.part.Offset, a.part.Length, a.output)
	if err != nil {
		a.failedMasks, a.hasMismatch, a.requiredCount = append(a.failedMasks, mask), true, fragment.Count
	}
	return err == nil
}

// decodeColumn tries each set of DataCount known parts of the column, because any of them may be wrong.
func (a *assembly) decodeColumn() bool {
	var knownMask, emptyMask uint
	for index, received := range a.received {
		if stored := a.getStoredColumn(index); stored.getLength() == 0 {
			emptyMask |= 1 << index
		} else if received != nil && received.covers(stored) {
			knownMask |= 1 << index
		}
	}
	if bits.OnesCount(knownMask|emptyMask) < fragment.DataCount {
		return false
	}
	var known fragment.Column
	for index := range known {
		if knownMask&(1<<index) != 0 {
			known[index] = a.received[index].getBytes(a.getStoredColumn(index))
		}
		if length := a.column.getLength(); len(known[index]) < length {
			padded := bufpool.Get(length)
			defer bufpool.Put(padded)
			clear(padded[copy(padded, known[index]):])
			known[index] = padded
		}
	}
	for mask := emptyMask; mask < 1<<fragment.Count; mask++ {
		if mask&^knownMask == emptyMask && bits.OnesCount(mask) == fragment.DataCount &&
			!slices.Contains(a.failedMasks, mask) && a.decodeParts(known, knownMask, mask) {
			a.decodedReads.Inc()
			return true
		}
	}
	return false
}

// decodeParts decodes from the parts of known that are in mask.
func (a *assembly) decodeParts(known fragment.Column, knownMask, mask uint) bool {
	column := known
	for index := range column {
		if mask&(1<<index) == 0 {
			buffer := bufpool.Get(a.column.getLength())
			defer bufpool.Put(buffer)
			column[index] = buffer[:0]
		}
	}
	getBytes := func(index int, direct span) []byte {
		return column[index][direct.start-a.column.start : direct.end-a.column.start]
	}
	if column.RestoreData() != nil || !a.tryOutput(mask, getBytes) {
		return false
	}
	if a.hasMismatch && column.RestoreAll() == nil {
		for index, received := range a.received {
			if knownMask&(1<<index) != 0 && !bytes.Equal(known[index], column[index]) {
				a.wrongFetches = append(a.wrongFetches, received)
			}
		}
	}
	return true
}

// reportWrongFragments has the nodes of wrong verify and rebuild their fragments, in the background. It drops
// the report if another is in progress, which leaves the fragments to a later read or the scrub.
func (coder *Coder) reportWrongFragments(part block.Range, wrong []*fetch) {
	coder.mismatchedFragments.Add(float64(len(wrong)))
	if !coder.isReporting.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer coder.isReporting.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
		defer cancel()
		for _, suspect := range wrong {
			key := fragment.MakeKey(part.Hash, suspect.index)
			// This finds a wrong checksum, also on a node that no longer owns the fragment.
			_, _ = storagepb.ReportCorrupt.Call(ctx, coder.options.Pool, suspect.node.Address,
				&storagepb.ReportCorruptRequest{Hash: key[:]})
			_, err := storagepb.OfferFragments.Call(ctx, coder.options.Pool, suspect.node.Address,
				&storagepb.OfferFragmentsRequest{
					NodeId: uint32(suspect.node.ID), MapVersion: uint64(coder.getMap().Version()), Hashes: part.Hash[:],
					Stamps: []uint64{0}, BlockLengths: []uint32{uint32(part.BlockLength)},
					Action: storagepb.FragmentAction_FRAGMENT_ACTION_REBUILD,
				})
			coder.logWarning("a fragment does not match its block", "block", part.Hash, "index", suspect.index,
				"node", suspect.node.Name, "rebuild_error", err)
		}
	}()
}
