package openfile

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A recipient has seen the writes before its hand-off, so they do not conflict with its own (exception 3). They still
// conflict with those of every other writer.

// maxHandedOffEntries bounds footprint.handedOff.
const maxHandedOffEntries = 64

// handedOffRanges are the writes of a working copy between the previous hand-off and this one.
type handedOffRanges struct {
	handOff
	ranges filedata.RangeSet
}

// recordHandOff moves the written ranges of p, the footprint of accepted.source, to p.handedOff.
func (p *footprint) recordHandOff(accepted handOff) {
	if len(p.getWrittenRanges()) == 0 {
		return
	}
	entries := append(slices.Clone(p.handedOff), handedOffRanges{accepted, p.written})
	if len(entries) > maxHandedOffEntries {
		// The first entry stays apart, because it often initializes the ranges of all recipients.
		entries[2].ranges = limitEntries(p, uniteRanges(entries[1].ranges, entries[2].ranges))
		entries = slices.Delete(entries, 1, 2)
	}
	p.handedOff, p.written = entries, nil
}

// hasReceived reports whether the writers of p have seen the edits that precede earlier.
func (p *footprint) hasReceived(earlier handOff) bool {
	return slices.ContainsFunc(p.received, func(accepted handOff) bool {
		return accepted.source == earlier.source && accepted.editCount >= earlier.editCount
	})
}

// getRangesUnseenBy returns the ranges that p has written, except those that were handed off to other.
func (p *footprint) getRangesUnseenBy(other *footprint) filedata.RangeSet {
	ranges := p.getWrittenRanges()
	for _, entry := range p.handedOff {
		if !other.hasReceived(entry.handOff) {
			ranges = uniteRanges(ranges, entry.ranges)
		}
	}
	return ranges
}

// uniteHandOffs sets the hand-offs of p, which is the union of a and b.
func (p *footprint) uniteHandOffs(a, b *footprint) {
	for _, accepted := range slices.Concat(a.received, b.received) {
		if a.hasReceived(accepted) && b.hasReceived(accepted) && !p.hasReceived(accepted) {
			p.received = append(p.received, accepted)
		}
	}
	for _, entry := range slices.Concat(a.handedOff, b.handedOff) {
		index := slices.IndexFunc(p.handedOff, func(kept handedOffRanges) bool { return kept.handOff == entry.handOff })
		switch {
		case index >= 0:
			p.handedOff[index].ranges = limitEntries(p, uniteRanges(p.handedOff[index].ranges, entry.ranges))
		case len(p.handedOff) < maxHandedOffEntries:
			p.handedOff = append(p.handedOff, entry)
		default:
			p.written = limitEntries(p, uniteRanges(p.written, entry.ranges))
		}
	}
	p.hasPartialRecipients = a.hasPartialRecipients || b.hasPartialRecipients ||
		slices.ContainsFunc(slices.Concat(a.received, b.received), func(h handOff) bool { return !p.hasReceived(h) })
}

// isConflictUncertain reports whether a conflict of p with the united saves in other may be due only to writes that
// p had handed off to the writers that overlap them.
func (p *footprint) isConflictUncertain(other *footprint) bool {
	return other.hasPartialRecipients && !p.getWrittenRanges().Overlaps(other.getRangesUnseenBy(p)) &&
		!p.truncatesWritesOf(other) && !other.truncatesWritesOf(p) && p.conflictsWith(other)
}
